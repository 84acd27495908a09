#include "fuse/held_pages.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "base/checksum.h"
#include "base/counter.h"
#include "fuse/descriptor_probe.h"
#include "fuse/page_retrieval.h"

namespace arenafs::fuse {
namespace {

// The kernel cannot reclaim a held page, and each range has a descriptor.
constexpr uint64_t kMaxHeldSize = 4 * kMiB;
constexpr uint64_t kMaxRangeCount = 256;
constexpr uint64_t kMaxThreadCount = 64;
// A splice that starts a readahead can wait for the slot of this WRITE.
constexpr Duration kSpliceTimeout = 500ms;
// The close of a copy can wait for the inode's lock.
constexpr Duration kCloseTimeout = 3s;

struct Pipe {
  Descriptor read_end;
  Descriptor write_end;
};

// Returns nothing on failure.
std::optional<Pipe> create_pipe(uint64_t capacity) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) return std::nullopt;
  Pipe pipe{Descriptor(ends[0]), Descriptor(ends[1])};
  if (fcntl(ends[1], F_SETPIPE_SZ, static_cast<int>(capacity)) < 0)
    return std::nullopt;
  return pipe;
}

// Returns the current content of the pages in `pipe`, or nothing on failure.
Buffer peek_pipe(const Descriptor& pipe, uint64_t length) {
  const std::optional<Pipe> copy = create_pipe(length);
  const Buffer data = Buffer::allocate(length);
  const auto expected_length = static_cast<ssize_t>(length);
  const bool is_read =
      copy &&
      tee(pipe.get(), copy->write_end.get(), length, SPLICE_F_NONBLOCK) ==
          expected_length &&
      read(copy->read_end.get(), data.data(), length) == expected_length;
  return is_read ? data : Buffer();
}

// Uses a program's descriptor, because an open would request the attributes,
// whose reply can wait for the invalidation that has caused the WRITE.
// Requires clear_descriptor_table().
bool splice_pages(DescriptorIndex& descriptors, const MountLocation& mount,
                  InodeId inode_id, off_t offset, uint64_t length,
                  std::span<const pid_t> thread_ids, int pipe) {
  for (const pid_t thread_id : thread_ids) {
    const int descriptor =
        descriptors.find_descriptor(mount, inode_id, thread_id);
    if (descriptor < 0) continue;
    const int source = copy_descriptor(thread_id, descriptor);
    // The program can have reused the number.
    const struct statx status = read_cached_status(source);
    if (!mount.contains_inode(status) || InodeId{status.stx_ino} != inode_id)
      continue;
    // A direct read would wait for the WRITE.
    if ((syscall(SYS_fcntl, source, F_GETFL) & O_DIRECT) != 0) continue;
    const int64_t spliced_length =
        syscall(SYS_splice, source, &offset, copy_descriptor(getpid(), pipe),
                nullptr, length, SPLICE_F_NONBLOCK);
    if (spliced_length >= 0)
      return static_cast<uint64_t>(spliced_length) == length;
  }
  return false;
}

ByteSpan get_page(const Buffer& data, uint64_t position, uint64_t page_size) {
  return data.get_span().subspan(position,
                                 std::min(page_size, data.size() - position));
}

}  // namespace

// Older kernels write back a copy of a page, which can then be detached before
// its WRITE arrives.
HeldPages::HeldPages(SystemRuntime& runtime, Client& client,
                     WritebackBarrier& barrier, LossHandler handle_loss)
    : runtime_(runtime),
      client_(client),

      barrier_(barrier),
      handle_loss_(std::move(handle_loss)),
      page_size_(getpagesize()),
      is_enabled_(!barrier.has_page_copies()) {}

// The WRITE has the stores to the pages that are still attached.
bool HeldPages::record_writeback(InodeId inode_id, uint64_t offset,
                                 const Buffer& data) {
  update_pages(inode_id, offset, offset + round_up(data.size(), page_size_),
               [](PageState& state) {
                 if (state != PageState::kDetached)
                   state = PageState::kForgotten;
               });
  return update_checksums(inode_id, offset, {data});
}

