#include "fuse/buffered_io.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>

#include "base/counter.h"

namespace arenafs::fuse {
namespace {

constexpr Duration kMinPollInterval = 100us;
constexpr Duration kMaxPollInterval = 10ms;
constexpr Duration kReadPollInterval = 1ms;
constexpr Duration kRefreshTimeout = 30s;
// A write that fails late never sets the size.
constexpr Duration kWriteReplyTimeout = 1s;
// A caller can be waiting for a page that a buffered write has locked.
constexpr Duration kCallerProgressTimeout = 1s;

}  // namespace

void BufferedIo::SizeRange::add_size(uint64_t size) {
  min_size = std::min(min_size, size);
  max_size = std::max(max_size, size);
}

void BufferedIo::SizeRange::raise_size(uint64_t size) {
  min_size = std::max(min_size, size);
  max_size = std::max(max_size, size);
}

void BufferedIo::OpenFile::update_size(SizeUpdate update, uint64_t size) {
  (kernel_size.*update)(size);
  for (SizeRange& range : probe_sizes) (range.*update)(size);
}

void BufferedIo::OpenFile::record_write(uint64_t end_offset, pid_t thread_id) {
  ++write_count;
  writer_id = thread_id;
  if (end_offset > kernel_size.min_size) extender_id = thread_id;
  latest_size = std::max(latest_size, end_offset);
  update_size(&SizeRange::raise_size, end_offset);
}

void BufferedIo::OpenFile::record_reply(uint64_t size, pid_t thread_id) {
  callers.add_thread(thread_id);
  truncation_offset = std::min(truncation_offset, size);
  ++truncation_count;
}

BufferedIo::ContentVersion BufferedIo::OpenFile::get_version(
    const proto::Attributes& attributes) const {
  const proto::Timestamp& time = attributes.modification_time();
  return {attributes.data_version(), time.seconds(), time.nanoseconds(),
          write_count};
}

void BufferedIo::enable_buffering() {
  is_buffering_ = can_probe_;
  if (is_buffering_) {
    spdlog::info("reads use the page cache, which mmap needs before Linux 6.6");
  } else {
    spdlog::warn(
        "a shared mapping fails with ENODEV: before Linux 6.6, it needs "
        "CAP_DAC_READ_SEARCH");
  }
}

// A write-only handle cannot be mapped. The kernel splits a buffered write at a
// page boundary, so an append would not be atomic.
bool BufferedIo::is_buffered(int flags) const {
  return is_buffering_ && (flags & O_ACCMODE) != O_WRONLY &&
         (flags & (O_APPEND | O_DIRECT)) == 0;
}

// Each open drops the inode's pages.
void BufferedIo::add_inode(const proto::Attributes& attributes) {
  if (!can_probe_ || !S_ISREG(attributes.mode())) return;
  const InodeId inode_id{attributes.inode_id()};
  auto file = std::make_shared<OpenFile>(runtime_);
  if (const SizeRange* range = closed_file_sizes_.find(inode_id)) {
    file->kernel_size = *range;
  }
  file->page_version = file->get_version(attributes);
  open_files_[inode_id] = std::move(file);
}

void BufferedIo::remove_inode(InodeId inode_id) {
  const auto node = open_files_.extract(inode_id);
  if (node.empty()) return;
  closed_file_sizes_.insert(inode_id, node.mapped()->kernel_size,
                            /*heap_size=*/0);
}

Task<void> BufferedIo::prepare_attributes(const proto::Attributes& attributes,
                                          pid_t thread_id) {
  const std::shared_ptr<OpenFile> file = record_size(attributes);
  if (!file) co_return;
  const InodeId inode_id{attributes.inode_id()};
  if (file->locked_refresh_id && thread_id != 0 &&
      *file->locked_refresh_id == thread_id) {
    // A running probe can have read the size before the last write set it.
    file->update_size(
        &SizeRange::add_size,
        std::max(attributes.size(), std::exchange(file->direct_write_end, 0)));
  }
  if (!is_own_thread(thread_id) &&
      (thread_id == 0 || file->writer_id != thread_id)) {
    co_await wait_for_extension(inode_id, *file, attributes.size());
  }
  const bool is_discarded =
      co_await prepare_size(inode_id, *file, attributes.size(), thread_id);
  if (!is_discarded) co_return;
  // After a failure, the next reply sets the attributes.
  std::ignore = co_await refresh_attributes(inode_id, *file, attributes.size());
}

Task<Result<void>> BufferedIo::prepare_read(const proto::Attributes& attributes,
                                            pid_t thread_id) {
  if (!is_buffering_) {
    co_await prepare_attributes(attributes, thread_id);
    co_return {};
  }
  const std::shared_ptr<OpenFile> file = record_size(attributes);
  if (!file) co_return {};
  const InodeId inode_id{attributes.inode_id()};
  file->callers.add_thread(thread_id);
  co_await pages_.complete_drops(inode_id);
  // The kernel's own invalidation runs in one caller, and others overtake it.
  const ContentVersion version = file->get_version(attributes);
  if (version != file->page_version) {
    co_await pages_.invalidate_pages(inode_id);
    file->page_version = version;
  }
  co_await prepare_size(inode_id, *file, attributes.size(), thread_id);
  if (file->kernel_size.min_size != attributes.size() ||
      file->kernel_size.max_size != attributes.size()) {
    CO_RETURN_IF_ERROR(
        co_await refresh_attributes(inode_id, *file, attributes.size()));
  }
  co_return co_await preloader_.preload_read(inode_id, attributes.size(),
                                             thread_id);
}

void BufferedIo::record_truncation(const proto::Attributes& attributes,
                                   pid_t thread_id) {
  const std::shared_ptr<OpenFile> file = record_size(attributes);
  // The caller holds the inode's lock.
  if (file) file->direct_write_end = file->buffered_write_end = 0;
  if (file && pages_.can_have_pages(InodeId{attributes.inode_id()})) {
    file->record_reply(attributes.size(), thread_id);
    file->zero_fill_offset = attributes.size();
  }
}

Task<bool> BufferedIo::pass_inode_lock(InodeId inode_id) {
  if (!can_probe_ || pages_.is_stopped()) co_return false;
  const auto thread_id = std::make_shared<std::atomic<pid_t>>(0);
  start_locked_refresh(mount_, inode_id, thread_id);
  for (Duration interval = kMinPollInterval;
       *thread_id >= 0 && !pages_.is_stopped();
       interval = std::min(interval * 5 / 4, kMaxPollInterval)) {
    co_await runtime_.sleep_for(interval);
  }
  co_return *thread_id == kEndedRefreshId;
}

void BufferedIo::record_buffered_write(InodeId inode_id, uint64_t end_offset,
                                       pid_t thread_id) {
  const std::shared_ptr<OpenFile> file = find_file(inode_id);
  if (!file) return;
  file->record_write(end_offset, thread_id);
  if (is_buffering_) {
    file->buffered_write_deadline = runtime_.get_time() + kWriteReplyTimeout;
    // Buffered writes do not wait for a refresh, and would starve it.
    if (std::exchange(file->extender_id, std::nullopt)) {
      file->buffered_write_end = end_offset;
    }
  }
  // Zeros that precede the write are now a hole.
  file->zero_fill_offset = std::max(file->zero_fill_offset, end_offset);
}

bool BufferedIo::take_page_reads(InodeId inode_id, uint64_t offset,
                                 uint64_t length, pid_t thread_id) {
  const std::shared_ptr<OpenFile> file = find_file(inode_id);
  if (!file) return false;
  const PageReads reads = std::exchange(file->page_reads, PageReads());
  return (thread_id == 0 || reads.thread_id != thread_id) &&
         reads.offsets.max_size > offset &&
         reads.offsets.min_size < offset + length;
}

Task<void> BufferedIo::wait_for_readers(InodeId inode_id, uint64_t offset,
                                        uint64_t length) {
  const std::shared_ptr<OpenFile> file = find_file(inode_id);
  const uint64_t last_read_id = file->last_read_id;
  const auto is_earlier_read = [&](const auto& entry) {
    return entry.first <= last_read_id && entry.second.max_size >= offset &&
           entry.second.min_size < offset + length;
  };
  while (std::ranges::any_of(file->active_reads, is_earlier_read)) {
    co_await runtime_.sleep_for(kReadPollInterval);
  }
  const TimePoint deadline = runtime_.get_time() + kCallerProgressTimeout;
  const std::function<bool()> is_expired = [&] {
    return runtime_.get_time() >= deadline;
  };
  co_await file->callers.wait_for_progress(is_expired);
}

uint64_t BufferedIo::begin_page_read(InodeId inode_id, uint64_t offset,
                                     uint64_t length, pid_t thread_id) {
  const std::shared_ptr<OpenFile> file = find_file(inode_id);
  if (!file) return 0;
  file->callers.add_thread(thread_id);
  PageReads& reads = file->page_reads;
  reads.offsets.add_size(offset);
  reads.offsets.add_size(offset + length);
  reads.thread_id =
      reads.thread_id.value_or(thread_id) == thread_id ? thread_id : 0;
  file->active_reads[++file->last_read_id] = {offset, offset + length - 1};
  return file->last_read_id;
}

void BufferedIo::end_page_read(InodeId inode_id, uint64_t read_id,
                               uint64_t data_end) {
  const std::shared_ptr<OpenFile> file = find_file(inode_id);
  if (!file) return;
  file->active_reads.erase(read_id);
  if (data_end == 0) return;
  file->loaded_end = std::max(file->loaded_end, data_end);
  file->dropped_page_offset = kNoOffset;
}

// A dirty page would later overwrite the direct write.
Task<void> BufferedIo::prepare_direct_write(InodeId inode_id, uint64_t offset,
                                            uint64_t length) {
  if (is_buffering_) co_await pages_.invalidate_pages(inode_id, offset, length);
}

Task<void> BufferedIo::complete_direct_write(InodeId inode_id, uint64_t offset,
                                             uint64_t length, pid_t thread_id) {
  if (length == 0) co_return;
  const std::shared_ptr<OpenFile> file = find_file(inode_id);
  if (file) {
    file->record_write(offset + length, thread_id);
    if (!has_write_above(*file, offset + length))
      file->direct_write_end = offset + length;
    file->direct_write_deadline = runtime_.get_time() + kWriteReplyTimeout;
  }
  // A page can have been read again during the write. Only some kernels drop
  // it.
  co_await pages_.invalidate_pages(inode_id, offset, length);
  if (!file || !pages_.can_have_pages(inode_id)) co_return;
  co_await remove_zero_fill(inode_id, *file, offset + length);
  file->update_size(&SizeRange::raise_size, offset + length);
  file->direct_write_deadline = runtime_.get_time() + kWriteReplyTimeout;
}

bool BufferedIo::accept_short_read(InodeId inode_id, uint64_t end_offset,
                                   TimePoint start_time) {
  const std::shared_ptr<OpenFile> file = find_file(inode_id);
  if (!file) return true;
  // A probe cannot see the reply to a write that is still in flight.
  if (file->kernel_size.max_size > end_offset ||
      file->size_lowering_time >= start_time ||
      has_write_above(*file, end_offset)) {
    return false;
  }
  file->zero_fill_offset = std::min(file->zero_fill_offset, end_offset);
  return true;
}

Task<Result<void>> BufferedIo::lower_size(InodeId inode_id, uint64_t end_offset,
                                          int attempt_index) {
  // Usually the file has only grown during the read.
  if (attempt_index == 0) co_return {};
  // The kernel sets the size, and then waits for the pages that the caller's
  // READ has locked. So the GETATTR cannot be awaited.
  const Duration refresh_time = kMinPollInterval * (1 << attempt_index);
  const std::shared_ptr<OpenFile> file = find_file(inode_id);
  if (has_write_above(*file, end_offset)) {
    // Each append would raise the size again after an unlocked refresh.
    if (!file->locked_refresh_id || *file->locked_refresh_id < 0) {
      COUNT_EVENT("fuse.size_refreshed_under_lock");
      file->locked_refresh_id = std::make_shared<std::atomic<pid_t>>(0);
      start_locked_refresh(mount_, inode_id, file->locked_refresh_id);
    }
    co_await runtime_.sleep_for(refresh_time);
    co_return {};
  }
  CO_RETURN_IF_ERROR(co_await probe_size(inode_id, *file, refresh_time));
  co_return {};
}

void BufferedIo::force_short_read(InodeId inode_id, uint64_t end_offset) {
  const std::shared_ptr<OpenFile> file = find_file(inode_id);
  file->zero_fill_offset = std::min(file->zero_fill_offset, end_offset);
  runtime_.spawn(run_refresh(inode_id, file));
}

Task<void> BufferedIo::run_refresh(InodeId inode_id,
                                   std::shared_ptr<OpenFile> file) {
  // After a failure, the next reply sets the attributes.
  std::ignore = co_await refresh_attributes(inode_id, *file, kNoOffset);
}

std::shared_ptr<BufferedIo::OpenFile> BufferedIo::find_file(
    InodeId inode_id) const {
  const auto entry = open_files_.find(inode_id);
  return entry == open_files_.end() ? nullptr : entry->second;
}

std::shared_ptr<BufferedIo::OpenFile> BufferedIo::record_size(
    const proto::Attributes& attributes) {
  page_writer_.get_known_sizes().observe_attributes(attributes);
  if (!can_probe_ || !S_ISREG(attributes.mode())) return nullptr;
  const InodeId inode_id{attributes.inode_id()};
  std::shared_ptr<OpenFile> file = find_file(inode_id);
  if (file) {
    file->latest_size = attributes.size();
    file->update_size(&SizeRange::add_size, attributes.size());
    return file;
  }
  const SizeRange* previous_range = closed_file_sizes_.find(inode_id);
  SizeRange range = previous_range == nullptr ? SizeRange() : *previous_range;
  range.add_size(attributes.size());
  closed_file_sizes_.insert(inode_id, range, /*heap_size=*/0);
  return nullptr;
}

Task<bool> BufferedIo::prepare_size(InodeId inode_id, OpenFile& file,
                                    uint64_t size, pid_t thread_id) {
  bool is_discarded = false;
  if (pages_.can_have_pages(inode_id)) {
    is_discarded = co_await remove_zero_fill(inode_id, file, /*min_size=*/0);
    const bool is_dropped = co_await drop_cut_page(inode_id, file, size);
    // Another reply can have replaced `latest_size` with a lower size.
    is_discarded |= is_dropped || size > std::min({file.zero_fill_offset,
                                                   file.invalidation_offset,
                                                   file.truncation_offset});
  }
  file.update_size(&SizeRange::add_size, size);
  if (file.writer_id == thread_id) file.writer_id.reset();
  // The kernel can discard this reply, and still return its size to the caller.
  if (file.extender_id && !is_own_thread(thread_id)) {
    if (file.extender_id != thread_id || thread_id == 0) {
      inodes_.require_size_refresh(to_integer(inode_id));
    }
    file.extender_id.reset();
  }
  const bool can_change_size =
      file.writer_id || file.kernel_size.min_size != file.kernel_size.max_size;
  // The next buffered write cannot wait for a caller that applies the size of
  // this one, so only the writer may apply it.
  const bool is_write_pending =
      file.writer_id && runtime_.get_time() < file.buffered_write_deadline &&
      file.kernel_size.min_size == file.kernel_size.max_size &&
      !is_own_thread(thread_id);
  // The time of this mount's own writeback would make the kernel drop pages
  // that a read has pinned. The caller still receives the attributes, and other
  // changes reach the kernel through a refresh or a probe.
  const bool keeps_pages =
      is_buffering_ && page_writer_.has_written_pages(inode_id) &&
      file.probe_sizes.empty() && !inodes_.is_refreshing(to_integer(inode_id));
  if (is_discarded || is_write_pending || keeps_pages) {
    pages_.invalidate_attributes(inode_id);
  } else if (can_change_size &&
             (is_buffering_ || pages_.can_have_pages(inode_id))) {
    file.record_reply(size, thread_id);
  }
  co_return is_discarded;
}

Task<void> BufferedIo::wait_for_extension(InodeId inode_id, OpenFile& file,
                                          uint64_t size) {
  const uint64_t end_offset = file.buffered_write_end;
  if (end_offset == 0 || size < end_offset) co_return;
  // The kernel raises its size after the last request of a call.
  const TimePoint deadline = runtime_.get_time() + kWriteReplyTimeout;
  while (file.buffered_write_end >= end_offset) {
    // The kernel accepts a refresh once the write has returned, also an error.
    const bool should_refresh = runtime_.get_time() >= deadline;
    if (should_refresh) co_await runtime_.sleep_for(kMaxPollInterval);
    Task<Result<ProbedSize>> probing =
        should_refresh ? probe_size(inode_id, file, std::nullopt)
                       : read_kernel_size(inode_id, file, should_refresh);
    const Result<ProbedSize> probed = co_await probing;
    if (probed.has_error() || probed.get_value().size >= end_offset ||
        probed.get_value().is_current) {
      if (file.buffered_write_end == end_offset) file.buffered_write_end = 0;
      break;
    }
  }
}

Task<bool> BufferedIo::remove_zero_fill(InodeId inode_id, OpenFile& file,
                                        uint64_t min_size) {
  const auto get_size = [&] { return std::max(min_size, file.latest_size); };
  const std::function<bool()> is_below_truncation = [&] {
    return get_size() <= file.truncation_offset || pages_.is_stopped();
  };
  const std::function<bool()> is_below_invalidation = [&] {
    return get_size() <= file.invalidation_offset || pages_.is_stopped();
  };
  for (bool has_waited = false;; has_waited = true) {
    if (!is_below_truncation()) {
      const uint64_t truncation_count = file.truncation_count;
      pages_.invalidate_attributes(inode_id);
      // First for the truncations, then for the readers of their pages.
      co_await file.callers.wait_for_progress(is_below_truncation);
      co_await file.callers.wait_for_progress(is_below_truncation);
      if (truncation_count == file.truncation_count && !is_below_truncation()) {
        file.truncation_offset = kNoOffset;
      }
    } else if (get_size() > file.zero_fill_offset || !is_below_invalidation()) {
      const Semaphore::Permit permit = co_await file.zero_fill_mutex.acquire();
      if (get_size() <= file.zero_fill_offset) continue;
      COUNT_EVENT("fuse.zero_fill_invalidated");
      file.invalidation_offset =
          std::exchange(file.zero_fill_offset, kNoOffset);
      co_await pages_.invalidate_pages(inode_id, file.invalidation_offset);
      co_await file.callers.wait_for_progress(is_below_invalidation);
      file.invalidation_offset = kNoOffset;
    } else {
      co_return has_waited;
    }
  }
}

Task<bool> BufferedIo::drop_cut_page(InodeId inode_id, OpenFile& file,
                                     uint64_t size) {
  const uint64_t page_offset = round_down(size, getpagesize());
  const auto is_locked_by = [&](const auto& entry) {
    return entry.second.min_size <= size && size <= entry.second.max_size;
  };
  if (size == page_offset || page_offset == file.dropped_page_offset ||
      size >= std::min(file.loaded_end, file.kernel_size.max_size) ||
      std::ranges::any_of(file.active_reads, is_locked_by)) {
    co_return false;
  }
  COUNT_EVENT("fuse.cut_page_dropped");
  co_await pages_.invalidate_pages(inode_id, size, /*length=*/1);
  file.dropped_page_offset = page_offset;
  co_return true;
}

bool BufferedIo::has_write_above(const OpenFile& file, uint64_t size) const {
  return file.direct_write_end > size &&
         runtime_.get_time() < file.direct_write_deadline;
}

Task<Result<void>> BufferedIo::refresh_attributes(InodeId inode_id,
                                                  OpenFile& file,
                                                  uint64_t size) {
  const TimePoint deadline = runtime_.get_time() + kRefreshTimeout;
  while (runtime_.get_time() < deadline) {
    CO_ASSIGN_OR_RETURN(const ProbedSize probed,
                        co_await probe_size(inode_id, file, std::nullopt));
    if (probed.is_current ||
        (size <= probed.size && probed.size <= file.latest_size)) {
      co_return {};
    }
  }
  co_return make_error(ErrorCode::kTimeout,
                       "the kernel discards every size of inode_id={}",
                       inode_id);
}

Task<Result<ProbedSize>> BufferedIo::read_kernel_size(InodeId inode_id,
                                                      OpenFile& file,
                                                      bool should_refresh) {
  std::future<Result<ProbedSize>> probe = start_size_probe(
      mount_, inode_id, file.callers.list_threads(), should_refresh);
  for (Duration interval = kMinPollInterval;
       !pages_.is_stopped() && probe.wait_for(0s) != std::future_status::ready;
       interval = std::min(interval * 5 / 4, kMaxPollInterval)) {
    co_await runtime_.sleep_for(interval);
  }
  if (pages_.is_stopped()) {
    co_return make_error(ErrorCode::kUnavailable, "the mount is stopping");
  }
  co_return probe.get();
}

// Once the kernel has processed the probe's GETATTR or the invalidation, it
// discards every older reply.
Task<Result<ProbedSize>> BufferedIo::probe_size(
    InodeId inode_id, OpenFile& file, std::optional<Duration> refresh_time) {
  COUNT_EVENT("fuse.size_probed");
  const auto position = file.probe_sizes.emplace(file.probe_sizes.end());
  if (refresh_time) {
    pages_.invalidate_attributes(inode_id);
    start_size_probe(mount_, inode_id, file.callers.list_threads(),
                     /*should_refresh=*/true);
    co_await runtime_.sleep_for(*refresh_time);
  }
  Result<ProbedSize> result =
      co_await read_kernel_size(inode_id, file, !refresh_time);
  SizeRange new_sizes = *position;
  file.probe_sizes.erase(position);
  CO_ASSIGN_OR_RETURN(const ProbedSize probed, std::move(result));
  new_sizes.add_size(probed.size);
  if (new_sizes.max_size < file.kernel_size.max_size) {
    file.size_lowering_time = runtime_.get_time();
  }
  file.kernel_size = new_sizes;
  file.loaded_end = std::min(file.loaded_end, new_sizes.max_size);
  // A reply with a lower size was discarded.
  file.truncation_offset = std::max(file.truncation_offset, new_sizes.min_size);
  co_return probed;
}

}  // namespace arenafs::fuse
