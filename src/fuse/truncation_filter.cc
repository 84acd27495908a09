#include "fuse/truncation_filter.h"

namespace arenafs::fuse {

uint64_t TruncationFilter::record_check(InodeId inode_id, pid_t thread_id) {
  Checks checks = thread_id == 0 ? get_checks({inode_id, 0}) : Checks();
  ++checks.count;
  checks.last_check_id = ++last_id_;
  checks.size.reset();
  set_checks({inode_id, thread_id}, checks);
  return checks.last_check_id;
}

void TruncationFilter::record_change(InodeId inode_id, pid_t thread_id) {
  if (thread_id != 0) {
    checks_.erase({inode_id, thread_id});
  } else if (const auto failure_id = find_failure_id(inode_id)) {
    remove_failure(inode_id, *failure_id);
  }
}

void TruncationFilter::record_failure(InodeId inode_id, pid_t thread_id,
                                      Source source) {
  Checks checks = get_checks({inode_id, thread_id});
  checks.failure = Failure{++last_id_, source};
  set_checks({inode_id, thread_id}, checks);
}

bool TruncationFilter::consume_check(InodeId inode_id, pid_t thread_id,
                                     Source source) {
  Checks checks = get_checks({inode_id, thread_id});
  // The caller holds the inode's lock, so no other rollback remains.
  const auto failure = std::exchange(checks.failure, std::nullopt);
  const bool has_check =
      checks.count > 0 && !(failure && failure->source == source);
  if (has_check) --checks.count;
  set_checks({inode_id, thread_id}, checks);
  return has_check || !has_inode(inode_id);
}

void TruncationFilter::record_size(InodeId inode_id, uint64_t check_id,
                                   uint64_t size) {
  Checks checks = get_checks({inode_id, 0});
  if (checks.last_check_id != check_id) return;
  checks.size = size;
  set_checks({inode_id, 0}, checks);
}

std::optional<uint64_t> TruncationFilter::find_failure_id(InodeId inode_id) {
  const Checks checks = get_checks({inode_id, 0});
  return checks.failure ? std::optional(checks.failure->id) : std::nullopt;
}

void TruncationFilter::remove_failure(InodeId inode_id, uint64_t failure_id) {
  if (find_failure_id(inode_id) != failure_id) return;
  Checks checks = get_checks({inode_id, 0});
  checks.failure.reset();
  set_checks({inode_id, 0}, checks);
}

TruncationFilter::Checks TruncationFilter::get_checks(const Key& key) {
  const Checks* checks = checks_.find(key);
  return checks == nullptr ? Checks() : *checks;
}

void TruncationFilter::set_checks(const Key& key, const Checks& checks) {
  if (checks.count > 0 || checks.failure) {
    checks_.insert(key, checks, /*heap_size=*/0);
  } else {
    checks_.erase(key);
  }
}

}  // namespace arenafs::fuse
