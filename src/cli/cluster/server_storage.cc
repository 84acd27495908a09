#include "cli/cluster/server_storage.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>

#include "block_server/records.h"

namespace arenafs {

bool is_file_locked(const std::filesystem::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (descriptor < 0) return false;
  const absl::Cleanup close_file = [descriptor] { close(descriptor); };
  return flock(descriptor, LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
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

}  // namespace arenafs
