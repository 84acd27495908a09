#include "metadata/operator_queries.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include "base/units.h"
#include "metadata/findings.h"
#include "metadata/locks.h"

namespace arenafs::metadata {
namespace {

constexpr size_t kMaxPathLength = 64 * kKiB;
constexpr uint64_t kArenasPerPage = 16384;

class PathWalker {
 public:
  PathWalker(const StateMachine& machine, std::vector<CacheKey>& read_keys)
      : machine_(machine), read_keys_(read_keys) {}

  Result<void> enter_component(const std::string& name) {
    if (!S_ISDIR(mode_)) {
      return make_error(ErrorCode::kNotDirectory, "Not a directory");
    }
    if (name == "." || (name == ".." && names_.empty())) return {};
    if (name == "..") {
      names_.pop_back();
      inode_ids_.pop_back();
      snapshot_ids_.pop_back();
      return {};
    }
    proto::Query query;
    query.mutable_lookup()->set_parent_id(inode_ids_.back());
    query.mutable_lookup()->set_name(name);
    ASSIGN_OR_RETURN(const proto::QueryResult result, run_query(query));
    if (!result.has_attributes()) {
      return make_error(ErrorCode::kNotFound, "No such file or directory");
    }
    names_.push_back(name);
    inode_ids_.push_back(result.attributes().inode_id());
    snapshot_ids_.push_back(result.attributes().snapshot_id());
    mode_ = result.attributes().mode();
    return {};
  }

  Result<proto::QueryResult> read_inode(uint64_t extent_map_offset) {
    proto::Query query;
    query.mutable_get_inode()->set_inode_id(inode_ids_.back());
    query.mutable_get_inode()->set_extent_map_offset(extent_map_offset);
    return run_query(query);
  }

  bool is_at_symlink() const { return S_ISLNK(mode_); }
  std::string get_path() const { return "/" + absl::StrJoin(names_, "/"); }

 private:
  Result<proto::QueryResult> run_query(proto::Query query) {
    query.set_snapshot_id(snapshot_ids_.back());
    QueryOutcome outcome = machine_.run_query(query);
    read_keys_.insert(read_keys_.end(), outcome.read_keys.begin(),
                      outcome.read_keys.end());
    return std::move(outcome.result);
  }

  const StateMachine& machine_;
  std::vector<CacheKey>& read_keys_;
  std::vector<std::string> names_;
  // The root, then one per name.
  std::vector<uint64_t> inode_ids_ = {to_integer(kRootInodeId)};
  std::vector<uint64_t> snapshot_ids_ = {0};
  uint32_t mode_ = S_IFDIR;
};

void add_holders(const StateMachine& machine, proto::InodeInfo& info) {
  const InodeId inode_id{info.attributes().inode_id()};
  if (const auto lease = machine.find_write_lease(inode_id)) {
    *info.mutable_write_lease_holder() =
        describe_holder(machine, lease->generation);
  }
  for (const auto& [key, row] :
       get_inode_locks(*machine.get_state(), inode_id)) {
    proto::InodeInfo::HeldLock& held = *info.add_locks();
    *held.mutable_holder() = describe_holder(machine, key.generation);
    *held.mutable_lock() = describe_lock(key, row);
  }
}

}  // namespace

Result<proto::InodeInfo> inspect_path(
    const StateMachine& machine, const proto::InspectRequest::Path& request,
    std::vector<CacheKey>& read_keys) {
  if (request.path().size() > kMaxPathLength) {
    return make_error(ErrorCode::kNameTooLong, "the path exceeds {} bytes",
                      kMaxPathLength);
  }
  const std::vector<std::string> names =
      absl::StrSplit(request.path(), '/', absl::SkipEmpty());
  PathWalker walker(machine, read_keys);
  auto name = names.begin();
  for (; name != names.end() && !walker.is_at_symlink(); ++name) {
    RETURN_IF_ERROR(walker.enter_component(*name));
  }
  ASSIGN_OR_RETURN(proto::QueryResult inode,
                   walker.read_inode(request.offset()));

  proto::InodeInfo info;
  info.set_path(walker.get_path());
  info.set_remaining_path(absl::StrJoin(name, names.end(), "/"));
  info.set_symlink_target(inode.symlink_target());
  info.mutable_attributes()->Swap(inode.mutable_attributes());
  if (inode.has_extent_map()) {
    info.mutable_extent_map()->Swap(inode.mutable_extent_map());
  }
  for (const proto::Slice& slice : info.extent_map().slices()) {
    const uint64_t address = slice.extent().address();
    if (!get_extent_findings(*machine.get_state(), address).empty()) {
      info.add_damaged_addresses(address);
    }
  }
  if (info.attributes().snapshot_id() == 0) add_holders(machine, info);
  return info;
}

Result<proto::ArenaPage> list_arenas(
    const StateMachine& machine, const proto::InspectRequest::Arenas& request) {
  const State& state = *machine.get_state();
  const LunId lun_id{request.lun_id()};
  const LunRow* lun = state.luns.find_row(lun_id);
  if (lun == nullptr) {
    return make_error(ErrorCode::kNotFound, "unknown lun_id={}", lun_id);
  }
  proto::ArenaPage page;
  if (request.first_index() >= lun->touched_arena_count) return page;
  const uint64_t size = lun->arena_size;
  const uint64_t count = std::min(
      kArenasPerPage, lun->touched_arena_count - request.first_index());
  const uint64_t first_address = make_address(
      lun_id, lun->first_arena_offset + request.first_index() * size);
  const uint64_t last_address = first_address + (count - 1) * size;

  std::string& percentages = *page.mutable_used_percentages();
  percentages.resize(count);
  for (const auto& [address, arena] :
       state.arenas.get_range(first_address, last_address)) {
    percentages[(address - first_address) / size] = static_cast<char>(
        divide_rounding_up((size - arena.free_bytes) * 100, size));
  }
  for (const auto& [address, grant] :
       state.grants.get_range(first_address, last_address)) {
    proto::ArenaPage::Owner& owner = *page.add_owners();
    owner.set_arena_index(request.first_index() +
                          (address - first_address) / size);
    owner.set_name(describe_holder(machine, grant.generation).name());
    owner.set_is_revoked(grant.revocation_index != 0);
  }
  return page;
}

proto::InodeInfo::Holder describe_holder(const StateMachine& machine,
                                         Generation generation) {
  proto::InodeInfo::Holder holder;
  holder.set_generation(to_integer(generation));
  const MemberRow* member = machine.get_state()->members.find_row(generation);
  if (member != nullptr) holder.set_name(member->name);
  return holder;
}

}  // namespace arenafs::metadata
