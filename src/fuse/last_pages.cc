#include "fuse/last_pages.h"

#include <unistd.h>

#include <atomic>
#include <fstream>

#include "base/counter.h"
#include "fuse/file_system.h"
#include "fuse/minimum_size.h"

namespace arenafs::fuse {
namespace {

// Each attempt can lose its lease to the next append.
constexpr int kMaxAttemptCount = 32;
constexpr uint64_t kMaxNotificationCount = 16;
constexpr Duration kMinPollInterval = 50us;
// For a daemon that cannot read the state of its threads.
constexpr Duration kNotificationTimeout = 100ms;
// A caller that drops the pages waits for the READ.
constexpr Duration kCallerTimeout = 100ms;
// The end of a session recalls every lease, and delays the whole mount.
constexpr Duration kRecallTimeout = 200ms;

Task<void> notify_after(Task<void> task, std::shared_ptr<Condition> ended) {
  co_await task;
  ended->notify_all();
}

// Whether the thread is in an uninterruptible wait, as for a page.
bool is_thread_blocked(pid_t thread_id) {
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/self/task/{}/stat", thread_id)),
               text);
  return text.find(") D ") != std::string::npos;
}

}  // namespace

LastPages::LastPages(FileSystem& file_system)
    : file_system_(file_system),
      client_(file_system.client),
      page_size_(getpagesize()),
      notification_permits_(file_system.runtime, kMaxNotificationCount) {
  client_.set_size_observer(*this);
}

void LastPages::remove_inode(InodeId inode_id) {
  const auto node = files_.extract(inode_id);
  if (!node.empty()) end_lease(*node.mapped());
}

void LastPages::record_size(InodeId inode_id, uint64_t size) {
  const std::shared_ptr<File> file = find_file(inode_id);
  if (file) file->min_kernel_size = std::min(file->min_kernel_size, size);
}

Task<bool> LastPages::prepare_reply(Read& read, uint64_t end_offset,
                                    bool is_short) {
  if (!file_system_.page_writer.has_mappable_handle(read.inode_id))
    co_return true;
  if (++read.attempt_count > kMaxAttemptCount) {
    COUNT_EVENT("fuse.size_lease_abandoned");
    co_return true;
  }
  if (!files_.contains(read.inode_id))
    files_[read.inode_id] = std::make_shared<File>();
  const std::shared_ptr<File> file = find_file(read.inode_id);
  const bool needs_lease = end_offset % page_size_ != 0;
  const bool was_leased = file->is_leased;
  if (needs_lease && !was_leased) co_await acquire_lease(read.inode_id, *file);
  const uint64_t initial_size = file->min_kernel_size;
  if (end_offset > initial_size) {
    const Result<bool> is_raised = co_await raise_size(read, *file);
    // The next revalidation updates the size.
    if (is_raised.has_error()) {
      COUNT_EVENT("fuse.size_raise_abandoned");
      co_return true;
    }
    if (!is_raised.get_value()) co_return false;
  }
  const bool has_grown =
      file->min_kernel_size > std::max(initial_size, end_offset);
  co_return !(is_short && has_grown) &&
      (!needs_lease || (was_leased && file->is_leased));
}

void LastPages::record_short_reply(InodeId inode_id, uint64_t end_offset) {
  const std::shared_ptr<File> file = find_file(inode_id);
  if (!file) return;
  // A READ of a lower page must not raise the size above this page's zeros.
  file->min_kernel_size = end_offset;
  if (end_offset % page_size_ != 0)
    file->last_page_offset = round_down(end_offset, page_size_);
}

Task<void> LastPages::recall_size(InodeId inode_id) {
  const std::shared_ptr<File> file = find_file(inode_id);
  if (!file) return drop_page(inode_id, std::nullopt);
  end_lease(*file);
  return drop_page(inode_id, std::exchange(file->last_page_offset, {}));
}

std::vector<InodeId> LastPages::list_inodes() const {
  std::vector<InodeId> inode_ids;
  inode_ids.reserve(files_.size());
  for (const auto& [inode_id, file] : files_) inode_ids.push_back(inode_id);
  return inode_ids;
}

std::shared_ptr<LastPages::File> LastPages::find_file(InodeId inode_id) const {
  const auto entry = files_.find(inode_id);
  return entry == files_.end() ? nullptr : entry->second;
}

void LastPages::end_lease(File& file) {
  ++file.recall_count;
  if (std::exchange(file.is_leased, false)) --lease_count_;
}

