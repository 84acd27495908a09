#include "system/system_storage.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <mutex>

#include "base/counter.h"
#include "system/direct_writer.h"
#include "system/file_mapping.h"
#include "system/overwrite_reserve.h"
#include "system/pipe.h"

namespace arenafs {
namespace {

constexpr uint64_t kMaxDiskCallCount = EventLoop::kMaxThreadCount - 12;
constexpr uint64_t kMaxCallCountPerFile = 24;
// Of those, so that no read waits for a thread behind serialized writes.
constexpr uint64_t kMaxSerializedWriteCount = 8;
// A write that takes longer is asleep in the kernel, where others do not spin.
constexpr Duration kWriteMutexTimeout = 50ms;
constexpr mode_t kFileMode = 0600;

using SystemCall = absl::FunctionRef<int64_t()>;

// Returns the error for `result`, if it is a negated errno.
Result<void> check_result(int64_t result, std::string_view operation,
                          const std::string& path) {
  if (result >= 0) return {};
  ErrorCode code = ErrorCode::kIoError;
  if (result == -ENOENT) code = ErrorCode::kNotFound;
  if (is_space_error(-result) || result == -EMFILE || result == -ENFILE) {
    code = ErrorCode::kNoSpace;
  }
  return make_error(code, "cannot {} {}: {}", operation, path,
                    describe_errno(-result));
}

// Converts `error` to the convention of a system call.
int64_t convert_to_errno(const std::error_code& error) {
  errno = error.value();
  return error ? -1 : 0;
}

// Whether a buffered write holds the lock of `file`'s inode until it ends.
bool has_exclusive_write_lock(const Descriptor& file) {
  struct statfs file_system {};
  return fstatfs(file.get(), &file_system) == 0 &&
         (file_system.f_type == EXT4_SUPER_MAGIC ||
          file_system.f_type == XFS_SUPER_MAGIC ||
          file_system.f_type == BTRFS_SUPER_MAGIC);
}

// Runs the blocking calls of all files.
class DiskExecutor {
 public:
  explicit DiskExecutor(EventLoop& loop) : loop_(loop) {}

  // Returns what retry_system_call() returns.
  Task<int64_t> run_call(SystemCall system_call) {
    if (loop_.should_yield()) co_await get_scheduler().yield();
    // Hung files must not delay the others, so no call waits for a thread of
    // the event loop. Each file limits its own calls.
    if (loop_call_count_ == kMaxDiskCallCount) {
      COUNT_EVENT("system.disk_call_pooled");
      co_return co_await loop_.submit_call(CallDuration::kPooled, system_call);
    }
    ++loop_call_count_;
    const absl::Cleanup release_thread = [this] { --loop_call_count_; };
    co_return co_await loop_.submit_call(CallDuration::kLong, system_call);
  }

  Scheduler& get_scheduler() { return loop_.get_scheduler(); }
  PipePool& get_pipes() { return pipes_; }
  // Returns null if the kernel provides none.
  DirectWriter* get_direct_writer() {
    if (!direct_writer_) direct_writer_ = DirectWriter::try_create(loop_);
    return direct_writer_.get();
  }

 private:
  EventLoop& loop_;
  uint64_t loop_call_count_ = 0;
  PipePool pipes_{loop_.get_scheduler()};
  std::unique_ptr<DirectWriter> direct_writer_;
};

class SystemFile : public File {
 public:
  SystemFile(DiskExecutor& executor, std::string path, Descriptor descriptor,
             bool is_block_device, const OpenOptions& options,
             std::unique_ptr<OverwriteReserve> reserve = nullptr)
      : executor_(executor),
        path_(std::move(path)),
        descriptor_(std::move(descriptor)),
        is_block_device_(is_block_device),
        is_single_pass_(options.single_pass),
        serializes_writes_(options.bulk_writes && !options.direct &&
                           !is_block_device &&
                           has_exclusive_write_lock(descriptor_)),
        mapping_(options.bulk_writes
                     ? FileMapping::map_if_in_memory(descriptor_)
                     : nullptr),
        reserve_(std::move(reserve)),
        calls_(executor.get_scheduler(), kMaxCallCountPerFile),
        serialized_writes_(executor.get_scheduler(), kMaxSerializedWriteCount),
        sync_mutex_(executor.get_scheduler(), 1) {}

