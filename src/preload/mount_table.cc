#include "preload/mount_table.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>

#include "preload/fork_deferral.h"

namespace arenafs::preload {
namespace {

constexpr size_t kMaxTextSize = 16 * 1024 * 1024;

// Removes the text up to `separator`, and the separator.
std::string_view take_field(std::string_view& text, char separator = ' ') {
  const std::string_view field(text.data(),
                               std::min(text.find(separator), text.size()));
  text.remove_prefix(std::min(field.size() + 1, text.size()));
  return field;
}

uint64_t parse_number(std::string_view text, int base = 10) {
  uint64_t number = 0;
  std::from_chars(text.begin(), text.end(), number, base);
  return number;
}

bool has_option(std::string_view options, std::string_view option) {
  while (!options.empty()) {
    if (take_field(options, ',') == option) return true;
  }
  return false;
}

// Decodes the octal escapes. Returns false if the path is too long.
bool set_mount_point(Mount& mount, std::string_view text) {
  if (text == "/") return false;
  while (!text.empty()) {
    if (mount.path_length + 1 == mount.path.size()) return false;
    const bool is_escape = text.size() >= 4 && text[0] == '\\';
    mount.path[mount.path_length++] =
        is_escape ? static_cast<char>(parse_number({text.data() + 1, 3}, 8))
                  : text[0];
    text.remove_prefix(is_escape ? 4 : 1);
  }
  return true;
}

}  // namespace

void MountTable::refresh_mounts() {
  pollfd event{watch_.get_verified_number(), POLLPRI};
  timespec timeout{};
  if (event.fd >= 0 &&
      syscall(SYS_ppoll, &event, 1, &timeout, nullptr, 0) == 0) {
    return;
  }
  clear_mounts();
  const ForkDeferral deferral;
  if (!deferral.is_active()) return;
  // malloc(3) can be what has called the library.
  void* const buffer = mmap(nullptr, kMaxTextSize, PROT_READ | PROT_WRITE,
                            MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (buffer == MAP_FAILED) return;
  // A huge page would take longer to clear than the text to read.
  madvise(buffer, kMaxTextSize, MADV_NOHUGEPAGE);
  char* const text = static_cast<char*>(buffer);
  const int descriptor =
      open_descriptor(AT_FDCWD, "/proc/thread-self/mountinfo", O_RDONLY);
  size_t size = 0;
  int64_t count = 0;
  while ((count = syscall(SYS_read, descriptor, text + size,
                          kMaxTextSize - size)) > 0) {
    size += count;
  }
  if (count == 0 && size < kMaxTextSize) parse_mounts({text, size});
  munmap(buffer, kMaxTextSize);
  if (mount_count_ == 0) {
    close_descriptor(descriptor);
  } else if (!watch_.adopt_descriptor(descriptor)) {
    mount_count_ = 0;
  }
}

void MountTable::clear_mounts() {
  for (Mount& mount : get_mounts()) mount.memory.unmap_memory();
  mount_count_ = 0;
  stop_watching();
}

Mount* MountTable::find_by_id(uint64_t mount_id) {
  for (Mount& mount : get_mounts()) {
    if (mount.id == mount_id) return &mount;
  }
  return nullptr;
}

Mount* MountTable::find_by_path(std::string_view absolute_path) {
  for (Mount& mount : get_mounts()) {
    const size_t length = mount.path_length;
    if (absolute_path.size() > length && absolute_path[length] == '/' &&
        std::memcmp(absolute_path.data(), mount.path.data(), length) == 0) {
      return &mount;
    }
  }
  return nullptr;
}

void MountTable::parse_mounts(std::string_view text) {
  for (std::string_view rest = text; !rest.empty();) {
    parse_line(take_field(rest, '\n'));
  }
  // A rename on another node moves a submount without an event, so its path
  // cannot be excluded alone.
  while (!text.empty()) {
    std::string_view line = take_field(text, '\n');
    take_field(line);
    if (Mount* parent = find_by_id(parse_number(take_field(line)))) {
      *parent = mounts_[--mount_count_];
    }
  }
}

// See proc_pid_mountinfo(5).
void MountTable::parse_line(std::string_view line) {
  const uint64_t id = parse_number(take_field(line));
  for (int index = 0; index < 3; ++index) take_field(line);
  const std::string_view mount_point = take_field(line);
  const std::string_view options = take_field(line);
  while (!line.empty() && take_field(line) != "-") continue;
  const std::string_view type = take_field(line);
  if ((type != "fuse.arenafs" && type != "fuseblk.arenafs") ||
      has_option(options, "idmapped") || has_option(options, "nosymfollow") ||
      mount_count_ == mounts_.size()) {
    return;
  }
  Mount& mount = mounts_[mount_count_];
  mount = {.id = id, .is_noexec = has_option(options, "noexec")};
  if (set_mount_point(mount, mount_point)) ++mount_count_;
}

}  // namespace arenafs::preload
