#include "fuse/transport/kernel_session.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <linux/fuse.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <fstream>
#include <future>

#include "fuse/init_flags.h"
#include "fuse/mount_clone.h"
#include "fuse/operations/operations.h"
#include "fuse/page_retrieval.h"
#include "fuse/transport/dead_mount.h"
#include "fuse/transport/detached_mount.h"
#include "fuse/transport/loop_source.h"
#include "fuse/transport/protocol_probe.h"
#include "fuse/transport/request_reader.h"

namespace arenafs::fuse {
namespace {

// Readahead, page writeback and RELEASE requests in flight. With a lower limit,
// the requests of one file would wait for the commits of another.
constexpr unsigned kMaxBackgroundRequestCount = UINT16_MAX;

// Omitted on purpose:
//   ATOMIC_O_TRUNC:  the kernel makes some of its checks after the OPEN.
//   AUTO_INVAL_DATA: this mount's own writeback would drop pinned pages.
//   WRITEBACK_CACHE: the kernel would ignore sizes that other nodes set.
//   ASYNC_DIO:       the parts of one append could be reordered.
//   HANDLE_KILLPRIV: without it, the kernel clears privilege bits in most
//   cases.
constexpr unsigned kCapabilities =
    FUSE_CAP_ASYNC_READ | FUSE_CAP_CACHE_SYMLINKS | FUSE_CAP_DONT_MASK |
    FUSE_CAP_EXPORT_SUPPORT | FUSE_CAP_FLOCK_LOCKS | FUSE_CAP_PARALLEL_DIROPS |
    FUSE_CAP_POSIX_ACL | FUSE_CAP_POSIX_LOCKS | FUSE_CAP_EXPLICIT_INVAL_DATA;

// Returns whether the kernel maps handles shared that bypass the page cache.
bool negotiate_direct_io([[maybe_unused]] fuse_conn_info& connection) {
#ifdef FUSE_CAP_DIRECT_IO_ALLOW_MMAP
  connection.want |= connection.capable & FUSE_CAP_DIRECT_IO_ALLOW_MMAP;
  return (connection.want & FUSE_CAP_DIRECT_IO_ALLOW_MMAP) != 0;
#else
  // FUSE_DIRECT_IO_ALLOW_MMAP, which older headers lack.
  constexpr uint64_t kAllowMmapFlag = uint64_t{1} << 36;
  return enable_init_flag(kAllowMmapFlag);
#endif
}

void negotiate_capabilities(void* user_data, fuse_conn_info* connection) {
  connection->want = connection->capable & kCapabilities;
  connection->max_write = kMaxTransferSize;
  connection->max_read = kMaxTransferSize;
  connection->max_background = kMaxBackgroundRequestCount;
  enable_init_flag(FUSE_SETXATTR_EXT);
  enable_init_flag(kSyncfsFlag);
  auto& file_system = *static_cast<FileSystem*>(user_data);
  file_system.buffers_io =
      !negotiate_direct_io(*connection) && file_system.needs_shared_mmap;
  // Only this makes a GETATTR precede each buffered read, so that a paused or
  // fenced daemon serves none.
  if (file_system.buffers_io) connection->want |= FUSE_CAP_AUTO_INVAL_DATA;
  spdlog::info("FUSE protocol {}.{}, libfuse {}", connection->proto_major,
               connection->proto_minor, fuse_pkgversion());
}

fuse_lowlevel_ops make_operations() {
  fuse_lowlevel_ops operations{.init = negotiate_capabilities};
  add_name_operations(operations);
  add_attribute_operations(operations);
  add_extended_attribute_operations(operations);
  add_directory_operations(operations);
  add_open_operations(operations);
  add_data_operations(operations);
  add_ioctl_operations(operations);
  add_lock_operations(operations);
  add_retrieval_operations(operations);
  return operations;
}

ssize_t write_reply(int descriptor, iovec* vectors, int vector_count,
                    void* user_data) {
  const std::span<const iovec> reply(vectors, vector_count);
  amend_init_reply(reply);
  return static_cast<FileSystem*>(user_data)->replies.write_reply(descriptor,
                                                                  reply);
}

ssize_t read_request(int descriptor, void* destination, size_t size,
                     void* /*user_data*/) {
  return read(descriptor, destination, size);
}

bool intercept_replies(fuse_session* session, int device) {
  const fuse_custom_io io{.writev = write_reply, .read = read_request};
  return fuse_session_custom_io(session, &io, device) == 0;
}

bool may_allow_other_users() {
  if (getuid() == 0) return true;
  std::ifstream configuration("/etc/fuse.conf");
  for (std::string line; std::getline(configuration, line);) {
    if (absl::StripAsciiWhitespace(line) == "user_allow_other") return true;
  }
  return false;
}

std::vector<std::string> add_default_flags(
    const std::vector<std::string>& flags) {
  std::vector<std::string> all_flags{
      "nosuid",          "nodev",
      "noatime",         "default_permissions",
      "subtype=arenafs", fmt::format("max_read={}", kMaxTransferSize)};
  if (may_allow_other_users()) all_flags.emplace_back("allow_other");
  all_flags.insert(all_flags.end(), flags.begin(), flags.end());
  return all_flags;
}

// Returns null on failure.
KernelSession make_session(FileSystem& file_system,
                           const std::vector<std::string>& flags) {
  std::string program_name = "arenafs";
  std::string options = "-orw";
  for (const std::string& flag : add_default_flags(flags)) {
    options += "," + absl::StrReplaceAll(flag, {{",", "\\,"}, {"\\", "\\\\"}});
  }
  std::array<char*, 2> argument_values{program_name.data(), options.data()};
  fuse_args arguments{.argc = argument_values.size(),
                      .argv = argument_values.data()};
  const fuse_lowlevel_ops operations = make_operations();
  KernelSession session(fuse_session_new(&arguments, &operations,
                                         sizeof(operations), &file_system));
  fuse_opt_free_args(&arguments);
  return session;
}

Result<KernelSession> create_session(FileSystem& file_system,
                                     const std::string& mount_point,
                                     const std::vector<std::string>& flags) {
  KernelSession session = make_session(file_system, flags);
  if (!session || fuse_session_mount(session.get(), mount_point.c_str()) != 0 ||
      !intercept_replies(session.get(), fuse_session_fd(session.get()))) {
    return make_error(ErrorCode::kIoError,
                      "cannot mount {}: libfuse wrote the cause to stderr",
                      mount_point);
  }
  return session;
}

// What libfuse makes of `flags`, but without a mount point.
Descriptor create_fuse_mount(int device,
                             const std::vector<std::string>& flags) {
  static const std::map<std::string, unsigned> kAttributes{
      {"ro", MOUNT_ATTR_RDONLY},
      {"noexec", MOUNT_ATTR_NOEXEC},
      {"nosuid", MOUNT_ATTR_NOSUID},
      {"nodev", MOUNT_ATTR_NODEV},
      {"noatime", MOUNT_ATTR_NOATIME}};
  std::map<std::string, std::string> options{
      {"fd", std::to_string(device)},
      {"rootmode", fmt::format("{:o}", S_IFDIR)},
      {"user_id", std::to_string(getuid())},
      {"group_id", std::to_string(getgid())}};
  for (const std::string& flag : add_default_flags(flags)) {
    const std::pair<std::string, std::string> option =
        absl::StrSplit(flag, absl::MaxSplits('=', 1));
    if (flag == "rw" || flag == "exec") {
      options.erase(flag == "rw" ? "ro" : "noexec");
    } else {
      options[option.first == "fsname" ? "source" : option.first] =
          option.second;
    }
  }
  unsigned attributes = 0;
  for (const auto& [name, attribute] : kAttributes) {
    if (options.erase(name) > 0) attributes |= attribute;
  }
  if ((attributes & MOUNT_ATTR_RDONLY) != 0) options["ro"] = "";
  const char* type = options.erase("blkdev") > 0 ? "fuseblk" : "fuse";
  return create_detached_mount(type, options, attributes);
}

// libfuse mounts only on a directory that it can stat.
Result<KernelSession> create_replacing_session(
    FileSystem& file_system, const MountLocation& dead_mount,
    const std::vector<std::string>& flags) {
  const Descriptor device(open("/dev/fuse", O_RDWR | O_CLOEXEC));
  const Descriptor root = device.get() < 0
                              ? Descriptor(-1)
                              : create_fuse_mount(device.get(), flags);
  if (root.get() < 0) {
    return make_error(ErrorCode::kIoError, "cannot create a mount for {}: {}",
                      dead_mount.path, describe_errno(errno));
  }
  ASSIGN_OR_RETURN(
      KernelSession session,
      adopt_session(file_system, fcntl(device.get(), F_DUPFD_CLOEXEC, 0)));
  RETURN_IF_ERROR(replace_dead_mount(dead_mount, root.get()));
  return session;
}

// Makes a plain mount if no loop device is available.
Result<KernelSession> create_block_session(
    const std::string& source, const std::vector<std::string>& flags,
    absl::FunctionRef<Result<KernelSession>(const std::vector<std::string>&)>
        create) {
  std::vector<std::string> block_flags = flags;
  block_flags.insert(block_flags.end(),
                     {"blkdev", fmt::format("blksize={}", getpagesize())});
  Result<KernelSession> session = KernelSession();
  const Result<void> attached =
      run_with_loop_source(source, [&] { session = create(block_flags); });
  if (!attached.has_error()) return session;
  spdlog::warn("SYNCFS requests need a loop device: {}",
               attached.get_error().message);
  return create(flags);
}

}  // namespace

void SessionDeleter::operator()(fuse_session* session) const {
  // libfuse would detach whatever is at the path, such as the successor of a
  // lazily unmounted daemon.
  const bool must_unmount =
      location && SystemRuntime::has_stop_signal() && location->is_at_path();
  if (!location || must_unmount) fuse_session_unmount(session);
  fuse_session_destroy(session);
  if (is_adopted && must_unmount) umount2(location->path.c_str(), MNT_DETACH);
}

Result<KernelSession> mount_session(
    FileSystem& file_system, const std::string& source,
    const std::string& mount_point, std::vector<std::string> flags,
    const std::optional<MountLocation>& dead_mount) {
  flags.push_back("fsname=" + source);
  const auto create = [&](const std::vector<std::string>& all_flags) {
    return dead_mount
               ? create_replacing_session(file_system, *dead_mount, all_flags)
               : create_session(file_system, mount_point, all_flags);
  };
  ASSIGN_OR_RETURN(KernelSession session,
                   needs_block_device_for_syncfs()
                       ? create_block_session(source, flags, create)
                       : create(flags));
  RETURN_IF_ERROR(attach_session(file_system, session,
                                 locate_mount(mount_point),
                                 [] { return Result<void>(); }));
  return session;
}

Result<KernelSession> adopt_session(FileSystem& file_system, int device) {
  KernelSession session = make_session(file_system, /*flags=*/{});
  if (!session || !intercept_replies(session.get(), device)) {
    return make_error(
        ErrorCode::kIoError,
        "cannot create a session: libfuse wrote the cause to stderr");
  }
  session.get_deleter().is_adopted = true;
  return session;
}

Result<void> attach_session(FileSystem& file_system, KernelSession& session,
                            MountLocation location,
                            absl::FunctionRef<Result<void>()> acquire_mount) {
  std::promise<bool> acquisition;
  location.clone_path = clone_mount(
      location,
      [is_acquired = acquisition.get_future().share(),
       open_markers = file_system.sync_barrier.prepare_markers(
           fuse_session_fd(session.get()))](const MountLocation& mount) {
        if (is_acquired.get()) open_markers(mount);
      });
  const Result<void> acquired = acquire_mount();
  acquisition.set_value(!acquired.has_error());
  if (acquired.has_error()) return acquired.get_error();
  session.get_deleter().location = location;
  file_system.writeback.set_mount(location, session.get(),
                                  file_system.sync_barrier);
  file_system.barrier.set_mount(location);
  file_system.origins.set_mount(location);
  file_system.kernel_inodes.set_mount(location);

  file_system.attribute_cache.set_session(session.get());
  file_system.device_descriptor = fuse_session_fd(session.get());
  return {};
}

void release_connection(int device) {
  const struct statx device_status = read_cached_status(device);
  const Descriptor placeholder(open("/", O_PATH | O_CLOEXEC));
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/thread-self/fd", error);
       entry != end(entry); entry.increment(error)) {
    const int number = std::stoi(entry->path().filename());
    const struct statx status = read_cached_status(number);
    if (S_ISCHR(status.stx_mode) &&
        status.stx_rdev_major == device_status.stx_rdev_major &&
        status.stx_rdev_minor == device_status.stx_rdev_minor) {
      dup3(placeholder.get(), number, O_CLOEXEC);
    }
  }
}

}  // namespace arenafs::fuse