  Task<Result<void>> read(uint64_t offset,
                          MutableByteSpan destination) override {
    const auto call = [&] {
      drop_passed_pages(offset);
      return pread(descriptor_.get(), destination.data(), destination.size(),
                   offset);
    };
    while (!destination.empty()) {
      CO_ASSIGN_OR_RETURN(const uint64_t size, co_await run_call("read", call));
      if (size == 0) {
        co_return make_error(ErrorCode::kIoError,
                             "cannot read {}: offset={} is past the end", path_,
                             offset);
      }
      offset += size;
      destination = destination.subspan(size);
    }
    co_return {};
  }

  Task<std::unique_ptr<PinnedBytes>> pin(uint64_t offset,
                                         uint64_t length) override {
    std::unique_ptr<PipePool::Pipe> pipe = executor_.get_pipes().acquire_pipe();
    if (!pipe) co_return nullptr;
    auto position = static_cast<loff_t>(offset);
    const auto call = [&] {
      return splice(descriptor_.get(), &position,
                    pipe->descriptors.write_end.get(), nullptr, length,
                    SPLICE_F_NONBLOCK);
    };
    const Result<uint64_t> size = co_await run_call("splice", call);
    if (size.has_error()) co_return nullptr;
    pipe->size = size.get_value();
    if (pipe->size == 0 || pipe->size % kBlockSize != 0) co_return nullptr;
    co_return std::move(pipe);
  }

  Task<Result<void>> write(uint64_t offset, ByteSpan source) override {
    std::optional<Semaphore::Permit> permit;
    if (serializes_writes_)
      permit.emplace(co_await serialized_writes_.acquire());
    const auto call = [&] {
      std::unique_lock lock(write_mutex_, std::defer_lock);
      if (serializes_writes_) {
        // ThreadSanitizer does not know the variant with a steady clock.
        std::ignore = lock.try_lock_until(std::chrono::system_clock::now() +
                                          kWriteMutexTimeout);
      }
      return write_some(offset, source);
    };
    while (!source.empty()) {
      CO_ASSIGN_OR_RETURN(const uint64_t size,
                          co_await run_call("write", call));
      offset += size;
      source = source.subspan(size);
    }
    co_return {};
  }

  // Linux reports a writeback error to one fdatasync only, so they must not
  // overlap. The callers that arrive during one share the next.
  Task<Result<void>> sync() override {
    const uint64_t earlier_sync_count = sync_count_;
    const Semaphore::Permit permit = co_await sync_mutex_.acquire();
    if (!sync_result_.has_error() && sync_count_ == earlier_sync_count) {
      ++sync_count_;
      const auto call = [&] {
        const int status = fdatasync(descriptor_.get());
        if (status == 0) drop_passed_pages(INT64_MAX);
        return status;
      };
      const int64_t result = co_await executor_.run_call(call);
      if (result < 0) COUNT_EVENT("system.sync_failed");
      sync_result_ = check_result(result, "sync", path_);
    }
    co_return sync_result_;
  }

  void forget_sync_error() override { sync_result_ = {}; }

