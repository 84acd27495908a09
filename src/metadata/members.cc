#include "metadata/members.h"

#include <algorithm>
#include <iterator>
#include <utility>
#include <vector>

#include "metadata/data_loss.h"
#include "metadata/events.h"
#include "metadata/locks.h"
#include "metadata/lun_routes.h"
#include "metadata/row_budget.h"
#include "metadata/space.h"
#include "metadata/write_leases.h"
#include "protocol/member_name.h"

namespace arenafs::metadata {
namespace {

// What the release of one inode costs, in visited rows.
constexpr uint64_t kRowsPerRelease = 4;

// Returns a copy, so that the caller can change the index.
template <typename Value>
std::vector<Value> list_member_values(
    const absl::btree_set<std::pair<Generation, Value>>& index,
    Generation generation) {
  std::vector<Value> values;
  for (const auto& element : get_member_range(index, generation)) {
    values.push_back(element.second);
  }
  return values;
}

void erase_retired_member(State& state, Generation generation) {
  state.indexes.member_names.erase(
      {state.members.get_row(generation).name, generation});
  state.indexes.retired_generations.erase(generation);
  state.members.erase_row(generation);
}

void retire_if_finished(Context& context, Generation generation) {
  State& state = context.state;
  const MemberRow& member = state.members.get_row(generation);
  if (!member.is_released || !member.is_confirmed) return;
  if (find_latest_generation(state, member.name) != generation) {
    erase_retired_member(state, generation);
    return;
  }
  absl::btree_set<Generation>& retired = state.indexes.retired_generations;
  retired.insert(generation);
  if (retired.size() <= kMaxRetiredMemberCount) return;
  const auto find_oldest = [&](bool must_be_temporary) {
    return std::ranges::find_if(retired, [&](Generation candidate) {
      const MemberRow& row = state.members.get_row(candidate);
      return !row.is_name_retired &&
             (!must_be_temporary ||
              (candidate != generation && is_temporary_member_name(row.name)));
    });
  };
  // A command's name never returns, but a node that is off can.
  auto oldest = find_oldest(/*must_be_temporary=*/context.rules_version >= 6);
  if (oldest == retired.end())
    oldest = find_oldest(/*must_be_temporary=*/false);
  if (oldest != retired.end()) erase_retired_member(state, *oldest);
}

void begin_fence(Context& context, Generation generation) {
  State& state = context.state;
  MemberRow& member = state.members.edit_row(generation);
  member.fence_index = context.log_index;
  member.retry_record_count = 0;
  state.retry_records.erase_range({generation, 0}, {generation, kMaxUint64});
  state.open_writers.erase_range({generation, InodeId{0}},
                                 {generation, InodeId{kMaxUint64}});
  for (const uint64_t arena_address :
       list_member_values(state.indexes.open_grants, generation)) {
    revoke_grant(context, arena_address);
  }
  state.globals.last_fence_index = context.log_index;
  state.indexes.unconfirmed_fences.emplace(context.log_index, generation);
  context.effects.fenced_generations.push_back(generation);
  // Without any LUN there is no confirmation to wait for.
  if (state.luns.get_rows().empty()) confirm_fences(context);
}

}  // namespace

const MemberRow* find_live_member(const State& state, Generation generation) {
  const MemberRow* member = state.members.find_row(generation);
  return member != nullptr && member->fence_index == 0 ? member : nullptr;
}

std::optional<Generation> find_latest_generation(const State& state,
                                                 const std::string& name) {
  const auto generations =
      get_key_range(state.indexes.member_names, {name, Generation{0}},
                    {name, Generation{kMaxUint64}});
  if (generations.empty()) return std::nullopt;
  return std::prev(generations.end())->second;
}

Result<void> check_name_not_retired(const State& state,
                                    const std::string& name) {
  const std::optional<Generation> latest = find_latest_generation(state, name);
  if (!latest || !state.members.get_row(*latest).is_name_retired) return {};
  return make_error(
      ErrorCode::kNotPermitted,
      "member {} is retired: `arenafs member allow {}` lets it join again",
      name, name);
}

std::set<std::string> list_retired_names(const State& state) {
  std::set<std::string> names;
  for (const auto& [generation, member] : state.members.get_rows()) {
    if (member.is_name_retired) names.insert(member.name);
  }
  return names;
}

void replace_retired_names(Context& context,
                           const std::set<std::string>& names) {
  State& state = context.state;
  for (const auto& [name, generation] : state.indexes.member_names) {
    state.members.edit_row(generation).is_name_retired = false;
  }
  // No log reaches the last indexes of its store epoch.
  uint64_t unused_index = context.log_index;
  for (const std::string& name : names) {
    std::optional<Generation> generation = find_latest_generation(state, name);
    if (!generation) {
      generation = Generation{--unused_index};
      const MemberRow member{.name = name,
                             .fence_index = context.log_index,
                             .has_left = true,
                             .is_released = true,
                             .is_confirmed = true};
      index_row(state, state.indexes, *generation,
                state.members.put_row(*generation, member));
    }
    state.members.edit_row(*generation).is_name_retired = true;
  }
}

Generation insert_member(Context& context, MemberRow member) {
  State& state = context.state;
  const std::optional<Generation> previous =
      find_latest_generation(state, member.name);
  const Generation generation{context.log_index};
  state.indexes.member_names.emplace(member.name, generation);
  state.members.put_row(generation, std::move(member));
  if (previous) retire_if_finished(context, *previous);
  context.effects.joined_generations.push_back(generation);
  return generation;
}

void fence_member(Context& context, Generation generation,
                  std::string_view cause) {
  State& state = context.state;
  record_failed_closes(
      context, generation,
      list_member_values(state.indexes.leased_inodes, generation),
      "member was fenced");
  const uint64_t event_id = record_fence(context, generation, cause);
  state.members.edit_row(generation).fence_event_id = event_id;
  begin_fence(context, generation);
}

void remove_member(Context& context, Generation generation) {
  context.state.members.edit_row(generation).has_left = true;
  begin_fence(context, generation);
  release_member(context, generation);
}

void release_member(Context& context, Generation generation) {
  State& state = context.state;
  const bool can_report_loss = !state.members.get_row(generation).has_left;
  RowBudget budget(context.rules_version >= 8 ? kStepRowCount : kMaxUint64);
  // Returns the next inode of the member, unless the budget is exhausted.
  const auto find_next = [&](const auto& index) -> std::optional<InodeId> {
    const auto range = get_member_range(index, generation);
    if (range.empty() || budget.is_exhausted()) return std::nullopt;
    return range.begin()->second;
  };
  while (const auto inode_id = find_next(state.indexes.leased_inodes)) {
    // A revocation also reads the lease's epoch.
    budget.charge_rows(kRowsPerRelease + 1);
    if (can_report_loss) {
      revoke_write_lease(context, *inode_id);
    } else {
      release_write_lease(context, *inode_id);
    }
  }
  while (const auto inode_id = find_next(state.indexes.locked_inodes)) {
    if (can_report_loss && has_page_lease(state, generation, *inode_id))
      track_later_writes(context, *inode_id);
    budget.charge_rows(kRowsPerRelease +
                       release_locks(context, generation, *inode_id));
  }
  if (budget.is_exhausted()) {
    context.effects.partly_released_generation = generation;
    return;
  }
  state.members.edit_row(generation).is_released = true;
  context.effects.released_generations.push_back(generation);
  retire_if_finished(context, generation);
}

void confirm_fences(Context& context) {
  State& state = context.state;
  auto& fences = state.indexes.unconfirmed_fences;
  if (fences.empty()) return;
  uint64_t confirmed_index = kMaxUint64;
  for (const auto& [lun_id, lun] : state.luns.get_rows()) {
    confirmed_index = std::min(confirmed_index, get_enforced_index(lun));
  }
  while (!fences.empty() && fences.begin()->first <= confirmed_index) {
    const Generation generation = fences.begin()->second;
    fences.erase(fences.begin());
    MemberRow& member = state.members.edit_row(generation);
    member.is_confirmed = true;
    if (!member.has_left) {
      ++state.globals.confirmed_fence_count;
      record_confirmation(context, member.fence_event_id);
    }
    context.effects.confirmed_generations.push_back(generation);
    retire_if_finished(context, generation);
  }
}

}  // namespace arenafs::metadata
