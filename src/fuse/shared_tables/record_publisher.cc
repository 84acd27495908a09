#include "fuse/shared_tables/record_publisher.h"

#include <dirent.h>

#include "base/counter.h"
#include "client/session/session.h"
#include "fuse/conversion.h"

namespace arenafs::fuse {
namespace {

using shared_cache::RecordKey;
using shared_cache::RecordKind;

// How long the calls that need an uncacheable record go straight to the kernel.
constexpr Duration kRetryDelay = 50ms;
// Bounds the work for a path whose records are recalled or evicted meanwhile.
constexpr size_t kMaxWalkCount = 4 * shared_cache::kMaxPathDepth;

// The result of a search for a record's value in the client's cache. With
// neither field, the record is uncacheable.
struct CachedValue {
  std::optional<std::string> bytes;
  // Would add the value to the cache.
  std::optional<proto::Query> query;
};

template <typename Value>
CachedValue encode_value(const Value& value) {
  return {std::string(reinterpret_cast<const char*>(&value), sizeof(value))};
}

CachedValue find_entry_value(Session& session, const RecordKey& key) {
  proto::Query query;
  query.mutable_lookup()->set_parent_id(key.inode_id);
  query.mutable_lookup()->set_name(std::string(key.name));
  const std::optional<InodeId> inode_id =
      session.find_entry(key.inode_id, query.lookup().name());
  if (inode_id == InodeId{}) return encode_value(shared_cache::EntryValue{});
  if (!inode_id) return {.query = query};
  SharedQueryResult result = session.find_leased_result(query);
  if (!result) result = session.find_permissions(*inode_id);
  if (!result) return {.query = make_inode_query(*inode_id)};
  return encode_value(shared_cache::EntryValue{
      to_integer(*inode_id), result->attributes().mode() & S_IFMT});
}

CachedValue find_inode_value(FileSystem& file_system, const Caller& caller,
                             InodeId inode_id) {
  Session& session = file_system.client.get_session();
  proto::Query query = make_inode_query(inode_id);
  SharedQueryResult result = session.find_leased_result(query);
  const bool has_status = result != nullptr;
  if (!result) result = session.find_permissions(inode_id);
  if (!result) return {.query = query};
  const proto::Attributes& attributes = result->attributes();
  // A write changes the attributes without a recall.
  if (file_system.client.has_writer(inode_id)) return {};
  std::string acl;
  if (attributes.has_extended_attributes()) {
    query.mutable_get_inode()->set_with_extended_attributes(true);
    const SharedQueryResult extended = session.find_leased_result(query);
    if (!extended) return {.query = query};
    for (const auto& attribute : extended->extended_attributes()) {
      if (attribute.name() == kAccessAclName) acl = attribute.value();
    }
  }
  shared_cache::InodeValue value{.has_status = has_status};
  if (has_status) value.status = convert_to_stat(attributes);
  value.status.st_mode = attributes.mode();
  for (const uint32_t access : {R_OK, X_OK}) {
    if (has_access(caller, attributes, acl, access)) value.access |= access;
  }
  return encode_value(value);
}

void append_entry(std::string& listing, const std::string& name,
                  uint64_t inode_id, mode_t mode, uint64_t cookie) {
  dirent64 entry{};
  entry.d_ino = inode_id;
  entry.d_off = cookie;
  entry.d_reclen =
      round_up(offsetof(dirent64, d_name) + name.size() + 1, alignof(dirent64));
  entry.d_type = IFTODT(mode);
  name.copy(entry.d_name, NAME_MAX);
  listing.append(reinterpret_cast<const char*>(&entry), entry.d_reclen);
}

CachedValue find_listing_value(Session& session, uint64_t inode_id) {
  proto::Query query;
  query.mutable_list_directory()->set_inode_id(inode_id);
  const SharedQueryResult result = session.find_leased_result(query);
  if (!result) return {.query = query};
  std::string listing;
  append_entry(listing, ".", inode_id, S_IFDIR, kSelfCookie);
  append_entry(listing, "..", result->parent_id(), S_IFDIR, kParentCookie);
  for (const proto::DirectoryEntry& entry : result->entries()) {
    // The kernel would get another offset.
    if (ShortOffsets::is_short(entry.cookie())) return {};
    append_entry(listing, entry.name(), entry.inode_id(), entry.mode(),
                 entry.cookie());
  }
  if (listing.size() > shared_cache::Table::kMaxValueSize) return {};
  session.record_listing(query.list_directory(), *result);
  return {std::move(listing)};
}

CachedValue find_value(FileSystem& file_system, const Caller& caller,
                       const RecordKey& key) {
  Session& session = file_system.client.get_session();
  if (key.kind == RecordKind::kEntry) return find_entry_value(session, key);
  if (key.kind == RecordKind::kListing) {
    return find_listing_value(session, key.inode_id);
  }
  if (key.kind == RecordKind::kInode) {
    return find_inode_value(file_system, caller, InodeId{key.inode_id});
  }
  const proto::Query query = make_inode_query(InodeId{key.inode_id});
  const SharedQueryResult result = session.find_leased_result(query);
  if (!result) return {.query = query};
  return {result->symlink_target()};
}

}  // namespace

// Each record is published without a suspension after a whole walk that has
// reached it, so the permissions that allow it are as current as its value.
Task<void> publish_path(FileSystem& file_system, std::shared_ptr<Domain> domain,
                        uint64_t start_inode_id, std::string path,
                        shared_cache::WalkOptions options) {
  Client& client = file_system.client;
  const Result<Operation> operation = client.get_membership().begin_operation();
  if (operation.has_error()) co_return;
  shared_cache::PathWalk walk;
  std::string last_query;
  for (size_t count = 0; count < kMaxWalkCount; ++count) {
    if (domain->table.is_retired || !client.has_cache_lease()) co_return;
    const TimePoint now = file_system.runtime.get_time();
    const shared_cache::TableReader reader(domain->table);
    const shared_cache::WalkOutcome outcome =
        walk.resolve_path(reader, start_inode_id, path, options);
    if (!walk.needs_record(outcome, now.time_since_epoch().count())) co_return;
    const CachedValue value =
        find_value(file_system, domain->caller, walk.missing_key);
    if (value.bytes) {
      COUNT_EVENT("preload.record_published");
      domain->writer.insert_record(walk.missing_key, *value.bytes);
      continue;
    }
    // The same query again means that its result was not leased.
    if (!value.query || value.query->SerializeAsString() == last_query) {
      COUNT_EVENT("preload.record_uncacheable");
      domain->writer.insert_record(
          walk.missing_key, "", (now + kRetryDelay).time_since_epoch().count());
      co_return;
    }
    last_query = value.query->SerializeAsString();
    // The kernel's call reports an error.
    std::ignore =
        co_await client.get_session().read(operation.get_value(), *value.query);
  }
}

}  // namespace arenafs::fuse
