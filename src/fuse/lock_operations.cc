// Requests for record locks and flock(2) locks.
#include <sys/file.h>

#include "fuse/conversion.h"
#include "fuse/operations.h"

namespace arenafs::fuse {
namespace {

Task<Result<void>> test_lock(Request request, fuse_ino_t /*inode*/,
                             fuse_file_info info, struct flock lock) {
  CO_ASSIGN_OR_RETURN(
      const proto::FileLock conflict,
      co_await request.get_client().test_lock(
          get_handle(info).file, convert_to_file_lock(lock, info.lock_owner)));
  lock = convert_to_flock(conflict);
  co_await request.reply(fuse_reply_lock, &lock);
  co_return {};
}

Task<Result<void>> set_lock(Request request, fuse_file_info info,
                            proto::FileLock lock, bool is_blocking) {
  std::function<bool()> is_interrupted;
  if (is_blocking) {
    is_interrupted = [request] {
      return fuse_req_interrupted(request.get()) != 0 ||
             request.get_file_system().is_draining();
    };
  }
  const Result<void> result = co_await request.get_client().set_lock(
      get_handle(info).file, std::move(lock), std::move(is_interrupted));
  // The kernel turns EINTR into a restart, which requires a pending signal.
  if (result.has_error(ErrorCode::kInterrupted) &&
      fuse_req_interrupted(request.get()) == 0) {
    co_return make_error(ErrorCode::kUnavailable, "the mount is stopping");
  }
  if (result.has_error()) co_return result.get_error();
  co_await request.reply(fuse_reply_err, 0);
  co_return {};
}

Task<Result<void>> set_record_lock(Request request, fuse_ino_t /*inode*/,
                                   fuse_file_info info, struct flock lock,
                                   int is_blocking) {
  return set_lock(request, info, convert_to_file_lock(lock, info.lock_owner),
                  is_blocking != 0);
}

Task<Result<void>> set_flock(Request request, fuse_ino_t /*inode*/,
                             fuse_file_info info, int operation) {
  struct flock whole_file {};
  whole_file.l_type = F_UNLCK;
  if ((operation & LOCK_SH) != 0) whole_file.l_type = F_RDLCK;
  if ((operation & LOCK_EX) != 0) whole_file.l_type = F_WRLCK;
  proto::FileLock lock = convert_to_file_lock(whole_file, info.lock_owner);
  lock.set_is_flock(true);
  return set_lock(request, info, std::move(lock), (operation & LOCK_NB) == 0);
}

}  // namespace

void add_lock_operations(fuse_lowlevel_ops& operations) {
  operations.getlk = dispatch<test_lock>;
  operations.setlk = dispatch<set_record_lock>;
  operations.flock = dispatch<set_flock>;
}

}  // namespace arenafs::fuse
