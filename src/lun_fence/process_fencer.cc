#include "lun_fence/process_fencer.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <csignal>
#include <set>

#include "base/checksum.h"
#include "base/counter.h"
#include "lun_fence/process_identity.h"
#include "lun_fence/system_calls.h"

namespace arenafs::fence {
namespace {

// Whether `file` is a regular file that only the running kernel can write.
bool is_local_file(const Descriptor& file) {
  constexpr uint32_t kZfsMagic = 0x2fc12fc1;
  const std::set<uint32_t> local_types{
      EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC,       BTRFS_SUPER_MAGIC, TMPFS_MAGIC,
      F2FS_SUPER_MAGIC, OVERLAYFS_SUPER_MAGIC, kZfsMagic};
  struct stat status {};
  struct statfs file_system {};
  return fstat(file.get(), &status) == 0 && S_ISREG(status.st_mode) &&
         fstatfs(file.get(), &file_system) == 0 &&
         local_types.contains(static_cast<uint32_t>(file_system.f_type));
}

// A network file system abandons the wait for a request when its process is
// killed, and fdatasync() covers only the page cache. Ceph and SMB can bypass
// that cache without O_DIRECT.
bool can_write_outlive_process(const Descriptor& file, bool is_direct) {
  constexpr uint32_t kCephMagic = 0x00c36400;
  constexpr uint32_t kCifsMagic = 0xff534d42;
  constexpr uint32_t kSmb2Magic = 0xfe534d42;
  struct stat status {};
  struct statfs file_system {};
  if (fstat(file.get(), &status) != 0 || fstatfs(file.get(), &file_system) != 0)
    return true;
  if (S_ISBLK(status.st_mode) || is_local_file(file)) return false;
  return is_direct || std::set{kCephMagic, kCifsMagic, kSmb2Magic}.contains(
                          static_cast<uint32_t>(file_system.f_type));
}

// A thread exits only after its disk call has returned.
Result<void> kill_process(const proto::WriterIdentity& target) {
  constexpr Duration kExitTimeout = 2s;
  const Result<Descriptor> pidfd = open_process(target);
  if (pidfd.has_error(ErrorCode::kNotFound)) return {};
  if (pidfd.has_error()) return pidfd.get_error();
  const std::string name = fmt::format("process {} of {}", target.process_id(),
                                       target.server_name());
  if (syscall(SYS_pidfd_send_signal, pidfd.get_value().get(), SIGKILL, nullptr,
              0) != 0 &&
      errno != ESRCH) {
    return make_system_error("send SIGKILL to", name);
  }
  COUNT_EVENT("lun_fence.process_killed");
  if (wait_for_exit(pidfd.get_value(), kExitTimeout)) return {};
  return make_error(ErrorCode::kTimeout,
                    "{} has not exited after SIGKILL: a disk call can be "
                    "pending",
                    name);
}

}  // namespace

// The servers of a LUN share its lock, which therefore does not exclude a
// second process with the same name.
Result<void> ProcessFencer::lock_name(const std::string& server_name) {
  if (name_lock_.has_value()) return {};
  ASSIGN_OR_RETURN(Descriptor file, open_descriptor(path_, O_RDWR));
  // The offsets of identities are odd.
  struct flock lock =
      make_byte_lock((compute_checksum(to_bytes(server_name)) >> 3) << 1);
  if (fcntl(file.get(), F_OFD_SETLK, &lock) != 0) {
    if (errno != EAGAIN) return make_system_error("lock a byte of", path_);
    return make_error(ErrorCode::kBusy,
                      "{} is locked by another process named {}", path_,
                      server_name);
  }
  name_lock_.emplace(std::move(file));
  return {};
}

Result<void> ProcessFencer::register_writer(proto::WriterIdentity& own,
                                            uint64_t random_value) {
  RETURN_IF_ERROR(lock_identity(own, random_value));
  if (!can_write_outlive_process(*file_, is_direct_)) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "fence = \"process\" cannot protect {} with direct_io={}: on "
      "its file system, a write can outlive its process",
      path_, is_direct_);
}

Result<void> ProcessFencer::lock_identity(proto::WriterIdentity& own,
                                          uint64_t random_value) {
  RETURN_IF_ERROR(lock_name(own.server_name()));
  ASSIGN_OR_RETURN(Descriptor file, open_descriptor(path_, O_RDWR));
  struct stat status {};
  if (fstat(file.get(), &status) != 0) return make_system_error("stat", path_);
  own.set_file_id(compute_checksum(
      to_bytes(fmt::format("{} {}", status.st_dev, status.st_ino))));
  // A positive off_t.
  own.set_lock_offset((random_value >> 2) | 1);
  struct flock lock = make_byte_lock(own.lock_offset());
  if (fcntl(file.get(), F_OFD_SETLK, &lock) != 0) {
    return make_system_error("lock a byte of", path_);
  }
  file_.emplace(std::move(file));
  return {};
}

Result<void> ProcessFencer::fence_writer(const proto::WriterIdentity& own,
                                         const proto::WriterIdentity& target) {
  RETURN_IF_ERROR(end_writer(own, target));
  // The dirty pages of a process outlive it.
  if (fdatasync(file_->get()) != 0) return make_system_error("sync", path_);
  return {};
}

Result<void> ProcessFencer::end_writer(
    const proto::WriterIdentity& own,
    const proto::WriterIdentity& target) const {
  const auto make_refusal = [&](std::string_view reason) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cannot end process {} of {} to fence {}: {}",
                      target.process_id(), target.server_name(), path_, reason);
  };
  const bool is_visible = is_process_visible(own, target);
  if (is_visible && target.process_id() == own.process_id() &&
      target.start_time_ticks() == own.start_time_ticks()) {
    return {};
  }
  if (own.boot_id() == target.boot_id() &&
      can_write_outlive_process(*file_, is_direct_)) {
    return make_refusal(
        "on this file system, a write can outlive its process, so restart the "
        "host");
  }
  if (has_process_ended(own, target)) return {};
  if (own.boot_id() != target.boot_id()) {
    if (is_local_file(*file_)) return {};
    return make_refusal(own.machine_id() == target.machine_id()
                            ? "it ran in another boot, which can be a paused "
                              "clone of this virtual machine"
                            : "it is or can be on another machine");
  }

  struct flock lock = make_byte_lock(target.lock_offset());
  if (fcntl(file_->get(), F_OFD_GETLK, &lock) != 0) {
    return make_system_error("test a lock of", path_);
  }
  if (lock.l_type != F_UNLCK) {
    if (is_visible) return kill_process(target);
    return make_refusal("it runs in another PID or time namespace");
  }
  // It has closed the LUN, or has exited in another namespace.
  if (own.file_id() == target.file_id()) return {};
  if (!is_visible && is_local_file(*file_)) return {};
  return make_refusal("it has opened another file or device node");
}

}  // namespace arenafs::fence