  Task<Result<void>> write_back(uint64_t offset, uint64_t length) override {
    const auto call = [&] {
      return sync_file_range(
          descriptor_.get(), offset, length,
          SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
    };
    CO_RETURN_IF_ERROR(co_await run_call("write back", call));
    co_return {};
  }

  Task<Result<uint64_t>> get_size() override {
    // Unlike fstat, this also covers block devices.
    const auto call = [&] { return lseek(descriptor_.get(), 0, SEEK_END); };
    co_return co_await run_call("get the size of", call);
  }

  Task<Result<void>> set_size(uint64_t size) override {
    const auto call = [&] { return ftruncate(descriptor_.get(), size); };
    CO_RETURN_IF_ERROR(co_await run_call("resize", call));
    co_return {};
  }

  Task<std::optional<uint64_t>> find_space_shortage() override {
    if (is_block_device_) co_return std::nullopt;
    struct stat file {};
    struct statvfs file_system {};
    const auto call = [&] {
      return fstat(descriptor_.get(), &file) < 0
                 ? -1
                 : fstatvfs(descriptor_.get(), &file_system);
    };
    const auto result = co_await run_call("get the free space of", call);
    if (result.has_error() || file.st_blocks * S_BLKSIZE >= file.st_size ||
        file_system.f_bavail >= file_system.f_blocks / 10) {
      co_return std::nullopt;
    }
    co_return uint64_t{file_system.f_bavail} * file_system.f_frsize;
  }

  Task<Result<void>> drop_cached_pages() override {
    const auto call = [&] {
      errno = posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_DONTNEED);
      return errno == 0 ? 0 : -1;
    };
    CO_RETURN_IF_ERROR(co_await run_call("drop the cached pages of", call));
    co_return {};
  }

  Task<Result<void>> discard(uint64_t offset, uint64_t length) override {
    if (length == 0) co_return {};
    const auto call = [&] {
      const std::array<uint64_t, 2> range{offset, length};
      const int result =
          is_block_device_
              ? ioctl(descriptor_.get(), BLKDISCARD, range.data())
              : fallocate(descriptor_.get(),
                          FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset,
                          length);
      // The contents are unspecified afterwards, so they may also remain.
      return result < 0 && errno == EOPNOTSUPP ? 0 : result;
    };
    CO_RETURN_IF_ERROR(co_await run_call("discard a range of", call));
    co_return {};
  }

  Task<Result<RangeSet>> list_written_ranges(uint64_t offset,
                                             size_t max_count) override {
    if (is_block_device_) {
      co_return make_error(ErrorCode::kNotSupported, "{} is a block device",
                           path_);
    }
    RangeSet ranges;
    const auto call = [&] {
      while (ranges.get_ranges().size() < max_count) {
        const off_t start = lseek(descriptor_.get(), offset, SEEK_DATA);
        const off_t end =
            start < 0 ? start : lseek(descriptor_.get(), start, SEEK_HOLE);
        // ENXIO: no data follows the offset.
        if (end < 0) return errno == ENXIO ? 0 : -1;
        ranges.insert(start, end - start);
        offset = end;
      }
      return 0;
    };
    CO_RETURN_IF_ERROR(co_await run_call("find the holes of", call));
    co_return std::move(ranges);
  }

 protected:
  const std::string& get_path() const { return path_; }

 private:
  void drop_passed_pages(uint64_t end_offset) const {
    if (!is_single_pass_ || end_offset == 0) return;
    // A failure only leaves the pages cached.
    posix_fadvise(descriptor_.get(), 0, static_cast<off_t>(end_offset),
                  POSIX_FADV_DONTNEED);
  }

  // As pwrite(2).
  int64_t write_some(uint64_t offset, ByteSpan source) const {
    if (mapping_) {
      // After a failure, pwrite names the cause.
      if (const size_t size = mapping_->write(offset, source)) return size;
    }
    const int64_t size =
        pwrite(descriptor_.get(), source.data(), source.size(), offset);
    const int error_number = errno;
    if (!reserve_ || (size < 0 && !is_space_error(error_number))) return size;
    if (size >= 0) {
      reserve_->refill_blocks();
      return size;
    }
    if (reserve_->write_block(descriptor_, offset, source)) return kBlockSize;
    errno = error_number;
    return -1;
  }

