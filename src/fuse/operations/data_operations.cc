// Requests for the contents of regular files.
#include <absl/cleanup/cleanup.h>
#include <linux/fuse.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <cstring>

#include "base/metrics.h"
#include "fuse/appends.h"
#include "fuse/operations/operations.h"
#include "fuse/page_reads.h"
#include "fuse/set_group_id.h"
#include "fuse/transport/request_reader.h"
#include "monitoring/caller_meter.h"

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

Buffer shrink_buffer(Buffer data) {
  if (data.size() >= data.get_storage_size() / 2) return data;
  return Buffer::copy_from(data.get_span());
}

Task<Result<BufferList>> read_directly(Request request,
                                       const OpenHandle& handle,
                                       uint64_t offset, uint64_t length) {
  FileSystem& file_system = request.get_file_system();
  // Such a kernel writes no dirty page back before a direct read.
  if (file_system.buffers_io) {
    CO_RETURN_IF_ERROR(co_await file_system.page_writer.write_back_pages(
        handle.inode_id, request.get_context().pid, /*is_inode_locked=*/false,
        offset, length));
  }
  CO_RETURN_IF_ERROR(co_await file_system.page_writer.wait_for_deferred_pages(
      handle.inode_id));
  const std::function<bool()> is_killed = [request] {
    return is_caller_killed(request);
  };
  CO_ASSIGN_OR_RETURN(
      BufferList data,
      co_await file_system.client.read(handle.file, offset, length, is_killed));
  CO_RETURN_IF_ERROR(
      file_system.page_writer.check_lost_stores(handle.inode_id, handle.file));
  const MappedReads::Read read{.thread_id = request.get_context().pid,
                               .inode_id = handle.inode_id,
                               .offset = offset,
                               .does_mmap_drop_pages = !file_system.buffers_io};
  CO_RETURN_IF_ERROR(co_await file_system.page_writer.prepare_direct_read(
      file_system.inspector, read, data));
  co_return std::move(data);
}

