// The answers to proto::Query.
#include "metadata/directory_snapshots/query.h"

#include <sys/stat.h>

#include <vector>

#include "metadata/compaction.h"
#include "metadata/directories.h"
#include "metadata/extended_attributes.h"
#include "metadata/extent_map.h"
#include "metadata/file_flags.h"
#include "metadata/inodes.h"
#include "metadata/locks.h"
#include "metadata/lun_removal.h"
#include "metadata/quotas.h"
#include "metadata/space.h"
#include "metadata/state_machine.h"
#include "metadata/write_leases.h"
#include "protocol/limits.h"
#include "protocol/own_entry_cookie.h"

namespace arenafs::metadata {
namespace {

constexpr size_t kFirstSliceCount = 16;
constexpr size_t kSlicesPerPage = 1024;
constexpr int kEntriesPerPage = 1024;

void store_extent_map(const State& state, InodeId inode_id, uint64_t offset,
                      size_t max_count, proto::ExtentMap& extent_map) {
  std::vector<FileSlice> slices =
      list_visible_slices(state, inode_id, offset, kMaxFileSize, max_count + 1);
  extent_map.set_start_offset(offset);
  extent_map.set_end_offset(kMaxFileSize);
  if (slices.size() > max_count) {
    extent_map.set_end_offset(slices.back().file_offset);
    slices.pop_back();
  }
  for (const FileSlice& slice : slices) {
    store_slice(state, slice, *extent_map.add_slices());
  }
}

Result<proto::QueryResult> query_inode(const State& state,
                                       const proto::Query::GetInode& request,
                                       CacheKeyList& read_keys) {
  const InodeId inode_id{request.inode_id()};
  read_keys.push_back({inode_id});
  ASSIGN_OR_RETURN(const InodeRow* inode, find_inode(state, inode_id));
  RETURN_IF_ERROR(check_file_range(request.extent_map_offset(), 0));
  proto::QueryResult result;
  store_attributes(inode_id, *inode, *result.mutable_attributes());
  if (S_ISREG(inode->mode)) {
    result.mutable_attributes()->set_time_update_ns(
        find_time_update_ns(state, inode_id));
    result.set_has_data_loss(request.with_data_loss() &&
                             has_file_flag(*inode, FileFlag::kDataLoss));
    store_extent_map(
        state, inode_id, request.extent_map_offset(),
        request.has_extent_map_offset() ? kSlicesPerPage : kFirstSliceCount,
        *result.mutable_extent_map());
  } else if (S_ISLNK(inode->mode)) {
    result.set_symlink_target(state.symlink_targets.get_row(inode_id));
  }
  if (request.with_extended_attributes() && inode->has_extended_attributes) {
    for (const auto& [key, value] : get_extended_attributes(state, inode_id)) {
      proto::ExtendedAttribute& attribute = *result.add_extended_attributes();
      attribute.set_name(key.name);
      attribute.set_value(value);
    }
  }
  return result;
}

// A successful lookup does not depend on the parent's key, so the changes to
// other names of a busy directory do not delay it.
Result<proto::QueryResult> query_entry(const State& state,
                                       const proto::Query::Lookup& request,
                                       CacheKeyList& read_keys) {
  const InodeId parent_id{request.parent_id()};
  const Result<EntrySlot> slot = find_entry(state, parent_id, request.name());
  if (slot.has_error()) {
    read_keys.push_back({parent_id});
    return slot.get_error();
  }
  read_keys.push_back({parent_id, request.name()});
  if (!slot.get_value().is_present()) return proto::QueryResult();
  proto::Query::GetInode inode_request;
  inode_request.set_inode_id(to_integer(slot.get_value().inode_id));
  return query_inode(state, inode_request, read_keys);
}

void store_entry(const EntryKey& key, const EntryRow& row,
                 proto::DirectoryEntry& entry) {
  entry.set_name(std::string(row.name.get_text()));
  entry.set_inode_id(to_integer(row.inode_id));
  entry.set_mode(row.file_type);
  entry.set_cookie(key.cookie);
}

Result<proto::QueryResult> query_directory(
    const State& state, const proto::Query::ListDirectory& request,
    CacheKeyList& read_keys) {
  const InodeId inode_id{request.inode_id()};
  read_keys.push_back({inode_id});
  ASSIGN_OR_RETURN(const InodeRow* inode, find_directory(state, inode_id));
  proto::QueryResult result;
  store_attributes(inode_id, *inode, *result.mutable_attributes());
  const std::optional<EntryKey> link = find_first_link(state, inode_id);
  result.set_parent_id(to_integer(link ? link->parent_id : inode_id));
  if (link && request.after_cookie() == kOwnEntryCookie) {
    store_entry(*link, state.entries.get_row(*link), *result.add_entries());
  }

  const auto& rows = state.entries.get_rows();
  for (auto iterator = rows.upper_bound({inode_id, request.after_cookie()});
       iterator != rows.end() && iterator->first.parent_id == inode_id;
       ++iterator) {
    if (result.entries_size() == kEntriesPerPage) return result;
    store_entry(iterator->first, iterator->second, *result.add_entries());
  }
  result.set_is_last_page(true);
  return result;
}

Result<proto::QueryResult> query_lock(const State& state, Generation generation,
                                      const proto::FileLock& lock,
                                      CacheKeyList& read_keys) {
  RETURN_IF_ERROR(check_lock_request(lock));
  const InodeId inode_id{lock.inode_id()};
  read_keys.push_back({inode_id});
  RETURN_IF_ERROR(find_inode(state, inode_id));
  proto::QueryResult result;
  for (LockConflict& conflict :
       list_lock_conflicts(state, generation, lock, /*max_count=*/1)) {
    *result.mutable_conflicting_lock() = std::move(conflict.lock);
  }
  return result;
}

Result<proto::QueryResult> dispatch_query(const State& state,
                                          const proto::Query& query,
                                          CacheKeyList& read_keys) {
  if (is_snapshot_query(state, query))
    return run_snapshot_query(state, query, read_keys);
  proto::QueryResult result;
  switch (query.kind_case()) {
    case proto::Query::kLookup:
      return query_entry(state, query.lookup(), read_keys);
    case proto::Query::kGetInode:
      return query_inode(state, query.get_inode(), read_keys);
    case proto::Query::kListDirectory:
      return query_directory(state, query.list_directory(), read_keys);
    case proto::Query::kTestLock:
      return query_lock(state, Generation{query.generation()},
                        query.test_lock().lock(), read_keys);
    case proto::Query::kPlanCompaction:
      // The member shows the plan to nobody, so it depends on no cache key.
      plan_compaction(state, InodeId{query.plan_compaction().inode_id()},
                      query.plan_compaction().offset(),
                      *result.mutable_extent_map());
      return result;
    case proto::Query::kGetUsage:
      *result.mutable_usage() = get_usage(state);
      store_tightest_limits(state, InodeId{query.usage_inode_id()},
                            *result.mutable_usage());
      return result;
    case proto::Query::kGetDirectoryUsage: {
      // No member caches totals, so they depend on no cache key.
      ASSIGN_OR_RETURN(
          *result.mutable_directory_usage(),
          get_directory_usage(state, InodeId{query.usage_inode_id()}));
      return result;
    }
    case proto::Query::kListExtentsAddress:
      list_lun_extents(state, query.list_extents_address(), result);
      return result;
    case proto::Query::kListLuns:
      for (const auto& [lun_id, lun] : state.luns.get_rows()) {
        *result.add_luns() = describe_lun(lun_id, lun);
      }
      return result;
    case proto::Query::KIND_NOT_SET:
      break;
  }
  return make_error(ErrorCode::kNotSupported, "unknown query");
}

}  // namespace

QueryOutcome StateMachine::run_query(const proto::Query& query) const {
  CacheKeyList read_keys;
  return {dispatch_query(*state_, query, read_keys), std::move(read_keys)};
}

}  // namespace arenafs::metadata
