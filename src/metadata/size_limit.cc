#include "metadata/size_limit.h"

#include "base/counter.h"

namespace arenafs::metadata {
namespace {

uint64_t get_max_size(uint64_t limit) { return limit + limit / 8; }

// Returns the part of the table's size that is due to the fields which its rows
// have gained since they had `FormerRowSize`.
template <size_t FormerRowSize, typename Key, typename Row>
uint64_t compute_growth(const Table<Key, Row>& table) {
  return table.get_rows().size() * (sizeof(Row) - FormerRowSize) * 3 / 2;
}

// Returns the state size from which `mutation` is refused.
uint64_t get_refusal_size(const Context& context,
                          const proto::Mutation& mutation) {
  const uint64_t limit = context.state_size_limit;
  if (mutation.has_create() || mutation.has_link() ||
      mutation.has_copy_range() ||
      mutation.set_extended_attribute().has_value() ||
      (context.rules_version >= 6 && mutation.rename().has_whiteout_owner())) {
    return limit;
  }
  if (!mutation.commit().slices().empty() ||
      mutation.set_lock().type() != proto::FileLock::UNLOCKED) {
    return get_max_size(limit);
  }
  return kMaxUint64;
}

void add_commit_changes(const proto::Commit& commit, CopyEstimate& estimate) {
  const InodeId inode_id{commit.inode_id()};
  if (commit.slices().empty() && commit.minimum_size() == 0 &&
      !commit.has_modification_time() && !commit.has_attribute_update()) {
    return;
  }
  estimate.add_inode(inode_id);
  if (!commit.slices().empty()) estimate.add_hidden_slices(inode_id);
  for (const proto::Slice& slice : commit.slices()) {
    // The second new slice is the rest of one that this one splits.
    estimate.add_slices(inode_id, slice.file_offset(),
                        slice.file_offset() + slice.length(), /*new_count=*/2);
  }
}

void add_mutation_changes(const proto::Mutation& mutation,
                          CopyEstimate& estimate) {
  switch (mutation.operation_case()) {
    case proto::Mutation::kCreate:
      return estimate.add_entry(InodeId{mutation.create().parent_id()},
                                mutation.create().name());
    case proto::Mutation::kLink: {
      const proto::Link& link = mutation.link();
      estimate.add_inode(InodeId{link.inode_id()});
      estimate.add_link(InodeId{link.inode_id()}, InodeId{link.parent_id()});
      return estimate.add_entry(InodeId{link.parent_id()}, link.name());
    }
    case proto::Mutation::kRemove:
      return estimate.add_entry(InodeId{mutation.remove().parent_id()},
                                mutation.remove().name());
    case proto::Mutation::kRename: {
      const proto::Rename& rename = mutation.rename();
      const InodeId source_id{rename.source_parent_id()};
      const InodeId target_id{rename.target_parent_id()};
      estimate.add_moved_entry(source_id, rename.source_name(), target_id);
      if (!rename.exchange())
        return estimate.add_entry(target_id, rename.target_name());
      return estimate.add_moved_entry(target_id, rename.target_name(),
                                      source_id);
    }
    case proto::Mutation::kSetAttributes: {
      const proto::SetAttributes& update = mutation.set_attributes();
      const InodeId inode_id{update.inode_id()};
      estimate.add_inode(inode_id);
      if (!update.has_size()) return;
      estimate.add_hidden_slices(inode_id);
      return estimate.add_slices(inode_id, update.size(), kMaxFileSize);
    }
    case proto::Mutation::kSetExtendedAttribute:
      return estimate.add_inode(
          InodeId{mutation.set_extended_attribute().inode_id()});
    case proto::Mutation::kAcquireWriteLease:
      return estimate.add_hidden_slices(
          InodeId{mutation.acquire_write_lease().inode_id()});
    case proto::Mutation::kCommit:
      return add_commit_changes(mutation.commit(), estimate);
    case proto::Mutation::kCopyRange: {
      const proto::CopyRange& copy = mutation.copy_range();
      const InodeId inode_id{copy.target_id()};
      estimate.add_inode(inode_id);
      estimate.add_hidden_slices(inode_id);
      return estimate.add_slices(
          inode_id, copy.target_offset(),
          copy.target_offset() + std::min(copy.length(), kMaxFileSize),
          std::min<uint64_t>(copy.length(), kMaxCommitSliceCount) + 1);
    }
    default:
      return;
  }
}

// `refusal_size` is the state size from which every copy is refused.
Result<void> check_copy_size(
    const Context& context, uint64_t refusal_size,
    absl::FunctionRef<void(CopyEstimate&)> add_changes) {
  const uint64_t limit = context.state_size_limit;
  const uint64_t snapshot_count = context.state.indexes.root_snapshots.size();
  if (context.rules_version < 6 || limit == 0 || snapshot_count == 0) return {};
  const uint64_t size = compute_state_size(context.state);
  if (size + snapshot_count * CopyEstimate::kMaxSizePerRoot < limit) return {};
  CopyEstimate estimate(context.state);
  add_changes(estimate);
  const uint64_t copy_size = estimate.get_size();
  if (copy_size == 0 ||
      (size < refusal_size && size + copy_size <= get_max_size(limit))) {
    return {};
  }
  COUNT_EVENT("metadata.growth_refused");
  return make_error(ErrorCode::kNoSpace,
                    "snapshots need copy_size={} for this change, the metadata "
                    "takes size={} of the replicas' memory, and its limit is "
                    "{}: delete snapshots",
                    copy_size, size, limit);
}

}  // namespace

uint64_t compute_state_size(const State& state) {
  uint64_t size = 0;
  for_each_table(state,
                 [&](const auto& table) { size += table.get_memory_size(); });
  return size;
}

uint64_t compute_state_size(const Context& context) {
  const State& state = context.state;
  const uint64_t size = compute_state_size(state);
  if (context.rules_version >= 6) return size;
  return size - compute_growth<24>(state.arenas) -
         compute_growth<48>(state.directories) -
         compute_growth<112>(state.trash_entries);
}

Result<void> check_state_size(const Context& context,
                              const proto::Mutation& mutation) {
  if (context.state_size_limit == 0) return {};
  const uint64_t limit = context.state_size_limit;
  RETURN_IF_ERROR(check_copy_size(
      context, mutation.has_commit() ? get_max_size(limit) : limit,
      [&](CopyEstimate& estimate) {
        add_mutation_changes(mutation, estimate);
      }));
  const uint64_t refusal_size = get_refusal_size(context, mutation);
  if (refusal_size == kMaxUint64) return {};
  const uint64_t size = compute_state_size(context);
  if (size < refusal_size) return {};
  COUNT_EVENT("metadata.growth_refused");
  return make_error(ErrorCode::kNoSpace,
                    "the metadata takes size={} of the replicas' memory, and "
                    "its limit is {}",
                    size, limit);
}

Result<void> check_snapshot_copies(
    const Context& context,
    absl::FunctionRef<void(CopyEstimate&)> add_changes) {
  return check_copy_size(context, context.state_size_limit, add_changes);
}

Result<void> check_erasure_copies(const Context& context, InodeId inode_id) {
  return check_snapshot_copies(context, [&](CopyEstimate& estimate) {
    estimate.add_inode(inode_id);
    estimate.add_slices(inode_id, 0, kMaxFileSize);
  });
}

}  // namespace arenafs::metadata