  Task<Result<uint64_t>> run_call(const char* operation,
                                  SystemCall system_call) {
    const Semaphore::Permit permit = co_await calls_.acquire();
    const int64_t result = co_await executor_.run_call(system_call);
    CO_RETURN_IF_ERROR(check_result(result, operation, path_));
    co_return static_cast<uint64_t>(result);
  }

  DiskExecutor& executor_;
  const std::string path_;
  const Descriptor descriptor_;
  const bool is_block_device_;
  const bool is_single_pass_;
  const bool serializes_writes_;
  // Null unless writes go through it.
  const std::unique_ptr<FileMapping> mapping_;
  // Null unless the writes are synchronous, and overwrites allocate.
  const std::unique_ptr<OverwriteReserve> reserve_;
  Semaphore calls_;
  Semaphore serialized_writes_;
  // Its waiters sleep, while those of the inode's lock spin. See
  // journal/write-path.md.
  std::timed_mutex write_mutex_;
  Semaphore sync_mutex_;
  // The number of fdatasync calls that have started.
  uint64_t sync_count_ = 0;
  Result<void> sync_result_;
};

// A file whose writes are durable when they complete, so that sync() makes no
// call. Linux keeps the cached pages of its other descriptors coherent.
class LogFile final : public SystemFile {
 public:
  // `direct_descriptor` has O_DIRECT and O_DSYNC.
  LogFile(DiskExecutor& executor, std::string path, Descriptor descriptor,
          Descriptor direct_descriptor)
      : SystemFile(executor, std::move(path), std::move(descriptor),
                   /*is_block_device=*/false, {}),
        writer_(executor.get_direct_writer()),
        direct_descriptor_(std::move(direct_descriptor)) {}

  Task<Result<void>> write(uint64_t offset, ByteSpan source) override {
    while (writer_ != nullptr && !source.empty()) {
      const int64_t size =
          co_await writer_->write_some(direct_descriptor_, offset, source);
      if (size == -EINVAL) {
        // The device has larger sectors.
        writer_ = nullptr;
        break;
      }
      Result<void> result = check_result(size, "write", get_path());
      // The error can be that of the cache flush.
      if (size == -EIO) flush_result_ = result;
      if (result.has_error()) co_return std::move(result);
      COUNT_EVENT("system.direct_log_write");
      offset += size;
      source = source.subspan(size);
    }
    co_return co_await SystemFile::write(offset, source);
  }

  Task<Result<void>> sync() override {
    if (writer_ != nullptr || flush_result_.has_error())
      co_return flush_result_;
    co_return co_await SystemFile::sync();
  }

  Task<Result<void>> set_size(uint64_t size) override {
    CO_RETURN_IF_ERROR(co_await SystemFile::set_size(size));
    const Result<void> result = co_await SystemFile::sync();
    if (result.has_error()) flush_result_ = result;
    co_return result;
  }

 private:
  // Null if writes go through the page cache.
  DirectWriter* writer_;
  const Descriptor direct_descriptor_;
  Result<void> flush_result_;
};

class SystemStorage final : public Storage {
 public:
  explicit SystemStorage(EventLoop& loop) : executor_(loop) {}

