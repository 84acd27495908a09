#include "fuse/appends.h"

#include "base/counter.h"
#include "fuse/request_reader.h"
#include "fuse/write_call.h"

namespace arenafs::fuse {
namespace {

// A request that another follows has 256 pages, and each buffer of the call can
// leave two of them partly unused. This bound therefore covers 64 buffers.
constexpr uint64_t kMinSplitLength = kMaxTransferSize / 2;
// See supports_call_inspection() for the kernels that can reach it.
constexpr Duration kInspectionTimeout = 3s;

Task<WriteCall> inspect_call(Request request) {
  COUNT_EVENT("fuse.write_call_inspected");
  FileSystem& file_system = request.get_file_system();
  const pid_t thread_id = request.get_context().pid;
  const SystemCall system_call =
      co_await file_system.inspector.try_wait_for_call(thread_id,
                                                       kInspectionTimeout);
  WriteCall call;
  const auto read_call = [&] {
    call = read_write_call(thread_id, system_call);
  };
  co_await file_system.runtime.run_blocking(read_call);
  co_return call;
}

// The kernel's size stays stale through a series of appends, so only the first
// is inspected. That takes a clock tick on some kernels.
Task<Result<bool>> is_append_call(Request request, OpenHandle& handle,
                                  bool has_append_flag, uint64_t offset,
                                  uint64_t length) {
  WriteCall call;
  if (!has_append_flag || handle.stale_append_end != offset) {
    call = co_await inspect_call(request);
  }
  const bool is_append = call.is_append.value_or(has_append_flag);
  handle.stale_append_end.reset();
  if (is_append) handle.stale_append_end = offset + length;
  co_return is_append;
}

}  // namespace

Task<WriteOptions> make_append_options(Request request, fuse_file_info info,
                                       uint64_t offset, uint64_t length) {
  FileSystem& file_system = request.get_file_system();
  OpenHandle& handle = get_handle(info);
  WriteOptions options;
  const bool has_append_flag = (info.flags & O_APPEND) != 0;
  if (has_append_flag || file_system.kernel_inodes.can_be_size(
                             to_integer(handle.inode_id), offset)) {
    options.is_append = [=, &handle] {
      return is_append_call(request, handle, has_append_flag, offset, length);
    };
  }
  if (!has_append_flag) co_return std::move(options);

  // An append holds the inode's lock, so its requests are consecutive.
  uint64_t& remaining_length = handle.remaining_append_length;
  if (length < kMinSplitLength) {
    remaining_length = 0;
  } else if (remaining_length == 0) {
    const WriteCall call = co_await inspect_call(request);
    remaining_length = call.length;
  }
  remaining_length -= std::min(remaining_length, length);
  options.has_next_part = remaining_length > 0;
  co_return std::move(options);
}

}  // namespace arenafs::fuse
