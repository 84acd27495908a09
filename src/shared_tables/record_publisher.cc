#include "shared_tables/record_publisher.h"

#include <absl/strings/str_split.h>
#include <unistd.h>

#include "base/counter.h"
#include "client/session/session.h"
#include "protocol/directory_snapshot.h"
#include "shared_cache/listing_cursor.h"

namespace arenafs {
namespace {

using shared_cache::RecordKey;
using shared_cache::RecordKind;

// How long the calls that need an uncacheable record go straight to the kernel.
constexpr Duration kRetryDelay = 50ms;
// Bounds the work for a path whose records are recalled or evicted meanwhile.
constexpr size_t kMaxWalkCount = 4 * shared_cache::kMaxPathDepth;

// Of the names that follow a requested one in a listing.
constexpr size_t kMaxSiblingCount = 64;

static_assert(shared_cache::kUnlistedName == kSnapshotListName);

template <typename Value>
std::string encode_value(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

// Makes the leader resolve `path` as well, up to its first "..".
void add_next_names(std::string_view path, proto::Query::Lookup& lookup) {
  const std::vector<std::string> names =
      absl::StrSplit(std::string(path), '/', absl::SkipEmpty());
  for (const std::string& name : names) {
    if (name == "..") return;
    if (name != ".") lookup.add_next_names(name);
  }
}

}  // namespace

RecordPublisher::CachedValue RecordPublisher::find_entry_value(
    const RecordKey& key) {
  Session& session = client_.get_session();
  proto::Query query;
  query.mutable_lookup()->set_parent_id(key.inode_id);
  query.mutable_lookup()->set_name(std::string(key.name));
  const std::optional<InodeId> inode_id =
      session.find_entry(key.inode_id, query.lookup().name());
  if (inode_id == InodeId{}) return {encode_value(shared_cache::EntryValue{})};
  if (!inode_id) return {.query = query};
  SharedQueryResult result = session.find_leased_result(query);
  if (!result) result = session.find_permissions(*inode_id);
  if (!result) return {.query = make_inode_query(*inode_id)};
  return {encode_value(shared_cache::EntryValue{
      to_integer(*inode_id), result->attributes().mode() & S_IFMT})};
}

RecordPublisher::CachedValue RecordPublisher::find_inode_value(
    const Domain& domain, InodeId inode_id) {
  Session& session = client_.get_session();
  proto::Query query = make_inode_query(inode_id);
  SharedQueryResult result = session.find_leased_result(query);
  const bool has_status = result != nullptr;
  if (!result) result = session.find_permissions(inode_id);
  if (!result) return {.query = query};
  const proto::Attributes& attributes = result->attributes();
  // A write changes the attributes without a recall.
  if (client_.has_writer(inode_id) || view_.needs_kernel_status(attributes))
    return {};
  SharedQueryResult extended = result;
  if (attributes.has_extended_attributes()) {
    query.mutable_get_inode()->set_with_extended_attributes(true);
    extended = session.find_leased_result(query);
    if (!extended) return {.query = query};
  }
  shared_cache::InodeValue value =
      view_.convert_inode(domain.table.credentials, attributes, *extended);
  if (!has_status)
    value = {.access = value.access, .status = {.st_mode = attributes.mode()}};
  return {encode_value(value)};
}

RecordPublisher::CachedValue RecordPublisher::find_listing_value(
    uint64_t inode_id) {
  Session& session = client_.get_session();
  proto::Query query;
  query.mutable_list_directory()->set_inode_id(inode_id);
  const SharedQueryResult result = session.find_leased_result(query);
  if (!result) return {.query = query};
  std::optional<std::string> listing = view_.convert_listing(inode_id, *result);
  if (!listing || listing->size() > shared_cache::Table::kMaxValueSize)
    return {};
  session.record_listing(query.list_directory(), *result);
  return {std::move(listing)};
}

RecordPublisher::CachedValue RecordPublisher::find_value(const Domain& domain,
                                                         const RecordKey& key) {
  Session& session = client_.get_session();
  if (key.kind == RecordKind::kEntry) return find_entry_value(key);
  if (key.kind == RecordKind::kListing) {
    return find_listing_value(key.inode_id);
  }
  if (key.kind == RecordKind::kInode) {
    return find_inode_value(domain, InodeId{key.inode_id});
  }
  const proto::Query query = make_inode_query(InodeId{key.inode_id});
  const SharedQueryResult result = session.find_leased_result(query);
  if (!result) return {.query = query};
  return {result->symlink_target()};
}

bool RecordPublisher::publish_listing(Domain& domain,
                                      const shared_cache::PathWalk& walk) {
  // The walk has last read the inode of the directory, and may search it.
  if ((walk.inode.access & R_OK) == 0) return false;
  const RecordKey key{RecordKind::kListing, walk.missing_key.inode_id};
  const CachedValue value = find_value(domain, key);
  if (value.bytes) domains_.insert_record(domain, key, *value.bytes);
  return value.bytes.has_value();
}

// The table has a listing only while the domain may read and search the
// directory.
void RecordPublisher::publish_siblings(Domain& domain, uint64_t parent_id,
                                       std::string_view name) {
  const shared_cache::TableReader reader(domain.table);
  const auto listing = reader.find_record({RecordKind::kListing, parent_id});
  if (!listing) return;
  // An insertion can empty the table.
  const std::string bytes(listing->value);
  shared_cache::ListingCursor cursor(bytes);
  if (!cursor.find_name(name)) return;
  for (size_t count = 0; count < kMaxSiblingCount && cursor.read_entry();
       ++count) {
    for (const RecordKey& key :
         {RecordKey{RecordKind::kEntry, parent_id, cursor.name},
          RecordKey{RecordKind::kInode, cursor.entry.inode_id}}) {
      if (reader.find_record(key)) continue;
      const CachedValue value = find_value(domain, key);
      if (!value.bytes) return;
      domains_.insert_record(domain, key, *value.bytes);
    }
  }
}

// Each record is published without a suspension after a whole walk that has
// reached it, so the permissions that allow it are as current as its value.
Task<void> RecordPublisher::publish_path(std::shared_ptr<Domain> domain,
                                         uint64_t start_inode_id,
                                         std::string path,
                                         shared_cache::WalkOptions options) {
  const Result<Operation> operation =
      client_.get_membership().begin_operation();
  if (operation.has_error()) co_return;
  // After idleness, the lease is renewed during this query. The kernel's walk
  // would start with the same one, and add one for each component.
  if (!client_.has_cache_lease()) {
    std::ignore = co_await client_.get_session().read(
        operation.get_value(), make_inode_query(InodeId{start_inode_id}));
  }
  shared_cache::PathWalk walk;
  std::string last_query;
  for (size_t count = 0; count < kMaxWalkCount; ++count) {
    if (domain->table.is_retired || !client_.has_cache_lease()) co_return;
    const TimePoint now = runtime_.get_time();
    const shared_cache::TableReader reader(domain->table);
    const shared_cache::WalkOutcome outcome =
        walk.resolve_path(reader, start_inode_id, path, options);
    if (outcome == shared_cache::WalkOutcome::kFound && walk.get_depth() > 0 &&
        options.goal == shared_cache::WalkGoal::kStatus) {
      publish_siblings(*domain, walk.get_inode_id(walk.get_depth() - 1),
                       walk.get_name(walk.get_depth()));
    }
    if (!walk.needs_record(outcome, now.time_since_epoch().count())) co_return;
    CachedValue value = find_value(*domain, walk.missing_key);
    if (value.bytes) {
      COUNT_EVENT("preload.record_published");
      domains_.insert_record(*domain, walk.missing_key, *value.bytes);
      continue;
    }
    Session& session = client_.get_session();
    // The client derives the absence from a listing, without a lease on the
    // entry. A record of the entry would never be recalled.
    const bool is_derived = value.query && value.query->has_lookup() &&
                            session.find_leased_result(*value.query);
    if (is_derived && publish_listing(*domain, walk)) continue;
    // The same query again means that its result was not leased.
    if (!value.query || value.query->SerializeAsString() == last_query) {
      COUNT_EVENT("preload.record_uncacheable");
      domains_.insert_record(*domain, walk.missing_key, "",
                             (now + kRetryDelay).time_since_epoch().count());
      co_return;
    }
    last_query = value.query->SerializeAsString();
    if (value.query->has_lookup()) {
      add_next_names(walk.get_remaining_path(), *value.query->mutable_lookup());
    }
    // The kernel's call reports an error.
    if (is_derived) {
      value.query->set_has_cache_lease(true);
      std::ignore = co_await session.fetch(operation.get_value(), *value.query);
    } else {
      std::ignore = co_await session.read(operation.get_value(), *value.query);
    }
  }
}

Task<Result<void>> RecordPublisher::fill_table(uid_t uid, InodeId start_id,
                                               uint64_t token,
                                               uint64_t request_index) {
  const std::shared_ptr<Domain> domain = domains_.find_domain(token);
  if (!domain || domain->table.credentials.uid != uid) {
    co_return make_error(ErrorCode::kAccessDenied, "uid={} has no such domain",
                         uid);
  }
  using shared_cache::DomainMailbox;
  shared_cache::FillRequest request{};
  co_await domain->mailbox_memory->read_object(
      offsetof(DomainMailbox, requests) +
          request_index % DomainMailbox::kRequestCount * sizeof(request),
      request);
  std::string path(request.path.data(),
                   std::min<size_t>(request.path_length, request.path.size()));
  if (path.find('\0') != std::string::npos ||
      request.goal > shared_cache::WalkGoal::kListing) {
    co_return make_error(ErrorCode::kInvalidArgument, "invalid path or goal");
  }
  COUNT_EVENT("preload.fill_request");
  const shared_cache::WalkOptions options{request.goal,
                                          request.follows_last_link != 0};
  co_await publish_path(domain, to_integer(start_id), std::move(path), options);
  co_return {};
}

}  // namespace arenafs
