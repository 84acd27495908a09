#include <optional>
#include <utility>

#include "metadata/members.h"
#include "metadata/operations/operations.h"

namespace arenafs::metadata {
namespace {

// Decides whether `join` may follow `latest`, the last member of its name.
Result<void> check_successor(const MemberRow& latest, const proto::Join& join) {
  if (latest.process_id == join.process_id()) {
    if (join.join_id() > latest.join_id) return {};
    return make_error(join.join_id() == latest.join_id ? ErrorCode::kFenced
                                                       : ErrorCode::kAborted,
                      "join_id={} of name={} is obsolete", join.join_id(),
                      latest.name);
  }
  // Only the first join of a new process takes the name from a live member.
  const bool is_new_process =
      join.join_id() == 1 && join.process_id() != latest.replaced_process_id;
  if (is_new_process || latest.fence_index != 0) return {};
  return make_error(ErrorCode::kBusy, "another process has taken name={}",
                    latest.name);
}

Result<Generation> get_latest_generation(const State& state,
                                         const std::string& name) {
  if (const auto generation = find_latest_generation(state, name))
    return *generation;
  return make_error(ErrorCode::kNotFound, "no member has name={}", name);
}

}  // namespace

Result<Generation> apply_join(Context& context,
                              const proto::JoinMember& request) {
  const proto::Join& join = request.join();
  if (request.name().empty() || request.name().size() > kMaxPrincipalLength ||
      join.join_id() == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "name length={} or join_id={} is invalid",
                      request.name().size(), join.join_id());
  }
  RETURN_IF_ERROR(check_name_not_retired(context.state, request.name()));
  MemberRow member{.name = request.name(),
                   .role = request.role(),
                   .process_id = join.process_id(),
                   .join_id = join.join_id(),
                   .replaced_process_id = join.process_id()};

  if (const std::optional<Generation> latest_generation =
          find_latest_generation(context.state, request.name())) {
    const MemberRow& latest = context.state.members.get_row(*latest_generation);
    const bool is_live = latest.fence_index == 0;
    const bool is_same_process = latest.process_id == join.process_id();
    if (is_live && is_same_process && latest.join_id == join.join_id()) {
      context.effects.is_retry = true;
      return *latest_generation;
    }
    RETURN_IF_ERROR(check_successor(latest, join));
    member.replaced_process_id =
        is_same_process ? latest.replaced_process_id : latest.process_id;
    if (is_live) {
      fence_member(context, *latest_generation,
                   is_same_process ? "member rejoined" : "member restarted");
    }
  }
  return insert_member(context, std::move(member));
}

void apply_fence(Context& context, const proto::Fence& request) {
  const Generation generation{request.generation()};
  if (find_live_member(context.state, generation) != nullptr) {
    fence_member(context, generation, request.cause());
  }
}

Result<void> apply_retire_member(Context& context, const std::string& name) {
  ASSIGN_OR_RETURN(const Generation generation,
                   get_latest_generation(context.state, name));
  context.state.members.edit_row(generation).is_name_retired = true;
  if (find_live_member(context.state, generation) != nullptr) {
    fence_member(context, generation, "retired by an administrator");
  }
  return {};
}

Result<void> apply_allow_member(Context& context, const std::string& name) {
  ASSIGN_OR_RETURN(const Generation generation,
                   get_latest_generation(context.state, name));
  context.state.members.edit_row(generation).is_name_retired = false;
  return {};
}

Result<void> apply_release_member(Context& context,
                                  const proto::ReleaseMember& request) {
  const Generation generation{request.generation()};
  const MemberRow* member = context.state.members.find_row(generation);
  if (member == nullptr || member->is_released) return {};
  if (member->fence_index == 0) {
    return make_error(ErrorCode::kFailedPrecondition, "generation={} is live",
                      generation);
  }
  release_member(context, generation);
  return {};
}

}  // namespace arenafs::metadata
