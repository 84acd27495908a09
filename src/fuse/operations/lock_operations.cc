// Requests for record locks and flock(2) locks.
#include <sys/file.h>
#include <sys/syscall.h>

#include "fuse/conversion.h"
#include "fuse/operations/operations.h"
#include "fuse/transport/request_reader.h"

namespace arenafs::fuse {
namespace {

constexpr Duration kInspectionTimeout = 1s;

// The request for an open file description lock equals that for a record lock.
// An unknown call counts as the former, so that it gets no false EDEADLK.
Task<bool> is_description_lock(Request request) {
  const pid_t thread_id = request.get_context().pid;
  const SystemCall call =
      co_await request.get_file_system().inspector.try_wait_for_call(
          thread_id, kInspectionTimeout);
  co_return call.number != SYS_fcntl ||
      static_cast<int>(call.arguments[1]) != F_SETLKW;
}

Task<Result<void>> test_lock(Request request, fuse_ino_t /*inode*/,
                             fuse_file_info info, struct flock lock) {
  CO_ASSIGN_OR_RETURN(
      const proto::FileLock conflict,
      co_await request.get_client().test_lock(
          get_handle(info).file, convert_to_file_lock(lock, info.lock_owner),
          /*checks_releases=*/true));
  lock = convert_to_flock(conflict);
  co_await request.reply(fuse_reply_lock, &lock);
  co_return {};
}

// The conflict can be a lock whose RELEASE the kernel has only queued.
Task<Result<void>> try_lock(Client& client, FileHandle* file,
                            proto::FileLock lock) {
  Result<void> result = co_await client.set_lock(file, lock, nullptr);
  if (!result.has_error(ErrorCode::kWouldBlock)) co_return std::move(result);
  CO_RETURN_IF_ERROR(
      co_await client.test_lock(file, lock, /*checks_releases=*/true));
  // Unlike a query, a mutation follows an unlock that is not committed yet.
  co_return co_await client.set_lock(file, lock, nullptr);
}

Task<Result<void>> wait_for_lock(Request request, FileHandle* file,
                                 proto::FileLock lock) {
  FileSystem& file_system = request.get_file_system();
  bool must_restart = false;
  const auto is_interrupted = [&] {
    must_restart = must_restart || file_system.gate.is_closed();
    return fuse_req_interrupted(request.get()) != 0 ||
           file_system.is_draining() || must_restart;
  };
  if (!lock.is_flock()) {
    Result<void> attempt =
        co_await file_system.client.set_lock(file, lock, nullptr);
    if (!attempt.has_error(ErrorCode::kWouldBlock))
      co_return std::move(attempt);
    const bool is_description = co_await is_description_lock(request);
    lock.set_is_description_lock(is_description);
  }
  Result<void> result =
      co_await file_system.client.set_lock(file, lock, is_interrupted);
  // The kernel turns EINTR into a restart, which requires a pending signal.
  if (result.has_error(ErrorCode::kInterrupted) &&
      fuse_req_interrupted(request.get()) == 0) {
    co_return make_error(
        must_restart ? ErrorCode::kAborted : ErrorCode::kUnavailable,
        "the daemon is stopping");
  }
  co_return std::move(result);
}

Task<Result<void>> change_lock(Request request, const OpenHandle& handle,
                               proto::FileLock lock, bool is_blocking) {
  FileSystem& file_system = request.get_file_system();
  const bool is_unlock = lock.type() == proto::FileLock::UNLOCKED;
  Task<Result<void>> locking =
      is_blocking ? wait_for_lock(request, handle.file, lock)
                  : try_lock(file_system.client, handle.file, lock);
  Result<void> result = co_await locking;
  if (!result.has_error() && !is_unlock) {
    result = co_await file_system.mapping_owner.check_lock(handle.inode_id,
                                                           handle.file, lock);
    if (result.has_error()) {
      lock.set_type(proto::FileLock::UNLOCKED);
      std::ignore =
          co_await file_system.client.set_lock(handle.file, lock, nullptr);
    }
  }
  if (!result.has_error() || lock.type() == proto::FileLock::UNLOCKED) {
    file_system.mapping_owner.record_lock(handle.inode_id, lock);
  }
  if (result.has_error() || is_unlock) co_return std::move(result);
  if (lock.type() == proto::FileLock::EXCLUSIVE && !lock.is_flock()) {
    file_system.temporary_files.record_exclusive_lock(
        request.get_context().pid, static_cast<pid_t>(lock.pid()));
  }
  co_return co_await file_system.pages.revalidate_size(
      handle.inode_id, request.get_context().pid);
}

// Returns the bytes of a request that waits for its lock, and otherwise none.
std::string copy_blocking_request(bool is_blocking) {
  return is_blocking ? copy_request(BorrowedRequest().get_bytes()) : "";
}

// Locks also order the accesses through shared mappings.
Task<Result<void>> set_lock(Request request, fuse_file_info info,
                            proto::FileLock lock,
                            std::string blocking_request) {
  const OpenHandle& handle = get_handle(info);
  FileSystem& file_system = request.get_file_system();
  PageWriter& page_writer = file_system.page_writer;
  page_writer.record_lock(handle.inode_id, handle.file, lock);
  if (lock.type() != proto::FileLock::EXCLUSIVE) {
    // complete_unlock() or the next flush reports a failure.
    std::ignore = co_await page_writer.write_back_pages(
        handle.inode_id, request.get_context().pid, /*is_inode_locked=*/false);
    co_await page_writer.settle_deferred_pages(handle.inode_id);
    if (page_writer.has_written_pages(handle.inode_id)) {
      // If another mount is the owner, the next lock fails.
      std::ignore =
          co_await file_system.mapping_owner.claim_file(handle.inode_id, lock);
    }
  }
  const bool is_unlock = lock.type() == proto::FileLock::UNLOCKED;
  const Result<void> changed =
      co_await change_lock(request, handle, lock, !blocking_request.empty());
  // A takeover has ended the wait, which starts again in the next daemon.
  if (changed.has_error(ErrorCode::kAborted)) {
    file_system.gate.restart_request(std::move(blocking_request));
    fuse_reply_none(request.get());
    co_return {};
  }
  if (changed.has_error()) co_return changed;
  // The next holder does not see the stores that were refused.
  if (is_unlock) {
    CO_RETURN_IF_ERROR(co_await page_writer.complete_unlock(
        handle.inode_id, handle.file, lock.owner()));
  }
  co_await request.reply(fuse_reply_err, 0);
  co_return {};
}

Task<Result<void>> set_record_lock(Request request, fuse_ino_t /*inode*/,
                                   fuse_file_info info, struct flock lock,
                                   int is_blocking) {
  return set_lock(request, info, convert_to_file_lock(lock, info.lock_owner),
                  copy_blocking_request(is_blocking != 0));
}

Task<Result<void>> set_flock(Request request, fuse_ino_t /*inode*/,
                             fuse_file_info info, int operation) {
  struct flock whole_file {};
  whole_file.l_type = F_UNLCK;
  if ((operation & LOCK_SH) != 0) whole_file.l_type = F_RDLCK;
  if ((operation & LOCK_EX) != 0) whole_file.l_type = F_WRLCK;
  proto::FileLock lock = convert_to_file_lock(whole_file, info.lock_owner);
  lock.set_is_flock(true);
  return set_lock(request, info, std::move(lock),
                  copy_blocking_request((operation & LOCK_NB) == 0));
}

}  // namespace

void add_lock_operations(fuse_lowlevel_ops& operations) {
  operations.getlk = dispatch<test_lock>;
  operations.setlk = dispatch<set_record_lock>;
  operations.flock = dispatch<set_flock>;
}

}  // namespace arenafs::fuse
