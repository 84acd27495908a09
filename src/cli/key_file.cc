#include "cli/key_file.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "config/local_file.h"

namespace arenafs {

namespace fs = std::filesystem;

namespace {

// The process of a mount exits shortly after its unmount.
constexpr auto kNameLockPollInterval = std::chrono::milliseconds(50);
constexpr int kNameLockPollCount = 100;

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

}  // namespace

fs::path get_key_path(const Config& config, const std::string& name) {
  return fs::path(config.key_directory) / (name + ".key");
}

Result<Key> load_key(const Config& config, const std::string& name) {
  const fs::path path = get_key_path(config, name);
  Result<std::string> contents = read_local_file(path, kKiB);
  if (contents.has_error(ErrorCode::kNotFound)) {
    return make_error(ErrorCode::kNotFound,
                      "key file {} does not exist: copy it from the machine "
                      "on which `arenafs keygen` created it",
                      path.string());
  }
  ASSIGN_OR_RETURN(std::string text, std::move(contents));
  absl::StripAsciiWhitespace(&text);

  Key key{};
  if (text.size() != 2 * key.size() ||
      sodium_hex2bin(key.data(), key.size(), text.data(), text.size(), nullptr,
                     nullptr, nullptr) != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "key file {} is invalid: expected {} hexadecimal digits",
                      path.string(), 2 * key.size());
  }
  if ((fs::status(path).permissions() & fs::perms::others_read) !=
      fs::perms::none) {
    spdlog::warn("key file {} is readable by all users: run chmod 600 on it",
                 path.string());
  }
  return key;
}

Result<Key> load_cluster_key(const Config& config) {
  return load_key(config, kClusterKeyName);
}

Result<Credentials> load_member_credentials(const Config& config,
                                            const Principal& principal) {
  ASSIGN_OR_RETURN(const Key key, load_key(config, principal.name));
  return Credentials{config.volume_id, principal, key};
}

Result<Descriptor> lock_member_name(const Config& config,
                                    const std::string& name,
                                    bool must_be_unused) {
  // A key in a pipe, or on a file system without locks, only lacks the mark.
  Descriptor file(open(get_key_path(config, name).c_str(),
                       O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  for (int count = 0; must_be_unused && has_machine_lock(file); ++count) {
    if (count == kNameLockPollCount) {
      return make_error(
          ErrorCode::kBusy,
          "name={} is in use by another mount of volume {} on this machine",
          name, config.volume_id);
    }
    std::this_thread::sleep_for(kNameLockPollInterval);
  }
  struct flock lock = make_machine_lock(F_RDLCK);
  fcntl(file.get(), F_OFD_SETLK, &lock);
  return file;
}

Result<void> store_key(const Config& config, const std::string& name,
                       const Key& key) {
  RETURN_IF_ERROR(create_local_directory(config.key_directory));
  return create_local_file(get_key_path(config, name),
                           fmt::format("{:02x}\n", fmt::join(key, "")), 0600);
}

}  // namespace arenafs
