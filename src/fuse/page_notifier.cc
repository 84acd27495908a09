#include "fuse/page_notifier.h"

#include <absl/strings/match.h>
#include <linux/fuse.h>
#include <sys/uio.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <filesystem>

#include "base/counter.h"
#include "base/poll_interval.h"
#include "fuse/page_retrieval.h"
#include "fuse/timeout_tracker.h"

namespace arenafs::fuse {
namespace {

// The kernel forwards this name without a permission check, and the daemon
// refuses it at once.
constexpr const char* kInvalidAttributeName = "system.#";
constexpr Duration kMaxRetryInterval = 100ms;
constexpr Duration kSizeUpdateInterval = 5ms;
// See drop_last_page(). The value affects only the cost.
constexpr Duration kRetrievalDelay = 20ms;
// The samples usually end a wait within this time, and cost no thread.
constexpr Duration kLockPassDelay = 5ms;
constexpr Duration kStartPermitTime = 100ms;

// fuse_notify_store() raises the size to the end of a nonempty range, locks the
// page, and only then copies the data. The null buffer makes that copy fail, so
// it cannot replace a store or a newer byte.
void send_minimum_size(fuse_session* session, fuse_ino_t node, uint64_t size) {
  fuse_notify_store_out store{};
  store.nodeid = node;
  store.offset = size - 1;
  store.size = 1;
  fuse_out_header header{};
  header.len = sizeof(header) + sizeof(store) + store.size;
  header.error = FUSE_NOTIFY_STORE;
  const std::array<iovec, 3> vectors{{{&header, sizeof(header)},
                                      {&store, sizeof(store)},
                                      {nullptr, store.size}}};
  std::ignore =
      writev(fuse_session_fd(session), vectors.data(), vectors.size());
}

// The end of the result sets `is_complete`.
PageScope make_completion(const FilePointer& file,
                          const std::shared_ptr<bool>& is_complete) {
  return PageScope(file.get(), [file, is_complete](void*) {
    *is_complete = true;
    file->changed.notify_all();
  });
}

}  // namespace

Task<void> PageNotifier::wait_until_idle() {
  while (notification_count_ > 0) co_await notification_ended_.wait();
}

Task<void> PageNotifier::drop_pages(FilePointer file, uint64_t offset,
                                    uint64_t end_offset) {
  if (offset < file->loaded_end)
    co_await invalidate_range(file, offset, end_offset);
}

// A pass that meets the page of a new READ can block until its reply. The next
// pass omits that page.
Task<void> PageNotifier::invalidate_range(FilePointer file, uint64_t offset,
                                          uint64_t end_offset) {
  const auto is_complete = std::make_shared<bool>(false);
  std::optional<uint64_t> read_count;
  for (Duration interval = kBlockedThreadInterval; !*is_complete;
       interval = std::min(
           2 * interval,
           scale_poll_interval(kMaxRetryInterval, notification_count_))) {
    if (std::exchange(read_count, file->total_read_count) !=
        file->total_read_count) {
      COUNT_EVENT("fuse.pages_invalidated");
      std::vector<std::pair<uint64_t, uint64_t>> ranges;
      uint64_t start = offset;
      for (const auto& [read_start, read_end] : file->reads) {
        ranges.emplace_back(start, std::min(read_start, end_offset));
        start = std::max(start, read_end);
      }
      ranges.emplace_back(start, end_offset);
      const auto invalidate = [session = barrier_.get_session(), ranges,
                               node = to_integer(file->id)] {
        for (const auto& [first, end] : ranges) {
          if (first < end)
            fuse_lowlevel_notify_inval_inode(session, node, first, end - first);
        }
      };
      runtime_.spawn(
          run_notification(invalidate, make_completion(file, is_complete)));
    }
    const TimePoint deadline = runtime_.get_time() + interval;
    while (!*is_complete && runtime_.get_time() < deadline)
      co_await file->changed.wait(deadline);
  }
}

// The write keeps a page locked if it was not valid, as after an eviction. Such
// a page neither disappears nor differs from `data`.
Task<void> PageNotifier::drop_last_page(FilePointer file, uint64_t offset,
                                        ByteSpan data) {
  const auto invalidate = [](PageNotifier& notifier, FilePointer target,
                             uint64_t start,
                             PageScope /*completion*/) -> Task<void> {
    co_await notifier.invalidate_range(target, start, start + 1);
  };
  const auto is_dropped = std::make_shared<bool>(false);
  runtime_.spawn(
      invalidate(*this, file, offset, make_completion(file, is_dropped)));
  const uint64_t position = offset % getpagesize();
  while (true) {
    const TimePoint deadline = runtime_.get_time() + kRetrievalDelay;
    while (!*is_dropped && runtime_.get_time() < deadline)
      co_await file->changed.wait(deadline);
    if (!*is_dropped) co_await barrier_.wait_for_writes(file->id);
    if (*is_dropped) co_return;
    const Result<Buffer> page =
        co_await retrieve_pages(runtime_, barrier_, file->id, offset - position,
                                position + data.size());
    if (page.has_error() || page.get_value().empty()) co_return;
    const ByteSpan bytes = page.get_value().get_span();
    const ByteSpan cached =
        bytes.subspan(std::min<uint64_t>(position, bytes.size()));
    if (!std::ranges::equal(cached, data.first(cached.size()))) continue;
    if (cached.size() == data.size()) co_return;
    // A retrieval ends at the kernel's size, which the reply would raise too.
    start_size_update(file, offset + data.size(), /*is_raise=*/true);
  }
}

// filemap_splice_read() takes a page first, and reads the size afterwards.
Task<void> PageNotifier::wait_for_readers(CachedFile& file) {
  const std::function<bool()> is_stopped = [this] {
    return barrier_.is_stopped();
  };
  // A stack does not show the file, and tail calls can hide its file system.
  bool is_buffered = false;
  const CallerSet::StepFilter is_reading = [&](pid_t thread_id,
                                               const std::string& stack) {
    if (!absl::StrContains(stack, "splice") &&
        !(is_buffered && absl::StrContains(stack, "filemap_"))) {
      return false;
    }
    // io_uring needs no descriptor.
    return absl::StrContains(stack, " io_") ||
           !list_descriptors(barrier_.get_mount(), file.id, thread_id).empty();
  };
  co_await file.readers.wait_for_runnable_threads(is_stopped, is_reading);
  is_buffered = true;
  co_await file.buffered_readers.wait_for_runnable_threads(is_stopped,
                                                           is_reading);
}

// Each write ends with fuse_write_update_attr(), in the caller's thread.
Task<CallerSet::Outcome> PageNotifier::wait_for_writers(
    CachedFile& file, std::function<bool()> is_cancelled) {
  const auto has_unsent_reply = [&] {
    return file.unanswered_write_count > 0 ||
           std::ranges::any_of(file.writers.get_thread_ids(), [&](pid_t id) {
             return replies_.is_forwarding_reply(id);
           });
  };
  while (has_unsent_reply() && !is_cancelled())
    co_await file.changed.wait(runtime_.get_time() + kBlockedThreadInterval);
  co_return co_await file.writers.wait_for_runnable_threads(is_cancelled);
}

Task<std::optional<uint64_t>> PageNotifier::probe_size(CachedFile& file) {
  std::optional<uint64_t> size;
  const Semaphore::Permit permit = co_await probe_permits_.acquire();
  if (barrier_.is_stopped()) co_return size;
  const auto read_size = [&] {
    run_on_isolated_thread([&] {
      const int node = open_inode(file);
      if (node >= 0) size = read_cached_status(node).stx_size;
    });
  };
  ++notification_count_;
  co_await runtime_.run_blocking(read_size);
  --notification_count_;
  notification_ended_.notify_all();
  file.is_unreachable = !size;
  co_return size;
}

// Unlike a GETATTR, FUSE_NOTIFY_STORE is never discarded and truncates no page.
void PageNotifier::start_size_update(const FilePointer& file, uint64_t size,
                                     bool is_raise) {
  if (is_raise && size == 0) return;
  COUNT_EVENT("fuse.size_updated");
  file->next_update_time = runtime_.get_time() + kSizeUpdateInterval;
  const size_t index =
      is_raise ? 0 : file->total_update_count++ % file->size_updater_ids.size();
  const auto update_size = [this, session = barrier_.get_session(), file, size,
                            is_raise, index] {
    const fuse_ino_t node = to_integer(file->id);
    if (is_raise) return send_minimum_size(session, node, size);
    run_on_isolated_thread([&] {
      file->size_updater_ids[index] = gettid();
      struct statx status {};
      statx(open_inode(*file), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC,
            STATX_SIZE, &status);
      // The kernel reuses the ID.
      pid_t own_id = gettid();
      file->size_updater_ids[index].compare_exchange_strong(own_id, 0);
    });
  };
  inodes_.record_size(to_integer(file->id), size);
  runtime_.spawn(run_notification(
      update_size, make_counting_scope(file, &CachedFile::size_update_count)));
}

Task<void> PageNotifier::pass_inode_lock(FilePointer file) {
  const auto remove_invalid_attribute = [this, file] {
    run_on_isolated_thread([&] {
      file->lock_passer_id = gettid();
      const std::string path =
          fmt::format("/proc/thread-self/fd/{}", open_inode(*file));
      removexattr(path.c_str(), kInvalidAttributeName);
    });
  };
  return run_notification(
      remove_invalid_attribute,
      PageScope(file.get(), [file, count = file->setattr_count,
                             pass = make_counting_scope(
                                 file, &CachedFile::lock_pass_count)](void*) {
        file->applied_setattr_count =
            std::max(file->applied_setattr_count, count);
        file->changed.notify_all();
      }));
}

Task<CallerSet::Outcome> PageNotifier::wait_for_lock_holders(
    FilePointer file, ThreadWaiter wait_for_threads,
    std::function<bool()> is_cancelled) {
  using Outcome = CallerSet::Outcome;
  // An earlier pass can precede those threads.
  bool is_started = false;
  const auto has_passed_lock = [&] {
    if (file->lock_pass_count > 0) return false;
    if (std::exchange(is_started, true)) return !barrier_.is_stopped();
    runtime_.spawn(pass_inode_lock(file));
    return false;
  };
  const TimePoint pass_time = runtime_.get_time() + kLockPassDelay;
  const std::function<bool()> must_end = [&] {
    return is_cancelled() ||
           (runtime_.get_time() >= pass_time && has_passed_lock());
  };
  const Outcome outcome = co_await wait_for_threads(must_end);
  if (outcome == Outcome::kPassed) co_return outcome;
  while (!has_passed_lock()) {
    if (is_cancelled()) co_return Outcome::kCancelled;
    co_await file->changed.wait(runtime_.get_time() + kBlockedThreadInterval);
    bool is_blocked = false;
    const auto inspect_passer = [&] {
      const pid_t thread_id = file->lock_passer_id;
      const std::optional<ThreadSample> sample = sample_thread(thread_id);
      is_blocked = sample && !sample->is_runnable &&
                   is_stack_at_inode_lock(read_thread_file(thread_id, "stack"));
    };
    co_await runtime_.run_blocking(inspect_passer);
    if (is_blocked) co_return Outcome::kBlocked;
  }
  co_return Outcome::kPassed;
}

int PageNotifier::open_inode(const CachedFile& file) const {
  const MountLocation& mount = barrier_.get_mount();
  const int descriptor = open_node(mount, to_integer(file.id));
  if (descriptor >= 0) return descriptor;
  for (const char* name : {"fd", "map_files"}) {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(
             fmt::format("/proc/{}/{}", file.caller_id.load(), name), error);
         entry != end(entry); entry.increment(error)) {
      const struct statx status =
          read_cached_status(AT_FDCWD, entry->path().c_str());
      if (mount.contains_inode(status) && InodeId{status.stx_ino} == file.id)
        return open_path(entry->path(), O_PATH);
    }
  }
  return -1;
}

