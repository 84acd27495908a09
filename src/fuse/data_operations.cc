// Requests for the contents of regular files.
#include <absl/cleanup/cleanup.h>
#include <linux/fuse.h>

#include <algorithm>
#include <climits>
#include <cstring>

#include "base/metrics.h"
#include "fuse/appends.h"
#include "fuse/operations.h"
#include "fuse/request_reader.h"

namespace arenafs::fuse {
namespace {

// The reply has a 32-bit length.
constexpr uint64_t kMaxCopyLength = kGiB;

Buffer concatenate_buffers(const BufferList& buffers) {
  Buffer joined = Buffer::allocate(get_total_size(buffers));
  std::byte* destination = joined.data();
  for (const Buffer& buffer : buffers) {
    destination = std::copy_n(buffer.data(), buffer.size(), destination);
  }
  return joined;
}

Task<Result<BufferList>> read_pages(Request request, const OpenHandle& handle,
                                    uint64_t offset, uint64_t length) {
  FileSystem& file_system = request.get_file_system();
  const InodeId inode_id = handle.inode_id;
  BufferedIo& buffered_io = file_system.buffered_io;
  file_system.pages.add_inode(inode_id,
                              file_system.get_initial_data_version(inode_id));
  buffered_io.record_page_read(inode_id, offset, length,
                               request.get_context().pid);
  for (int attempt_index = 0;; ++attempt_index) {
    const TimePoint start_time = file_system.runtime.get_time();
    CO_ASSIGN_OR_RETURN(BufferList buffers, co_await file_system.client.read(
                                                handle.file, offset, length));
    const uint64_t size = get_total_size(buffers);
    if (size == length ||
        buffered_io.accept_short_read(inode_id, offset + size, start_time)) {
      co_return std::move(buffers);
    }
    CO_RETURN_IF_ERROR(
        co_await buffered_io.lower_size(inode_id, attempt_index));
  }
}

Task<Result<void>> read_data(Request request, fuse_ino_t /*inode*/,
                             size_t length, off_t offset, fuse_file_info info) {
  const OpenHandle& handle = get_handle(info);
  // Only a direct read names a lock owner. Any other fills pages.
  Task<Result<BufferList>> reading =
      info.lock_owner == 0
          ? read_pages(request, handle, offset, length)
          : request.get_client().read(handle.file, offset, length);
  CO_ASSIGN_OR_RETURN(BufferList buffers, co_await reading);
  process_metrics.file_read_bytes.add_amount(get_total_size(buffers));
  // libfuse adds one vector for the header.
  if (buffers.size() >= IOV_MAX)
    buffers.assign(1, concatenate_buffers(buffers));
  std::vector<iovec> vectors;
  vectors.reserve(buffers.size());
  for (const Buffer& buffer : buffers) {
    vectors.push_back({buffer.data(), buffer.size()});
  }
  co_await request.reply_with_data(get_total_size(buffers), fuse_reply_iov,
                                   vectors.data(), vectors.size());
  co_return {};
}

// For a direct write, the kernel leaves the privilege bits to the file system.
// libfuse does not pass on the flag that says so.
bool must_clear_privileges(const BorrowedRequest& raw_request) {
  fuse_write_in arguments{};
  std::memcpy(&arguments,
              raw_request.get_bytes().subspan(sizeof(fuse_in_header)).data(),
              sizeof(arguments));
  return (arguments.write_flags & FUSE_WRITE_KILL_SUIDGID) != 0;
}

Task<Result<void>> write_data(Request request, Buffer data,
                              uint64_t kernel_offset, fuse_file_info info,
                              bool clears_privileges) {
  const size_t length = data.size();
  FileSystem& file_system = request.get_file_system();
  const OpenHandle& handle = get_handle(info);
  const fuse_ino_t node = to_integer(handle.inode_id);
  KernelInodes& inodes = file_system.kernel_inodes;
  WriteOptions options;
  if (info.writepage) {
    CO_RETURN_IF_ERROR(Client::check_page_writeback(handle.file));
  } else {
    // A buffered write holds a page lock, for which a refresh can wait.
    if (!handle.is_buffered && inodes.is_refreshing(node)) {
      co_await inodes.wait_until_idle(node);
    }
    options =
        co_await make_append_options(request, info, kernel_offset, length);
  }
  BufferedIo& buffered_io = file_system.buffered_io;
  const bool is_direct = !info.writepage && !handle.is_buffered;
  if (is_direct && file_system.can_have_dirty_pages(handle.inode_id)) {
    co_await buffered_io.prepare_direct_write(handle.inode_id, kernel_offset,
                                              length);
  }
  options.clear_privileges =
      clears_privileges || (handle.is_buffered && !info.writepage &&
                            request.must_clear_privileges());
  if (info.writepage) file_system.writeback.begin_write(handle.inode_id);
  const auto written = co_await file_system.client.write(
      handle.file, kernel_offset, std::move(data), std::move(options));
  if (info.writepage) file_system.writeback.end_write(handle.inode_id);
  if (written.has_error()) co_return written.get_error();
  if (!info.writepage) inodes.extend_size(node, kernel_offset + length);
  if (is_direct) {
    co_await buffered_io.complete_direct_write(
        handle.inode_id, kernel_offset, length, request.get_context().pid);
  } else if (!info.writepage) {
    buffered_io.record_buffered_write(handle.inode_id, kernel_offset + length,
                                      request.get_context().pid);
    co_await buffered_io.invalidate_replaced_pages(
        handle.inode_id, kernel_offset, length, request.get_context().pid);
  }

  // O_SYNC includes O_DSYNC. munmap(2) after close(2) waits for its page
  // writes, but not for the RELEASE that would commit them.
  if ((info.flags & O_DSYNC) != 0 || (info.writepage && handle.is_flushed)) {
    CO_RETURN_IF_ERROR(co_await file_system.client.flush_file(
        handle.file, /*is_closing=*/false));
  }
  process_metrics.file_written_bytes.add_amount(length);
  co_await request.reply(fuse_reply_write, length);
  co_return {};
}

void dispatch_write(fuse_req_t raw_request, fuse_ino_t /*inode*/,
                    const char* data, size_t length, off_t offset,
                    fuse_file_info* info) {
  const Request request(raw_request);
  const BorrowedRequest borrowed;
  const size_t data_offset = data - to_string_view(borrowed.get_bytes()).data();
  request.start_handler(
      write_data(request, borrowed.get_buffer().get_slice(data_offset, length),
                 offset, *info, must_clear_privileges(borrowed)));
}

// Blocks are never overwritten in place, so no mode reserves space.
Task<Result<void>> allocate_range(Request request, fuse_ino_t node, int mode,
                                  off_t offset, off_t length,
                                  fuse_file_info info) {
  constexpr int kZeroingModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if ((mode & ~(kZeroingModes | FALLOC_FL_KEEP_SIZE)) != 0) {
    co_return make_error(ErrorCode::kNotSupported,
                         "unsupported fallocate mode={}", mode);
  }
  Client& client = request.get_client();
  FileHandle* file = get_handle(info).file;
  const bool clears_privileges = request.must_clear_privileges();
  if ((mode & FALLOC_FL_KEEP_SIZE) == 0) {
    CO_RETURN_IF_ERROR(
        co_await client.extend_file(file, offset + length, clears_privileges));
    request.get_file_system().kernel_inodes.extend_size(node, offset + length);
    request.get_file_system().buffered_io.record_buffered_write(
        get_handle(info).inode_id, offset + length, request.get_context().pid);
  }
  if ((mode & kZeroingModes) != 0) {
    CO_RETURN_IF_ERROR(
        co_await client.punch_hole(file, offset, length, clears_privileges));
  }
  co_await request.reply(fuse_reply_err, 0);
  co_return {};
}

// The kernel ends each copy at its size of the source, and never asks for it.
// If this copy reaches that size, the next one needs the current size.
Task<Result<void>> update_source_size(Request request, fuse_ino_t node,
                                      uint64_t source_end) {
  FileSystem& file_system = request.get_file_system();
  // The kernel accepts no size for the target of a copy.
  if (!file_system.kernel_inodes.can_be_size(node, source_end) ||
      file_system.copy_targets.contains(node)) {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(
      const proto::Attributes attributes,
      co_await file_system.client.get_attributes(get_inode_id(node)));
  co_return co_await request.update_kernel_inode(
      node, attributes, KernelInodes::Usage::kDescriptor);
}

Task<Result<void>> copy_range(Request request, fuse_ino_t source_node,
                              off_t source_offset, fuse_file_info source,
                              fuse_ino_t target_node, off_t target_offset,
                              fuse_file_info target, uint64_t length,
                              int /*flags*/) {
  FileSystem& file_system = request.get_file_system();
  length = std::min(length, kMaxCopyLength);
  const auto position = file_system.copy_targets.insert(target_node);
  const absl::Cleanup eraser = [&] {
    file_system.copy_targets.erase(position);
  };
  CO_RETURN_IF_ERROR(co_await update_source_size(request, source_node,
                                                 source_offset + length));
  CO_ASSIGN_OR_RETURN(
      const uint64_t copied_length,
      co_await file_system.client.copy_range(
          get_handle(source).file, source_offset, get_handle(target).file,
          target_offset, length, request.must_clear_privileges()));
  if (copied_length > 0) {
    file_system.kernel_inodes.extend_size(target_node,
                                          target_offset + copied_length);
  }
  co_await file_system.buffered_io.complete_direct_write(
      get_handle(target).inode_id, target_offset, copied_length,
      request.get_context().pid);
  co_await request.reply(fuse_reply_write, copied_length);
  co_return {};
}

// The kernel forwards only SEEK_DATA and SEEK_HOLE.
Task<Result<void>> seek_file(Request request, fuse_ino_t /*inode*/,
                             off_t offset, int whence, fuse_file_info info) {
  CO_ASSIGN_OR_RETURN(const uint64_t found_offset,
                      co_await request.get_client().seek_file(
                          get_handle(info).file, offset, whence == SEEK_HOLE));
  co_await request.reply(fuse_reply_lseek, found_offset);
  co_return {};
}

}  // namespace

void add_data_operations(fuse_lowlevel_ops& operations) {
  operations.read = dispatch<read_data>;
  operations.write = dispatch_write;
  operations.fallocate = dispatch<allocate_range>;
  operations.copy_file_range = dispatch<copy_range>;
  operations.lseek = dispatch<seek_file>;
}

}  // namespace arenafs::fuse