bool HeldPages::update_checksums(InodeId inode_id, uint64_t offset,
                                 const BufferList& data) {
  const Buffer pages =
      Buffer::allocate(round_up(get_total_size(data), page_size_));
  std::byte* end = pages.data();
  for (const Buffer& buffer : data) {
    end = std::copy_n(buffer.data(), buffer.size(), end);
  }
  std::fill(end, pages.data() + pages.size(), std::byte{0});
  bool has_unchanged_page = false;
  for (uint64_t position = 0; position < pages.size(); position += page_size_) {
    const uint64_t checksum =
        compute_checksum(get_page(pages, position, page_size_));
    const uint64_t* previous = checksums_.find({inode_id, offset + position});
    has_unchanged_page |= previous != nullptr && *previous == checksum;
    checksums_.insert({inode_id, offset + position}, checksum, /*heap_size=*/0);
  }
  return has_unchanged_page;
}

Task<void> HeldPages::hold_pages(InodeId inode_id, uint64_t offset, Buffer data,
                                 std::vector<pid_t> thread_ids) {
  if (!is_enabled_ || thread_ids.empty() ||
      threads_.size() >= kMaxThreadCount ||
      ranges_.size() >= 2 * kMaxRangeCount ||
      storing_inode_ids_.contains(inode_id)) {
    co_return;
  }
  const auto range = std::make_shared<Range>();
  range->inode_id = inode_id;
  range->offset = offset;
  range->length = data.size();
  for (uint64_t position = 0; position < data.size(); position += page_size_) {
    range->pages.push_back(
        {compute_checksum(get_page(data, position, page_size_))});
  }
  ranges_.push_back(range);
  const auto filled = std::make_shared<Condition>(runtime_);
  runtime_.spawn(fill_pipe(range, std::move(thread_ids), filled));
  const bool has_ended =
      co_await filled->wait(runtime_.get_time() + kSpliceTimeout);
  if (!has_ended) COUNT_EVENT("fuse.page_splice_timed_out");
  // After the reply, the pipe could get other pages.
  if (!range->pipe) {
    ranges_.remove(range);
    co_return;
  }
  COUNT_EVENT("fuse.pages_held");
  if (!std::exchange(is_releasing_, true))
    runtime_.spawn(release_excess_ranges());
}

void HeldPages::record_page_read(InodeId inode_id, uint64_t offset,
                                 uint64_t length, const BufferList& data) {
  update_checksums(inode_id, offset, data);
  update_pages(inode_id, offset, offset + length, [](PageState& state) {
    if (state != PageState::kForgotten) state = PageState::kDetached;
  });
}

void HeldPages::forget_pages(InodeId inode_id, uint64_t offset) {
  update_pages(inode_id, offset, UINT64_MAX,
               [](PageState& state) { state = PageState::kForgotten; });
}

void HeldPages::begin_store(InodeId inode_id) {
  storing_inode_ids_.insert(inode_id);
  forget_pages(inode_id);
}

void HeldPages::end_store(InodeId inode_id) {
  storing_inode_ids_.erase(storing_inode_ids_.find(inode_id));
}

Task<void> HeldPages::check_pages(InodeId inode_id) {
  std::vector<RangePointer> ranges;
  for (const RangePointer& range : ranges_) {
    if (range->inode_id == inode_id) ranges.push_back(range);
  }
  for (const RangePointer& range : ranges) co_await check_range(range);
}

Task<void> HeldPages::wait_for_copies(InodeId inode_id) {
  const auto [first, last] = threads_.equal_range(inode_id);
  const decltype(threads_) threads(first, last);
  const TimePoint deadline = runtime_.get_time() + kCloseTimeout;
  for (const auto& [id, progress] : threads) {
    co_await barrier_.wait_for_progress(
        progress, WritebackBarrier::Progress::kClosed, deadline);
  }
}

void HeldPages::update_pages(InodeId inode_id, uint64_t start_offset,
                             uint64_t end_offset,
                             absl::FunctionRef<void(PageState&)> update) {
  ranges_.remove_if([&](const RangePointer& range) {
    if (range->inode_id != inode_id || range->offset >= end_offset ||
        range->offset + range->length <= start_offset) {
      return false;
    }
    for (size_t index = 0; index < range->pages.size(); ++index) {
      const uint64_t page_end =
          range->offset + std::min(range->length, (index + 1) * page_size_);
      if (start_offset < page_end && page_end <= end_offset)
        update(range->pages[index].state);
    }
    return std::ranges::all_of(range->pages, [](const Page& page) {
      return page.state == PageState::kForgotten;
    });
  });
}

