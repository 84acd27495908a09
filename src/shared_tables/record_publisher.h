#pragma once

#include "client/client.h"
#include "shared_cache/attachment.h"
#include "shared_tables/domain_set.h"

namespace arenafs {

// What the kernel shows of a mount. A table must show the same.
class KernelView {
 public:
  virtual ~KernelView() = default;

  // `result` has the extended attributes, if the inode has any.
  virtual shared_cache::InodeValue convert_inode(
      const shared_cache::DomainCredentials& credentials,
      const proto::Attributes& attributes,
      const proto::QueryResult& result) const = 0;
  // Whether stat(2) must reach the kernel, because it updates attributes that
  // later calls use without a request.
  virtual bool needs_kernel_status(
      const proto::Attributes& attributes) const = 0;
  // Returns the bytes of a RecordKind::kListing, or nothing.
  virtual std::optional<std::string> convert_listing(
      uint64_t inode_id, const proto::QueryResult& result) const = 0;
};

// Copies records from the client's cache to the tables.
class RecordPublisher {
 public:
  RecordPublisher(Runtime& runtime, Client& client, DomainSet& domains,
                  const KernelView& view)
      : runtime_(runtime), client_(client), domains_(domains), view_(view) {}

  // Serves a FillRequest of the mailbox of the domain with `token`, and trusts
  // none of its bytes. Publishes the records that its walk reads, and stops
  // where the domain lacks a permission. The kernel must have shown that `uid`
  // can reach `start_id`.
  Task<Result<void>> fill_table(uid_t uid, InodeId start_id, uint64_t token,
                                uint64_t request_index);

 private:
  // The result of a search for a record's value in the client's cache. With
  // neither field, the record is uncacheable.
  struct CachedValue {
    std::optional<std::string> bytes;
    // Would add the value to the cache.
    std::optional<proto::Query> query;
  };

  CachedValue find_entry_value(const shared_cache::RecordKey& key);
  CachedValue find_inode_value(const Domain& domain, InodeId inode_id);
  CachedValue find_listing_value(uint64_t inode_id);
  CachedValue find_value(const Domain& domain,
                         const shared_cache::RecordKey& key);
  // Publishes the listing from which the client derives that `walk.missing_key`
  // is absent. Returns false if the domain may not read it.
  bool publish_listing(Domain& domain, const shared_cache::PathWalk& walk);
  // Publishes what the client has prefetched for a scan such as ls -l.
  void publish_siblings(Domain& domain, uint64_t parent_id,
                        std::string_view name);
  Task<void> publish_path(std::shared_ptr<Domain> domain,
                          uint64_t start_inode_id, std::string path,
                          shared_cache::WalkOptions options);

  Runtime& runtime_;
  Client& client_;
  DomainSet& domains_;
  const KernelView& view_;
};

}  // namespace arenafs
