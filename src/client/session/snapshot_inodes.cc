#include "client/session/snapshot_inodes.h"

#include "protocol/directory_snapshot.h"

namespace arenafs {
namespace {

constexpr uint64_t kRangeSize = uint64_t{1} << 18;
// A FUSE node id has 48 bits for the inode.
constexpr uint64_t kRangeCount =
    ((uint64_t{1} << 48) - kFirstSnapshotInodeId) / kRangeSize;

}  // namespace

Result<void> check_not_in_snapshot(InodeId inode_id) {
  if (!is_snapshot_inode(inode_id)) return {};
  return make_error(ErrorCode::kReadOnly, "inode_id={} is in a snapshot",
                    inode_id);
}

Result<void> SnapshotInodeTable::translate_request(
    proto::MetadataRequest& request) const {
  if (request.has_query()) return translate_query(*request.mutable_query());
  if (request.has_mutation())
    return translate_mutation(*request.mutable_mutation());
  return {};
}

Result<void> SnapshotInodeTable::translate_response(
    const proto::MetadataRequest& request, proto::MetadataResponse& response) {
  // Of the snapshots, only the name of a list can be prefetched.
  const auto translate_keys = [&](auto& keys) -> Result<void> {
    for (proto::PrefetchedKey& key : keys)
      RETURN_IF_ERROR(translate_result(proto::Query::default_instance(),
                                       *key.mutable_result()));
    return {};
  };
  RETURN_IF_ERROR(translate_keys(*response.mutable_prefetched_keys()));
  if (!response.has_query_result()) return {};
  RETURN_IF_ERROR(translate_keys(
      *response.mutable_query_result()->mutable_prefetched_keys()));
  return translate_result(request.query(), *response.mutable_query_result());
}

void SnapshotInodeTable::remove_snapshot(uint64_t snapshot_id) {
  auto range = range_indexes_.lower_bound({snapshot_id, 0});
  while (range != range_indexes_.end() && range->first.first == snapshot_id) {
    range_sources_.erase(range->second);
    range = range_indexes_.erase(range);
  }
}

Result<SnapshotInodeTable::Source> SnapshotInodeTable::find_source(
    uint64_t inode_id) const {
  if (!is_snapshot_inode(InodeId{inode_id})) return Source{0, inode_id};
  const auto range =
      range_sources_.find((inode_id - kFirstSnapshotInodeId) / kRangeSize);
  if (range == range_sources_.end()) {
    return make_error(ErrorCode::kStaleInode,
                      "the snapshot of inode_id={} was deleted", inode_id);
  }
  return Source{range->second.first,
                range->second.second + inode_id % kRangeSize};
}

Result<uint64_t> SnapshotInodeTable::assign_id(uint64_t snapshot_id,
                                               uint64_t inode_id) {
  if (snapshot_id == 0) return inode_id;
  const Source source{snapshot_id, inode_id - inode_id % kRangeSize};
  auto range = range_indexes_.find(source);
  if (range == range_indexes_.end()) {
    if (range_sources_.size() == kRangeCount) {
      return make_error(ErrorCode::kTooManyOpenFiles,
                        "this mount has used all inode ids for snapshots");
    }
    do {
      last_range_index_ = (last_range_index_ + 1) % kRangeCount;
    } while (!range_sources_.emplace(last_range_index_, source).second);
    range = range_indexes_.emplace(source, last_range_index_).first;
  }
  return kFirstSnapshotInodeId + range->second * kRangeSize +
         inode_id % kRangeSize;
}

Result<void> SnapshotInodeTable::translate_query(proto::Query& query) const {
  // All but one of these are zero.
  const uint64_t inode_id =
      query.lookup().parent_id() | query.get_inode().inode_id() |
      query.list_directory().inode_id() | query.usage_inode_id();
  if (!is_snapshot_inode(InodeId{inode_id})) return {};
  if (query.has_get_usage()) {
    query.clear_usage_inode_id();
    return {};
  }
  ASSIGN_OR_RETURN(const Source source, find_source(inode_id));
  query.set_snapshot_id(source.first);
  query.clear_prefetched_keys();
  if (query.has_lookup()) query.mutable_lookup()->set_parent_id(source.second);
  if (query.has_list_directory())
    query.mutable_list_directory()->set_inode_id(source.second);
  if (query.has_get_inode()) {
    query.mutable_get_inode()->set_inode_id(source.second);
    // The reclaim of the live inode does not concern the snapshot.
    query.mutable_get_inode()->clear_is_open();
  }
  return {};
}

Result<void> SnapshotInodeTable::translate_mutation(
    proto::Mutation& mutation) const {
  for (const uint64_t inode_id :
       {mutation.create().parent_id(), mutation.link().inode_id(),
        mutation.link().parent_id(), mutation.remove().parent_id(),
        mutation.rename().source_parent_id(),
        mutation.rename().target_parent_id(),
        mutation.set_attributes().inode_id(),
        mutation.set_extended_attribute().inode_id(),
        mutation.acquire_write_lease().inode_id(),
        mutation.set_lock().inode_id()}) {
    RETURN_IF_ERROR(check_not_in_snapshot(InodeId{inode_id}));
  }
  if (!is_snapshot_inode(InodeId{mutation.copy_range().source_id()})) return {};
  ASSIGN_OR_RETURN(const Source source,
                   find_source(mutation.copy_range().source_id()));
  mutation.mutable_copy_range()->set_source_snapshot_id(source.first);
  mutation.mutable_copy_range()->set_source_id(source.second);
  return {};
}

// See metadata/directory_snapshots/query.h for the leases.
Result<void> SnapshotInodeTable::translate_result(const proto::Query& query,
                                                  proto::QueryResult& result) {
  if (query.snapshot_id() == 0 && result.attributes().snapshot_id() == 0)
    return {};
  result.set_is_inode_leased(
      query.snapshot_id() != 0 && query.snapshot_id() != kSnapshotListId &&
      result.is_entry_leased() && result.has_attributes());
  if (query.snapshot_id() != 0 && !query.has_lookup())
    result.clear_is_entry_leased();
  if (result.has_attributes()) {
    proto::Attributes& attributes = *result.mutable_attributes();
    ASSIGN_OR_RETURN(
        const uint64_t inode_id,
        assign_id(attributes.snapshot_id(), attributes.inode_id()));
    attributes.set_inode_id(inode_id);
  }
  ASSIGN_OR_RETURN(const uint64_t parent_id,
                   assign_id(result.parent_snapshot_id(), result.parent_id()));
  result.set_parent_id(parent_id);
  for (proto::DirectoryEntry& entry : *result.mutable_entries()) {
    ASSIGN_OR_RETURN(const uint64_t inode_id,
                     assign_id(entry.snapshot_id(), entry.inode_id()));
    entry.set_inode_id(inode_id);
  }
  return {};
}

}  // namespace arenafs
