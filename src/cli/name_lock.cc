#include "cli/name_lock.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include <set>
#include <thread>

#include "cli/key_file.h"
#include "cli/mount_entries.h"
#include "config/local_file.h"
#include "net/keyed_hash.h"
#include "protocol/mount_source.h"

namespace arenafs {
namespace {

namespace fs = std::filesystem;

// The process of a mount exits shortly after its unmount.
constexpr auto kReleaseTimeout = std::chrono::seconds(5);
constexpr auto kPollInterval = std::chrono::milliseconds(50);

// Returns a lock on a byte that is specific to this boot of this machine,
// because several machines can share the key directory.
struct flock make_machine_lock(int16_t type) {
  const Result<std::string> boot_id =
      read_local_file("/proc/sys/kernel/random/boot_id", kKiB);
  struct flock lock {};
  lock.l_type = type;
  lock.l_len = 1;
  if (!boot_id.has_error()) {
    lock.l_start = std::hash<std::string>()(boot_id.get_value()) >> 2;
  }
  return lock;
}

bool has_machine_lock(const Descriptor& file) {
  struct flock lock = make_machine_lock(F_WRLCK);
  return fcntl(file.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

// An unreadable `directory` counts as empty.
std::vector<fs::path> list_entry_paths(const fs::path& directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end;
       !error && entry != end; entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

// Returns an empty path on failure.
fs::path read_link_target(const fs::path& link) {
  std::error_code error;
  return fs::read_symlink(link, error);
}

std::vector<fs::path> list_other_processes() {
  // getpid() differs if /proc belongs to another PID namespace.
  const fs::path own_id = read_link_target("/proc/self");
  std::vector<fs::path> directories = list_entry_paths("/proc");
  std::erase_if(directories, [&](const fs::path& directory) {
    const std::string name = directory.filename();
    return name == own_id || name.find_first_not_of("0123456789") == 0;
  });
  return directories;
}

// Only reads links, because stat would block on a paused mount.
std::optional<std::string> find_memory_file_holder(const std::string& name) {
  const fs::path target = fmt::format("/memfd:{} (deleted)", name);
  for (const fs::path& process : list_other_processes()) {
    for (const fs::path& link : list_entry_paths(process / "fd")) {
      if (read_link_target(link) == target) return process.filename();
    }
  }
  return std::nullopt;
}

// Describes the mounts of `source` that only other mount namespaces have. Each
// keeps its daemon running after the unmount in this one.
std::string describe_remaining_mounts(const std::string& source) {
  std::vector<fs::path> processes = list_other_processes();
  processes.insert(processes.begin(), "/proc/self");
  std::set<fs::path> namespaces;
  std::set<dev_t> own_devices;
  std::string description;
  for (const fs::path& process : processes) {
    if (!namespaces.insert(read_link_target(process / "ns/mnt")).second)
      continue;
    const std::string process_id = process.filename();
    const auto entries = read_mount_entries(process_id);
    if (entries.has_error()) continue;
    for (const MountEntry& entry : entries.get_value()) {
      if (process_id == "self") own_devices.insert(entry.device);
      if (entry.source != source || own_devices.contains(entry.device))
        continue;
      description += fmt::format(
          "; the mount namespace of pid={} still has the volume at {}",
          process_id, entry.mount_point);
    }
  }
  return description;
}

Error make_name_in_use_error(const Config& config, const std::string& name,
                             const std::optional<std::string>& holder_id) {
  return make_error(
      ErrorCode::kBusy,
      "name={} is in use by another mount of volume {} on this machine{}{}",
      name, config.volume_id,
      holder_id ? fmt::format(
                      ", whose daemon has pid={} and stops cleanly at SIGTERM",
                      *holder_id)
                : "",
      describe_remaining_mounts(get_mount_source(config.volume_id)));
}

}  // namespace

Result<NameLock> lock_member_name(const Config& config,
                                  const Credentials& credentials,
                                  bool must_be_unused) {
  const std::string& name = credentials.principal.name;
  const std::string memory_file_name = fmt::format(
      "arenafs-{:02x}",
      fmt::join(compute_keyed_hash(credentials.key, {"name lock"}), ""));
  // A key in a pipe, or on a file system without locks, only lacks its lock.
  Descriptor key_file(open(get_key_path(config, name).c_str(),
                           O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  const auto deadline = std::chrono::steady_clock::now() + kReleaseTimeout;
  while (true) {
    // Both marks precede their tests, so that a concurrent command sees them.
    struct flock lock = make_machine_lock(F_RDLCK);
    fcntl(key_file.get(), F_OFD_SETLK, &lock);
    if (Descriptor memory_file(
            memfd_create(memory_file_name.c_str(), MFD_CLOEXEC));
        !must_be_unused || (!has_machine_lock(key_file) &&
                            !find_memory_file_holder(memory_file_name))) {
      return NameLock{std::move(key_file), std::move(memory_file)};
    }
    lock.l_type = F_UNLCK;
    fcntl(key_file.get(), F_OFD_SETLK, &lock);
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_name_in_use_error(config, name,
                                    find_memory_file_holder(memory_file_name));
    }
    // Different delays keep two commands from colliding again.
    std::this_thread::sleep_for(kPollInterval +
                                std::chrono::milliseconds(getpid() % 16));
  }
}

}  // namespace arenafs
