#include "cli/name_lock.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include <thread>

#include "cli/key_file.h"
#include "config/local_file.h"
#include "net/keyed_hash.h"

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
bool has_matching_entry(const fs::path& directory, const auto& predicate) {
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end;
       !error && entry != end; entry.increment(error)) {
    if (predicate(entry->path())) return true;
  }
  return false;
}

// Only reads links, because stat would block on a paused mount.
bool is_memory_file_open_elsewhere(const std::string& name) {
  // getpid() differs if /proc belongs to another PID namespace.
  std::error_code link_error;
  const fs::path own_id = fs::read_symlink("/proc/self", link_error);
  const fs::path target = fmt::format("/memfd:{} (deleted)", name);
  return has_matching_entry("/proc", [&](const fs::path& process_directory) {
    const fs::path process_id = process_directory.filename();
    if (process_id == own_id || process_id == "self" ||
        process_id == "thread-self")
      return false;
    return has_matching_entry(process_directory / "fd",
                              [&](const fs::path& link) {
                                std::error_code error;
                                return fs::read_symlink(link, error) == target;
                              });
  });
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
                            !is_memory_file_open_elsewhere(memory_file_name))) {
      return NameLock{std::move(key_file), std::move(memory_file)};
    }
    lock.l_type = F_UNLCK;
    fcntl(key_file.get(), F_OFD_SETLK, &lock);
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(
          ErrorCode::kBusy,
          "name={} is in use by another mount of volume {} on this machine",
          name, config.volume_id);
    }
    // Different delays keep two commands from colliding again.
    std::this_thread::sleep_for(kPollInterval +
                                std::chrono::milliseconds(getpid() % 16));
  }
}

}  // namespace arenafs
