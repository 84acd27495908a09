#include "fuse/transport/loop_source.h"

#include <fcntl.h>
#include <linux/loop.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <filesystem>
#include <fstream>

#include "fuse/transport/detached_mount.h"
#include "system/blocking_pool.h"

namespace arenafs::fuse {
namespace {

// An attempt fails if another process has configured the free device first.
constexpr int kMaxAttemptCount = 10'000;

Error make_call_error(std::string_view action) {
  return make_error(ErrorCode::kIoError, "cannot {}: {}", action,
                    describe_errno(errno));
}

// The /dev of a container lacks the devices that are newer than it.
Result<void> create_device_node(const std::string& path, int loop_index) {
  const std::string number_path =
      fmt::format("/sys/block/loop{}/dev", loop_index);
  unsigned major_number = 0;
  unsigned minor_number = 0;
  char separator = 0;
  if (!(std::ifstream(number_path) >> major_number >> separator >>
        minor_number)) {
    return make_call_error("read " + number_path);
  }
  unlink(path.c_str());
  if (mknod(path.c_str(), S_IFBLK | S_IRUSR | S_IWUSR,
            makedev(major_number, minor_number)) != 0) {
    return make_call_error("create the node of a loop device");
  }
  return {};
}

Result<Descriptor> attach_loop_device(const std::string& path) {
  const Descriptor control(open("/dev/loop-control", O_RDWR | O_CLOEXEC));
  if (control.get() < 0) return make_call_error("open /dev/loop-control");
  const Descriptor backing_file(memfd_create("arenafs", MFD_CLOEXEC));
  if (backing_file.get() < 0) return make_call_error("create a memfd");
  loop_config configuration{};
  configuration.fd = backing_file.get();
  configuration.info.lo_flags = LO_FLAGS_AUTOCLEAR;
  for (int attempt = 1;; ++attempt) {
    const int loop_index = ioctl(control.get(), LOOP_CTL_GET_FREE);
    if (loop_index < 0) return make_call_error("allocate a loop device");
    RETURN_IF_ERROR(create_device_node(path, loop_index));
    Descriptor device(open(path.c_str(), O_RDWR | O_CLOEXEC));
    if (device.get() >= 0 &&
        ioctl(device.get(), LOOP_CONFIGURE, &configuration) == 0) {
      return device;
    }
    // ENXIO means that the other process is already releasing it.
    if ((errno != EBUSY && errno != ENXIO) || attempt == kMaxAttemptCount) {
      return make_call_error(fmt::format("configure loop{}", loop_index));
    }
  }
}

// Changes the working directory of the calling thread alone.
Result<void> mount_in_private_directory(const std::string& source,
                                        absl::FunctionRef<void()> mount) {
  const Descriptor directory = create_detached_mount("tmpfs");
  if (directory.get() < 0 || unshare(CLONE_FS) != 0 ||
      fchdir(directory.get()) != 0) {
    return make_call_error("enter a private tmpfs");
  }
  std::error_code error;
  std::filesystem::create_directories(
      std::filesystem::path(source).parent_path(), error);
  ASSIGN_OR_RETURN(const Descriptor device, attach_loop_device(source));
  mount();
  return {};
}

}  // namespace

Result<void> run_with_loop_source(const std::string& source,
                                  absl::FunctionRef<void()> mount) {
  Result<void> result =
      make_error(ErrorCode::kUnavailable, "cannot start a thread");
  BlockingPool pool;
  pool.try_run([&] { result = mount_in_private_directory(source, mount); });
  pool.join_threads();
  return result;
}

}  // namespace arenafs::fuse
