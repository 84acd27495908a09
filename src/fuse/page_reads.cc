#include "fuse/page_reads.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include "base/counter.h"
#include "client/membership.h"

namespace arenafs::fuse {
namespace {

constexpr int kMaxInspectionCount = 200;
constexpr Duration kInspectionInterval = 1ms;
// How long a READ keeps its pages locked while the kernel's size is too large.
// A thread that resizes the file can wait for them, and makes the kernel
// discard every size meanwhile. After a failed readahead, the kernel reads
// single pages.
constexpr Duration kReadaheadLoweringTimeout = 100ms;
constexpr Duration kPageLoweringTimeout = 1s;

// Returns nothing if the caller is invisible, or does not wait for the READ.
Task<std::optional<SystemCall>> find_waiting_call(Request request) {
  FileSystem& file_system = request.get_file_system();
  for (int index = 0; index < kMaxInspectionCount; ++index) {
    const Result<std::optional<SystemCall>> call =
        co_await file_system.inspector.read_call(request.get_context().pid);
    if (call.has_error()) break;
    if (call.get_value()) co_return call.get_value();
    co_await file_system.runtime.sleep_for(kInspectionInterval);
  }
  co_return std::nullopt;
}

enum class Origin { kPageFault, kSystemCall, kUnknown };

// A handle that was opened for execution has no descriptor, so it serves only
// page faults.
Task<Origin> find_origin(Request request, int open_flags) {
  if ((open_flags & kExecutionFlag) != 0) co_return Origin::kPageFault;
  const std::optional<SystemCall> call = co_await find_waiting_call(request);
  if (!call) co_return Origin::kUnknown;
  co_return call->number < 0 ? Origin::kPageFault : Origin::kSystemCall;
}

bool is_single_page(uint64_t length) {
  return length <= static_cast<uint64_t>(getpagesize());
}

// Whether the READ may get a short reply although the kernel's size can
// exceed it. That leaves zeros in the page, which only a mapping expects.
Task<bool> can_force_short_read(Request request, uint64_t length,
                                int open_flags) {
  COUNT_EVENT("fuse.size_lowering_abandoned");
  if (!is_single_page(length)) co_return false;
  const Origin origin = co_await find_origin(request, open_flags);
  co_return origin == Origin::kPageFault;
}

}  // namespace

Task<Result<BufferList>> read_pages(Request request, const OpenHandle& handle,
                                    uint64_t offset, uint64_t length,
                                    int open_flags) {
  FileSystem& file_system = request.get_file_system();
  const InodeId inode_id = handle.inode_id;
  BufferedIo& buffered_io = file_system.buffered_io;
  file_system.pages.record_page_use(inode_id);
  buffered_io.record_page_read(inode_id, offset, length,
                               request.get_context().pid);
  if (!file_system.client.get_membership().is_live() &&
      is_single_page(length)) {
    const Origin origin = co_await find_origin(request, open_flags);
    if (origin != Origin::kSystemCall) {
      co_await file_system.pages.wait_for_lease(
          inode_id, origin == Origin::kPageFault, offset + length);
    }
  }
  CO_RETURN_IF_ERROR(
      co_await file_system.page_writer.wait_for_deferred_pages(inode_id));
  const bool is_readahead = !is_single_page(length);
  if (is_readahead)
    CO_RETURN_IF_ERROR(co_await file_system.pages.begin_readahead());
  const absl::Cleanup readahead_ender = [&] {
    if (is_readahead) file_system.pages.end_readahead();
  };
  // Slow reads of the data do not count.
  Duration remaining_time =
      is_readahead ? kReadaheadLoweringTimeout : kPageLoweringTimeout;
  for (int attempt_index = 0;; ++attempt_index) {
    const TimePoint start_time = file_system.runtime.get_time();
    CO_ASSIGN_OR_RETURN(BufferList buffers, co_await file_system.client.read(
                                                handle.file, offset, length));
    const uint64_t size = get_total_size(buffers);
    if (size < length &&
        !buffered_io.accept_short_read(inode_id, offset + size, start_time)) {
      Result<void> lowered = make_error(ErrorCode::kInterrupted,
                                        "the kernel keeps an excessive size");
      if (remaining_time > Duration::zero()) {
        const TimePoint lowering_time = file_system.runtime.get_time();
        // After a lazy unmount, it fails unless a caller has a descriptor.
        lowered = co_await buffered_io.lower_size(inode_id, attempt_index);
        remaining_time -= file_system.runtime.get_time() - lowering_time;
        if (!lowered.has_error()) continue;
      }
      const bool can_force =
          co_await can_force_short_read(request, length, open_flags);
      if (!can_force) co_return lowered.get_error();
      buffered_io.force_short_read(inode_id, offset + size);
    }
    if (size < length) {
      file_system.kernel_inodes.add_possible_size(to_integer(inode_id),
                                                  offset + size);
    }
    file_system.page_writer.record_page_read(inode_id, offset, length, buffers);
    co_return std::move(buffers);
  }
}

}  // namespace arenafs::fuse
