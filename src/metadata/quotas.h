// Limits on the totals of directories. See docs/quotas.md.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <optional>

#include "metadata/quota_links.h"
#include "protocol/admin.pb.h"
#include "protocol/quota.pb.h"

namespace arenafs::metadata {

// kQuotaExceeded if the transfers together raise a total, to above its limit.
// `link_changes` is their result of plan_link_changes(). Before rules_version
// 2, only the charge of a file takes room. `forced_transfer` counts only for
// the totals that it lowers.
Result<void> check_transfers(const Context& context,
                             std::initializer_list<Transfer> transfers,
                             const LinkChanges& link_changes = {},
                             const Transfer& forced_transfer = {});

// Returns the bytes by which a file can grow, if a byte limit covers it.
// Unlinked files reduce them until their reclaim.
std::optional<uint64_t> find_remaining_bytes(const State& state,
                                             InodeId inode_id,
                                             uint32_t rules_version);

// As find_remaining_bytes(), but counts only the unlinked files `held_ids`.
std::optional<uint64_t> find_remaining_bytes(
    const State& state, InodeId inode_id,
    const absl::btree_set<InodeId>& held_ids);
// Keeps those of `unlinked_ids` that take room under a byte limit of the inode.
void select_competing_files(const State& state, InodeId inode_id,
                            absl::btree_set<InodeId>& unlinked_ids);

// Adds the limits with the least room among those that cover the inode, or for
// a directory its contents.
void store_tightest_limits(const State& state, InodeId inode_id,
                           proto::Usage& usage);

// Leaves `path` unset. kStaleInode for an unknown inode.
Result<proto::DirectoryUsage> get_directory_usage(const State& state,
                                                  InodeId inode_id);

// Answer proto::QuotaRequest.
Result<proto::QuotaList> list_covering_quotas(const State& state,
                                              InodeId inode_id);
proto::QuotaList list_quotas(const State& state, InodeId after_id);

}  // namespace arenafs::metadata
