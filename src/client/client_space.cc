// The client's check that a range of a file fits the volume and its quotas.
#include "client/components.h"
#include "protocol/limits.h"
#include "protocol/quota.h"

namespace arenafs {
namespace {

// Exceeds the longest grace period of a file without links.
constexpr Duration kReclaimTimeout = 3s;
constexpr Duration kReclaimPollInterval = 50ms;

// Returns how many committed bytes of [offset, end) are holes or past the size.
Task<Result<uint64_t>> count_unmapped_bytes(FileReader& reader,
                                            Operation operation,
                                            uint64_t offset, uint64_t end) {
  uint64_t unmapped_byte_count = end - offset;
  for (bool is_in_data = false; offset < end; is_in_data = !is_in_data) {
    const Result<uint64_t> next =
        co_await reader.seek(operation, offset, /*is_hole=*/is_in_data);
    if (next.has_error(ErrorCode::kPastEndOfFile)) break;
    if (next.has_error()) co_return next.get_error();
    const uint64_t next_offset = std::min(next.get_value(), end);
    if (is_in_data) unmapped_byte_count -= next_offset - offset;
    offset = next_offset;
  }
  co_return unmapped_byte_count;
}

Result<void> check_usage(const proto::Usage& usage, uint64_t byte_count) {
  if (usage.has_byte_quota() &&
      byte_count > get_remaining(usage.byte_quota())) {
    return make_error(ErrorCode::kQuotaExceeded,
                      "{} bytes exceed the {} that a directory quota leaves",
                      byte_count, get_remaining(usage.byte_quota()));
  }
  if (byte_count > usage.free_bytes()) {
    return make_error(ErrorCode::kNoSpace, "{} bytes exceed free_bytes={}",
                      byte_count, usage.free_bytes());
  }
  return {};
}

}  // namespace

Task<Result<void>> Client::check_space(FileHandle* handle, uint64_t offset,
                                       uint64_t length) {
  ClientComponents& client = *components_;
  CO_ASSIGN_OR_RETURN(Operation operation, client.begin_write(*handle));
  if (offset > kMaxFileSize || length > kMaxFileSize - offset) {
    co_return make_error(ErrorCode::kFileTooLarge,
                         "offset={} length={} exceeds the file size limit",
                         offset, length);
  }
  const InodeId inode_id = handle->inode->id;
  CO_RETURN_IF_ERROR(
      co_await client.commit_pending_writes(operation, inode_id));
  CO_ASSIGN_OR_RETURN(proto::Usage usage, co_await get_usage(inode_id));
  if (!check_usage(usage, length).has_error()) co_return {};

  CO_ASSIGN_OR_RETURN(const uint64_t byte_count,
                      co_await count_unmapped_bytes(handle->reader, operation,
                                                    offset, offset + length));
  // A program can delete a file to free space, and continue at once.
  const TimePoint deadline = client.runtime.get_time() + kReclaimTimeout;
  while (check_usage(usage, byte_count).has_error(ErrorCode::kNoSpace) &&
         byte_count <= usage.capacity_bytes() &&
         client.runtime.get_time() < deadline) {
    co_await client.runtime.sleep_for(kReclaimPollInterval);
    CO_ASSIGN_OR_RETURN(usage, co_await get_usage(inode_id));
  }
  co_return check_usage(usage, byte_count);
}

}  // namespace arenafs
