#include "cli/sync/source_entry.h"

#include <absl/strings/str_split.h>
#include <dirent.h>
#include <fcntl.h>
#include <sys/xattr.h>

#include <algorithm>
#include <climits>
#include <memory>

#include "base/units.h"
#include "metadata/acl.h"

namespace arenafs::tree_sync {
namespace {

Error make_source_error(std::string_view action) {
  return make_error(ErrorCode::kIoError, "cannot {} the source: {}", action,
                    describe_errno(errno));
}

Error make_change_error() {
  return make_error(ErrorCode::kBusy, "the source changed during the copy");
}

// `read_value` takes a buffer and its size, like getxattr(2). Returns nothing
// after a failure, and leaves errno set.
template <typename Function>
std::optional<std::string> read_sized_value(const Function& read_value) {
  while (true) {
    ssize_t size = read_value(nullptr, 0);
    std::string value(std::max<ssize_t>(size, 0), '\0');
    if (size > 0) size = read_value(value.data(), value.size());
    if (size >= 0) return value.substr(0, size);
    if (errno != ERANGE) return std::nullopt;
  }
}

// `path` is used if `entry` has no descriptor.
Result<void> read_extended_attributes(const std::string& path,
                                      SourceEntry& entry) {
  const auto& descriptor = entry.descriptor;
  const auto names = read_sized_value([&](char* buffer, size_t size) {
    return descriptor ? flistxattr(descriptor->get(), buffer, size)
                      : llistxattr(path.c_str(), buffer, size);
  });
  if (!names && errno == ENOTSUP) return {};
  if (!names) return make_source_error("list the extended attributes of");
  const std::vector<std::string> split_names =
      absl::StrSplit(*names, absl::ByChar('\0'), absl::SkipEmpty());
  for (const std::string& name : split_names) {
    if (!name.starts_with("user.") && !name.starts_with("trusted.") &&
        !name.starts_with("security.") && name != metadata::kAccessAclName &&
        name != metadata::kDefaultAclName) {
      entry.has_unsupported_attribute = true;
      continue;
    }
    auto value = read_sized_value([&](char* buffer, size_t size) {
      return descriptor
                 ? fgetxattr(descriptor->get(), name.c_str(), buffer, size)
                 : lgetxattr(path.c_str(), name.c_str(), buffer, size);
    });
    if (!value && errno == ENODATA) continue;
    if (!value) return make_source_error("read an extended attribute of");
    entry.extended_attributes.emplace(name, std::move(*value));
  }
  return {};
}

Result<void> open_entry(int directory, const std::string& name,
                        SourceEntry& entry) {
  // The name can be a FIFO by now.
  constexpr int kFlags = O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC;
  int number = openat(directory, name.c_str(), kFlags | O_NOATIME);
  if (number < 0 && errno == EPERM)
    number = openat(directory, name.c_str(), kFlags);
  if (number < 0) return make_source_error("open");
  entry.descriptor.emplace(number);
  const mode_t type = entry.status.st_mode & S_IFMT;
  if (fstat(number, &entry.status) != 0) return make_source_error("stat");
  if ((entry.status.st_mode & S_IFMT) != type) return make_change_error();
  return {};
}

}  // namespace

Result<SourceEntry> read_source_entry(int directory, const std::string& name) {
  SourceEntry entry;
  if (fstatat(directory, name.c_str(), &entry.status, AT_SYMLINK_NOFOLLOW) != 0)
    return make_source_error("stat");
  const mode_t mode = entry.status.st_mode;
  if (S_ISREG(mode) || S_ISDIR(mode)) {
    RETURN_IF_ERROR(open_entry(directory, name, entry));
  } else if (S_ISLNK(mode)) {
    std::string target(PATH_MAX, '\0');
    const ssize_t size =
        readlinkat(directory, name.c_str(), target.data(), target.size());
    if (size < 0) return make_source_error("read");
    entry.symlink_target = target.substr(0, size);
  }
  RETURN_IF_ERROR(read_extended_attributes(
      fmt::format("/proc/self/fd/{}/{}", directory, name), entry));
  return entry;
}

Result<std::vector<std::string>> list_source_names(int directory) {
  const int copy = fcntl(directory, F_DUPFD_CLOEXEC, 0);
  if (copy < 0) return make_source_error("list");
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(fdopendir(copy), closedir);
  if (!stream) {
    const Descriptor closer(copy);
    return make_source_error("list");
  }
  std::vector<std::string> names;
  while (true) {
    errno = 0;
    // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread has this stream.
    const dirent* entry = readdir(stream.get());
    if (entry == nullptr && errno != 0) return make_source_error("list");
    if (entry == nullptr) return names;
    const std::string_view name = entry->d_name;
    if (name != "." && name != "..") names.emplace_back(name);
  }
}

Result<SourceChunk> SourceReader::read_chunk() {
  const int descriptor = file_.descriptor->get();
  const uint64_t size = file_.status.st_size;
  if (offset_ == data_end_) RETURN_IF_ERROR(find_next_data());
  SourceChunk chunk{.offset = offset_};
  if (offset_ < size) {
    const Buffer buffer = Buffer::allocate(std::min(kMiB, data_end_ - offset_));
    const int64_t length = retry_system_call([&] {
      return pread(descriptor, buffer.data(), buffer.size(),
                   static_cast<off_t>(offset_));
    });
    if (length < 0) return make_source_error("read");
    if (length == 0) return make_change_error();
    chunk.data = buffer.get_slice(0, length);
    offset_ += length;
  }
  chunk.is_last = offset_ == size;
  if (!chunk.is_last) return chunk;
  struct stat status {};
  if (fstat(descriptor, &status) != 0) return make_source_error("stat");
  if (status.st_size != file_.status.st_size ||
      status.st_mtim.tv_sec != file_.status.st_mtim.tv_sec ||
      status.st_mtim.tv_nsec != file_.status.st_mtim.tv_nsec) {
    return make_change_error();
  }
  return chunk;
}

Result<void> SourceReader::find_next_data() {
  const int descriptor = file_.descriptor->get();
  const uint64_t size = file_.status.st_size;
  data_end_ = size;
  if (size <= kBlockSize && file_.status.st_blocks > 0) return {};
  const off_t start = lseek(descriptor, static_cast<off_t>(offset_), SEEK_DATA);
  if (start < 0 && errno == ENXIO) {
    offset_ = size;
    return {};
  }
  // The file system does not report holes.
  if (start < 0 && (errno == EINVAL || errno == ENOTSUP)) return {};
  const off_t end = start < 0 ? start : lseek(descriptor, start, SEEK_HOLE);
  if (end < 0) return make_source_error("seek in");
  if (end <= start) return make_change_error();
  offset_ = std::min<uint64_t>(start, size);
  data_end_ = std::min<uint64_t>(end, size);
  return {};
}

}  // namespace arenafs::tree_sync