Task<void> LastPages::acquire_lease(InodeId inode_id, File& file) {
  const uint64_t recall_count = file.recall_count;
  const Result<bool> is_leased = co_await client_.lease_size(inode_id);
  // The recall can overtake the reply.
  if (is_leased.has_error() || !is_leased.get_value() ||
      file.recall_count != recall_count) {
    co_return;
  }
  if (!std::exchange(file.is_leased, true)) ++lease_count_;
}

// A refresh of the attributes would wait for the pages that `read` has locked.
Task<Result<bool>> LastPages::raise_size(Read& read, File& file) {
  CO_ASSIGN_OR_RETURN(proto::Attributes attributes,
                      co_await client_.get_attributes(read.inode_id));
  CO_ASSIGN_OR_RETURN(const uint64_t data_version,
                      co_await client_.get_remote_data_version(read.inode_id));
  if (data_version <= file_system_.pages.get_data_version(read.inode_id)) {
    file.min_kernel_size = attributes.size();
    co_return true;
  }
  // A reader takes a page, which can have had zeros, and then the size. A
  // thread that has applied a size then zeroes the page above it.
  BufferedIo& buffered_io = file_system_.buffered_io;
  const uint64_t count = buffered_io.get_truncation_count(read.inode_id);
  if (std::exchange(read.truncation_count, count) != count) {
    file_system_.pages.invalidate_attributes(read.inode_id);
    const bool has_waited =
        co_await buffered_io.wait_for_callers(read.inode_id, kCallerTimeout);
    if (!has_waited) {
      co_return make_error(ErrorCode::kTimeout,
                           "a caller uses the pages of inode_id={}",
                           read.inode_id);
    }
  }
  CO_ASSIGN_OR_RETURN(attributes,
                      co_await client_.get_attributes(read.inode_id));
  if (buffered_io.get_truncation_count(read.inode_id) != count) co_return false;
  const fuse_ino_t node = to_integer(read.inode_id);
  const uint64_t size = attributes.size();
  if (size <= file.min_kernel_size) co_return true;
  file_system_.pages.invalidate_attributes(node);
  COUNT_EVENT("fuse.size_raised_for_page");
  file.min_kernel_size = size;
  file_system_.kernel_inodes.observe_attributes(node, attributes);
  buffered_io.record_buffered_write(read.inode_id, size, read.thread_id);
  const std::function<void(fuse_session*)> send_size =
      [node, size](fuse_session* session) {
        send_minimum_size(session, node, size);
      };
  co_await start_notification(send_size);
  co_return true;
}

// The kernel locks the page before it waits for its writeback, and unmaps it
// before it writes it back. So no store reaches it while the thread is blocked.
Task<void> LastPages::drop_page(InodeId inode_id,
                                std::optional<uint64_t> offset) {
  if (!offset) co_return;
  COUNT_EVENT("fuse.last_page_recalled");
  const std::function<void(fuse_session*)> invalidate =
      [=](fuse_session* session) {
        fuse_lowlevel_notify_inval_inode(session, to_integer(inode_id), *offset,
                                         /*len=*/1);
      };
  const auto started = std::make_shared<Condition>(file_system_.runtime);
  file_system_.runtime.spawn(
      notify_after(start_notification(invalidate), started));
  const bool has_started =
      co_await started->wait(file_system_.runtime.get_time() + kRecallTimeout);
  if (!has_started) COUNT_EVENT("fuse.last_page_dropped_late");
}

Task<void> LastPages::start_notification(
    std::function<void(fuse_session*)> notify) {
  const Semaphore::Permit permit = co_await notification_permits_.acquire();
  SystemRuntime& runtime = file_system_.runtime;
  WritebackBarrier& barrier = file_system_.writeback;
  const auto thread_id = std::make_shared<std::atomic<pid_t>>(0);
  const auto notification = barrier.start_notification(
      [thread_id, notify, session = file_system_.pages.get_session()] {
        *thread_id = gettid();
        notify(session);
      });
  if (notification.has_error()) co_return;
  const TimePoint deadline = runtime.get_time() + kNotificationTimeout;
  for (Duration interval = kMinPollInterval;
       runtime.get_time() < deadline && !is_thread_blocked(*thread_id);
       interval = interval * 5 / 4) {
    const bool has_ended = co_await barrier.wait_for_notification(
        notification.get_value(), runtime.get_time() + interval);
    if (has_ended) break;
  }
}

}  // namespace arenafs::fuse