// The splice locks the pipe, so no other call may use it meanwhile.
Task<void> HeldPages::fill_pipe(RangePointer range,
                                std::vector<pid_t> thread_ids,
                                std::shared_ptr<Condition> filled) {
  using Progress = WritebackBarrier::Progress;
  std::optional<Pipe> pipe = create_pipe(range->length);
  const auto is_complete = std::make_shared<std::atomic<bool>>(false);
  const auto splice_and_close =
      [is_complete, thread_ids, descriptors = barrier_.get_descriptors(),
       mount = barrier_.get_mount(), inode_id = range->inode_id,
       offset = range->offset, length = range->length,
       write_end = pipe ? pipe->write_end.get() : -1](
          const WritebackBarrier::SharedProgress& progress) {
        *is_complete = write_end >= 0 && clear_descriptor_table() &&
                       splice_pages(*descriptors, mount, inode_id, offset,
                                    length, thread_ids, write_end);
        *progress = Progress::kSynced;
        // The close waits for the reply to the WRITE.
        clear_descriptor_table();
        *progress = Progress::kClosed;
      };
  const auto progress = barrier_.start_thread(splice_and_close);
  const auto position = threads_.emplace(range->inode_id, progress);
  co_await barrier_.wait_for_progress(progress, Progress::kSynced);
  if (pipe && *is_complete) range->pipe.emplace(std::move(pipe->read_end));
  pipe.reset();
  filled->notify_all();
  co_await barrier_.wait_for_progress(progress, Progress::kClosed);
  threads_.erase(position);
}

Task<void> HeldPages::check_range(RangePointer range) {
  if (!range->pipe) co_return;
  const Buffer data = peek_pipe(*range->pipe, range->length);
  for (size_t index = 0; index * page_size_ < data.size(); ++index) {
    Page& page = range->pages[index];
    const uint64_t position = index * page_size_;
    if (page.state == PageState::kForgotten ||
        page.checksum ==
            compute_checksum(get_page(data, position, page_size_))) {
      continue;
    }
    const bool is_lost = co_await is_page_lost(*range, index);
    if (!is_lost) continue;
    COUNT_EVENT("fuse.detached_page_changed");
    for (Page& other : range->pages) other.state = PageState::kForgotten;
    ranges_.remove(range);
    handle_loss_(range->inode_id, range->offset + position);
  }
}

// A change of an attached page is a store, whose WRITE precedes the page's
// invalidation, unless a truncation discards it.
Task<bool> HeldPages::is_page_lost(const Range& range, size_t index) {
  const PageState& state = range.pages[index].state;
  const uint64_t offset = range.offset + index * page_size_;
  if (state == PageState::kPossiblyAttached) {
    const Result<Buffer> cached = co_await retrieve_pages(
        runtime_, barrier_, range.inode_id, offset, /*length=*/1);
    const bool is_absent = !cached.has_error() && cached.get_value().empty();
    if (!is_absent && state != PageState::kDetached) co_return false;
  }
  const Result<proto::Attributes> attributes =
      co_await client_.get_attributes(range.inode_id);
  const uint64_t end_offset =
      std::min(offset + page_size_, range.offset + range.length);
  co_return state != PageState::kForgotten &&
      (attributes.has_error() || attributes.get_value().size() >= end_offset);
}

Task<void> HeldPages::release_excess_ranges() {
  const auto exceeds_limits = [this] {
    uint64_t size = 0;
    for (const RangePointer& range : ranges_) size += range->length;
    return size > kMaxHeldSize || ranges_.size() > kMaxRangeCount;
  };
  while (exceeds_limits()) {
    const RangePointer range = ranges_.front();
    co_await check_range(range);
    ranges_.remove(range);
  }
  is_releasing_ = false;
}

}  // namespace arenafs::fuse