  Task<Result<std::unique_ptr<File>>> open_file(std::string path,
                                                OpenOptions options) override {
    // flock covers one device node. O_EXCL also conflicts with the device's
    // other nodes, and with a mount, a RAID set or a multipath map. Without
    // O_CREAT, it has no effect on other files.
    const int flags = (options.read_only ? O_RDONLY : O_RDWR) |
                      (options.lock && !options.create ? O_EXCL : 0) |
                      (options.create ? O_CREAT : 0) |
                      (options.direct ? O_DIRECT : 0) |
                      (options.synchronous ? O_DSYNC : 0);
    CO_ASSIGN_OR_RETURN(Descriptor descriptor,
                        co_await open_descriptor(path, flags));
    if (options.lock || options.shared_lock) {
      const int mode = options.lock ? LOCK_EX : LOCK_SH;
      const auto call_flock = [&] {
        return flock(descriptor.get(), mode | LOCK_NB);
      };
      const int64_t result = co_await executor_.run_call(call_flock);
      if (result == -EWOULDBLOCK) {
        co_return make_error(ErrorCode::kBusy,
                             "{} is locked by another process", path);
      }
      CO_RETURN_IF_ERROR(check_result(result, "lock", path));
    }
    if (options.log_writes) {
      Result<Descriptor> direct =
          co_await open_descriptor(path, O_WRONLY | O_DIRECT | O_DSYNC);
      if (!direct.has_error()) {
        co_return std::make_unique<LogFile>(executor_, std::move(path),
                                            std::move(descriptor),
                                            std::move(direct.get_value()));
      }
    }
    struct stat status {};
    std::unique_ptr<OverwriteReserve> reserve;
    const auto call_fstat = [&] {
      if (options.synchronous) {
        reserve = OverwriteReserve::try_create(descriptor, path);
      }
      return fstat(descriptor.get(), &status);
    };
    CO_RETURN_IF_ERROR(co_await run_call("stat", path, call_fstat));
    co_return std::make_unique<SystemFile>(
        executor_, std::move(path), std::move(descriptor),
        S_ISBLK(status.st_mode), options, std::move(reserve));
  }

  Task<Result<void>> create_directory(std::string path) override {
    const auto call = [&] {
      std::error_code error;
      std::filesystem::create_directories(path, error);
      return convert_to_errno(error);
    };
    co_return co_await run_call("create directory", path, call);
  }

  Task<Result<std::vector<std::string>>> list_directory(
      std::string path) override {
    std::vector<std::string> names;
    const auto call = [&] {
      names.clear();
      std::error_code error;
      for (std::filesystem::directory_iterator entry(path, error), end;
           !error && entry != end; entry.increment(error)) {
        names.push_back(entry->path().filename());
      }
      std::sort(names.begin(), names.end());
      return convert_to_errno(error);
    };
    CO_RETURN_IF_ERROR(co_await run_call("list", path, call));
    co_return std::move(names);
  }

  Task<Result<void>> sync_directory(std::string path) override {
    CO_ASSIGN_OR_RETURN(const Descriptor descriptor,
                        co_await open_descriptor(path, O_RDONLY | O_DIRECTORY));
    const auto call = [&] { return fsync(descriptor.get()); };
    co_return co_await run_call("sync", path, call);
  }

  Task<Result<void>> rename_file(std::string source_path,
                                 std::string target_path) override {
    const auto call = [&] {
      return rename(source_path.c_str(), target_path.c_str());
    };
    co_return co_await run_call("rename", source_path, call);
  }

  Task<Result<void>> remove_file(std::string path) override {
    const auto call = [&] { return remove(path.c_str()); };
    co_return co_await run_call("remove", path, call);
  }

 private:
  Task<Result<void>> run_call(const char* operation, const std::string& path,
                              SystemCall system_call) {
    const int64_t result = co_await executor_.run_call(system_call);
    co_return check_result(result, operation, path);
  }

  Task<Result<Descriptor>> open_descriptor(const std::string& path, int flags) {
    const auto call = [&] {
      return open(path.c_str(), flags | O_CLOEXEC, kFileMode);
    };
    const int64_t result = co_await executor_.run_call(call);
    if (result == -EBUSY) {
      co_return make_error(ErrorCode::kBusy,
                           "{} is in use: it is locked by another process, "
                           "mounted, or part of another device",
                           path);
    }
    CO_RETURN_IF_ERROR(check_result(result, "open", path));
    co_return Descriptor(result);
  }

  DiskExecutor executor_;
};

}  // namespace

std::unique_ptr<Storage> make_system_storage(EventLoop& loop) {
  return std::make_unique<SystemStorage>(loop);
}

}  // namespace arenafs
