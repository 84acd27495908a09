#include "cli/cluster/server_storage.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <climits>

#include "block_server/records/records.h"
#include "config/config_file.h"
#include "config/local_file.h"

namespace arenafs {
namespace {

namespace fs = std::filesystem;

// Fails if another cluster, in `directory`, has storage of `config`.
Result<void> check_separate_storage(const ClusterLayout& layout,
                                    const Config& config,
                                    const fs::path& directory) {
  std::error_code ignored;
  if (fs::equivalent(directory, layout.get_directory(), ignored)) return {};
  const Result<Config> other_config =
      load_config(ClusterLayout(directory).get_config_path());
  if (other_config.has_error()) return {};
  for (const ProcessSpec& other : list_servers(other_config.get_value())) {
    for (const ProcessSpec& server : list_servers(config)) {
      if (!fs::equivalent(server.lock_path, other.lock_path, ignored)) continue;
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} is a copy of {}, which also uses {}: remove one of "
                        "them, or copy the storage and change its paths in {}",
                        layout.get_directory().string(), directory.string(),
                        server.lock_path.string(),
                        layout.get_config_path().string());
    }
  }
  return {};
}

// Records the inode number of the cluster's directory, which a rename keeps and
// a copy does not, and the LUNs outside it. Fails if one of them was recorded
// with another number.
Result<void> claim_external_luns(const ClusterLayout& layout,
                                 const Config& config) {
  const std::string directory = layout.get_directory();
  const std::string record_path = directory + "/.external-luns";
  struct stat status {};
  if (stat(directory.c_str(), &status) != 0) {
    return make_error(ErrorCode::kIoError, "cannot stat {}", directory);
  }
  const Result<std::string> previous = read_local_file(record_path, 16 * kMiB);
  std::string record = fmt::format("{}\n", status.st_ino);
  const bool is_copy =
      !previous.has_error() && !previous.get_value().starts_with(record);
  for (const BlockServerConfig& server : config.block_servers) {
    for (const LunConfig& lun : server.luns) {
      if (lun.path.starts_with(directory + "/")) continue;
      record += lun.path + "\n";
      if (is_copy &&
          absl::StrContains(previous.get_value(), "\n" + lun.path + "\n")) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "{} is a copy of a cluster that uses {}: copy the "
                          "storage and change its paths in {}, or remove {} if "
                          "the original no longer exists",
                          directory, lun.path,
                          layout.get_config_path().string(), record_path);
      }
    }
  }
  if (!previous.has_error() && previous.get_value() == record) return {};
  std::error_code ignored;
  fs::remove(record_path, ignored);
  return create_local_file(record_path, record, 0644);
}

}  // namespace

bool is_file_locked(const std::filesystem::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (descriptor < 0) return false;
  const absl::Cleanup close_file = [descriptor] { close(descriptor); };
  return flock(descriptor, LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

bool is_unused_lun_of_volume(const std::filesystem::path& path,
                             const std::string& volume_id) {
  const int descriptor =
      open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOFOLLOW);
  if (descriptor < 0) return false;
  const absl::Cleanup close_file = [descriptor] { close(descriptor); };
  const Buffer block = Buffer::allocate_zeroed(kBlockSize);
  if (pread(descriptor, block.data(), block.size(), block::kLabelOffset) < 0)
    return false;
  const Result<proto::LunLabel> label = block::decode_label(block.get_span());
  if (label.has_error()) {
    // An interrupted format has written no label, and nothing after the
    // reserved area.
    const bool is_empty =
        std::ranges::count(block.get_span(), std::byte{0}) == kBlockSize &&
        lseek(descriptor, block::kReservedAreaSize, SEEK_DATA) < 0 &&
        errno == ENXIO;
    return is_empty && !is_file_locked(path);
  }
  return label.get_value().volume_id() == volume_id && !is_file_locked(path);
}

Result<void> claim_storage(const ClusterLayout& layout, const Config& config) {
  const fs::path record_path = layout.get_directory() / ".last-directory";
  const Result<std::string> directory = read_local_file(record_path, PATH_MAX);
  if (!directory.has_error()) {
    RETURN_IF_ERROR(
        check_separate_storage(layout, config, directory.get_value()));
  }
  RETURN_IF_ERROR(claim_external_luns(layout, config));
  if (!directory.has_error() &&
      directory.get_value() == layout.get_directory()) {
    return {};
  }
  std::error_code ignored;
  fs::remove(record_path, ignored);
  return create_local_file(record_path, layout.get_directory().string(), 0644);
}

}  // namespace arenafs