Task<void> PageNotifier::run_notification(std::function<void()> function,
                                          PageScope scope) {
  if (barrier_.is_stopped()) co_return;
  ++notification_count_;
  if (const auto permit = thread_permits_.try_acquire()) {
    co_await runtime_.run_blocking(function);
  } else {
    co_await run_on_extra_thread(function);
  }
  scope.reset();
  --notification_count_;
  notification_ended_.notify_all();
}

// A fixed number of threads could all wait for pages whose READs need a later
// notification.
Task<void> PageNotifier::run_on_extra_thread(std::function<void()> function) {
  using Progress = WritebackBarrier::Progress;
  const auto run_function = [function](const auto& progress) {
    function();
    *progress = Progress::kClosed;
  };
  while (!barrier_.is_stopped()) {
    WritebackBarrier::SharedProgress progress;
    {
      const Semaphore::Permit permit = co_await start_permits_.acquire();
      progress = barrier_.start_thread(run_function);
      co_await barrier_.wait_for_progress(
          progress, Progress::kClosed, runtime_.get_time() + kStartPermitTime);
    }
    co_await barrier_.wait_for_progress(progress, Progress::kClosed);
    if (*progress == Progress::kClosed) break;
    co_await runtime_.sleep_for(kMaxRetryInterval);
  }
}

}  // namespace arenafs::fuse