Task<Result<void>> read_data(Request request, fuse_ino_t /*inode*/,
                             size_t length, off_t offset, fuse_file_info info) {
  const OpenHandle& handle = get_handle(info);
  // Only a direct read names a lock owner. Any other fills pages.
  Task<Result<BufferList>> reading =
      info.lock_owner == 0
          ? read_pages(request, handle, offset, length, info.flags)
          : read_directly(request, handle, offset, length);
  CO_ASSIGN_OR_RETURN(BufferList buffers, co_await reading);
  process_metrics.file_read_bytes.add_amount(get_total_size(buffers));
  caller_meter.add_counts(request.get_context().pid, request.get_context().uid,
                          {.read_bytes = get_total_size(buffers)});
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

Task<Result<void>> write_pages(Request request, Buffer data, uint64_t offset,
                               fuse_file_info info) {
  const size_t length = data.size();
  const OpenHandle& handle = get_handle(info);
  data = shrink_buffer(std::move(data));
  CO_RETURN_IF_ERROR(co_await request.get_file_system().page_writer.write_pages(
      handle.inode_id, handle.file, offset, std::move(data)));
  process_metrics.file_written_bytes.add_amount(length);
  co_await request.reply(fuse_reply_write, length);
  co_return {};
}

// The result must be kept until the reply.
Task<Result<PageScope>> apply_write(Request request, Buffer data,
                                    uint64_t kernel_offset, fuse_file_info info,
                                    bool clears_privileges) {
  const size_t length = data.size();
  FileSystem& file_system = request.get_file_system();
  const OpenHandle& handle = get_handle(info);
  const InodeId inode_id = handle.inode_id;
  const fuse_ino_t node = to_integer(inode_id);
  KernelInodes& inodes = file_system.kernel_inodes;
  PageWriter& page_writer = file_system.page_writer;
  PageScope change;
  if (handle.is_buffered) {
    // A write that waits must not keep a much larger buffer.
    data = shrink_buffer(std::move(data));
    page_writer.begin_buffered_write(inode_id, kernel_offset, length);
    change = co_await file_system.pages.begin_buffered_write(
        inode_id, kernel_offset, data.get_span());
  }
  if ((info.flags & O_DSYNC) == 0) {
    co_await file_system.sync_barrier.prepare_write();
  }
  // A buffered write holds a page lock, for which a refresh can wait.
  if (!handle.is_buffered && inodes.is_refreshing(node)) {
    co_await inodes.wait_until_idle(node);
  }
  CO_RETURN_IF_ERROR(
      co_await clear_foreign_set_group_id(request, node, handle.file));
  WriteOptions options = co_await make_append_options(
      request, info, kernel_offset, data.get_span());
  CO_RETURN_IF_ERROR(co_await page_writer.wait_for_deferred_pages(inode_id));
  options.caller_id = request.get_caller_id();
  options.clear_privileges =
      clears_privileges ||
      (handle.is_buffered && request.must_clear_privileges());
  if (!handle.is_buffered) {
    change = co_await file_system.pages.begin_change(inode_id, kernel_offset,
                                                     length);
  }
  if (options.is_append) {
    CO_RETURN_IF_ERROR(co_await file_system.pages.prepare_append(
        inode_id, kernel_offset, length));
  }
  const auto written = co_await file_system.client.write(
      handle.file, kernel_offset, std::move(data), std::move(options));
  PageScope reply;
  if (!written.has_error()) {
    reply = file_system.pages.record_write(inode_id, kernel_offset + length,
                                           request.get_context().pid);
  }
  if (handle.is_buffered && !written.has_error())
    page_writer.end_buffered_write(inode_id, {});
  change.reset();
  if (written.has_error(ErrorCode::kInterrupted)) {
    co_return co_await prepare_write_retry(request, handle);
  }
  if (written.has_error()) co_return written.get_error();
  inodes.extend_size(node, kernel_offset + length);

  // O_SYNC includes O_DSYNC.
  if ((info.flags & O_DSYNC) != 0) {
    CO_RETURN_IF_ERROR(co_await file_system.client.flush_write(handle.file));
  } else {
    co_await file_system.sync_barrier.cover_write();
  }
  co_return std::move(reply);
}

Task<Result<void>> write_data(Request request, Buffer data,
                              uint64_t kernel_offset, fuse_file_info info,
                              bool clears_privileges) {
  const size_t length = data.size();
  const InodeId inode_id = get_handle(info).inode_id;
  TruncationFilter& truncations = request.get_file_system().truncations;
  if ((info.flags & O_DIRECT) != 0) truncations.add_inode(inode_id);
  const Result<PageScope> written = co_await apply_write(
      request, std::move(data), kernel_offset, info, clears_privileges);
  if (get_handle(info).is_buffered) {
    request.get_file_system().page_writer.end_buffered_write(
        inode_id, written.has_error() ? written.get_error() : Result<void>());
  }
  truncations.consume_check(inode_id, request.get_context().pid);
  if (written.has_error()) co_return written.get_error();
  process_metrics.file_written_bytes.add_amount(length);
  caller_meter.add_counts(request.get_context().pid, request.get_context().uid,
                          {.written_bytes = length});
  co_await request.reply(fuse_reply_write, length);
  co_return {};
}

void dispatch_write(fuse_req_t raw_request, fuse_ino_t /*inode*/,
                    const char* data, size_t length, off_t offset,
                    fuse_file_info* info) {
  const Request request(raw_request);
  const BorrowedRequest borrowed;
  const size_t data_offset = data - to_string_view(borrowed.get_bytes()).data();
  const Buffer buffer = borrowed.get_buffer().get_slice(data_offset, length);
  request.start_handler(info->writepage
                            ? write_pages(request, buffer, offset, *info)
                            : write_data(request, buffer, offset, *info,
                                         must_clear_privileges(borrowed)));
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
  FileSystem& file_system = request.get_file_system();
  Client& client = file_system.client;
  FileHandle* file = get_handle(info).file;
  const InodeId inode_id = get_handle(info).inode_id;
  const pid_t thread_id = request.get_context().pid;
  file_system.truncations.consume_check(inode_id, thread_id);
  CO_RETURN_IF_ERROR(
      co_await file_system.page_writer.wait_for_deferred_pages(inode_id));
  if ((mode & FALLOC_FL_PUNCH_HOLE) == 0) {
    CO_RETURN_IF_ERROR(co_await client.check_space(file, offset, length));
  }
  CO_RETURN_IF_ERROR(co_await clear_foreign_set_group_id(request, node, file));
  const bool clears_privileges = request.must_clear_privileges();
  CO_ASSIGN_OR_RETURN(
      const PageScope resize,
      co_await file_system.pages.begin_attribute_change(inode_id));
  const PageScope change = co_await file_system.pages.begin_change(
      inode_id, offset, (mode & kZeroingModes) != 0 ? length : 0);
  if ((mode & FALLOC_FL_KEEP_SIZE) == 0) {
    const PageScope extension = file_system.pages.begin_resize(inode_id);
    const Result<void> extended =
        co_await client.extend_file(file, offset + length, clears_privileges);
    if (extended.has_error()) {
      // It never shrinks the file.
      file_system.pages.record_hidden_resize(inode_id, kMaxFileSize);
      co_return extended;
    }
    co_await file_system.pages.finish_resize(inode_id);
    file_system.kernel_inodes.extend_size(node, offset + length);
  }
  if ((mode & kZeroingModes) != 0) {
    const Result<void> punched =
        co_await client.punch_hole(file, offset, length, clears_privileges);
    if (punched.has_error()) co_return punched;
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

// After a copy, the kernel drops the target's first and last page whole, with
// the stores to their other bytes. After EOPNOTSUPP, it copies by itself.
Task<Result<void>> check_copy_target(FileSystem& file_system, InodeId inode_id,
                                     uint64_t offset, uint64_t length) {
  if (!file_system.page_writer.has_mappable_handle(inode_id)) co_return {};
  const uint64_t page_size = getpagesize();
  bool has_other_bytes = offset % page_size != 0;
  if (!has_other_bytes && length % page_size != 0) {
    CO_ASSIGN_OR_RETURN(const proto::Attributes attributes,
                        co_await file_system.client.get_attributes(inode_id));
    has_other_bytes = offset + length < attributes.size();
  }
  if (!has_other_bytes) co_return {};
  co_return make_error(ErrorCode::kNotSupported,
                       "offset={} length={} covers a part of a mapped page",
                       offset, length);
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
  const InodeId target_id = get_handle(target).inode_id;
  PageWriter& page_writer = file_system.page_writer;
  file_system.truncations.consume_check(target_id, request.get_context().pid);
  CO_RETURN_IF_ERROR(co_await page_writer.wait_for_deferred_pages(
      get_handle(source).inode_id));
  // Before EOPNOTSUPP, after which the kernel can copy without a READ.
  CO_RETURN_IF_ERROR(Client::check_readable(get_handle(source).file));
  CO_RETURN_IF_ERROR(page_writer.check_lost_stores(get_handle(source).inode_id,
                                                   get_handle(source).file));
  CO_RETURN_IF_ERROR(co_await page_writer.wait_for_deferred_pages(target_id));
  CO_RETURN_IF_ERROR(co_await clear_foreign_set_group_id(
      request, target_node, get_handle(target).file));
  CO_ASSIGN_OR_RETURN(
      const PageScope resize,
      co_await file_system.pages.begin_attribute_change(target_id));
  CO_RETURN_IF_ERROR(co_await check_copy_target(file_system, target_id,
                                                target_offset, length));
  const PageScope change =
      co_await file_system.pages.begin_change(target_id, target_offset, length);
  Result<uint64_t> copied = co_await file_system.client.copy_range(
      get_handle(source).file, source_offset, get_handle(target).file,
      target_offset, length, request.must_clear_privileges());
  CO_ASSIGN_OR_RETURN(const uint64_t copied_length, std::move(copied));
  PageScope reply;
  if (copied_length > 0) {
    reply = file_system.pages.record_write(
        target_id, target_offset + copied_length, request.get_context().pid);
    file_system.kernel_inodes.extend_size(target_node,
                                          target_offset + copied_length);
  }
  co_await request.reply(fuse_reply_write, copied_length);
  co_return {};
}

// The kernel forwards only SEEK_DATA and SEEK_HOLE.
Task<Result<void>> seek_file(Request request, fuse_ino_t /*inode*/,
                             off_t offset, int whence, fuse_file_info info) {
  CO_RETURN_IF_ERROR(
      co_await request.get_file_system().page_writer.write_back_pages(
          get_handle(info).inode_id, request.get_context().pid,
          /*is_inode_locked=*/true));
  CO_RETURN_IF_ERROR(request.get_file_system().page_writer.check_lost_stores(
      get_handle(info).inode_id, get_handle(info).file));
  CO_ASSIGN_OR_RETURN(const uint64_t found_offset,
                      co_await request.get_client().seek_file(
                          get_handle(info).file, offset, whence == SEEK_HOLE));
  CO_RETURN_IF_ERROR(co_await request.get_file_system().pages.revalidate_size(
      get_handle(info).inode_id, request.get_context().pid));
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
