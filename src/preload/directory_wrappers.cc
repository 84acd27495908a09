// Directory streams. One on a mount has a real descriptor, and takes its
// entries from the table if it can.
#include <dirent.h>
#include <fcntl.h>
#include <pthread.h>

#include <cerrno>
#include <cstdlib>
#include <new>
#include <utility>

#include "preload/interposition.h"
#include "preload/path_opener.h"
#include "preload/path_resolver.h"

namespace arenafs::preload {
namespace {

static_assert(sizeof(dirent) == sizeof(dirent64));

class DirectoryStream {
 public:
  // Returns null for a stream of libc, which starts with its descriptor.
  static DirectoryStream* find_stream(DIR* stream) {
    int first_field = 0;
    if (stream != nullptr) std::memcpy(&first_field, stream, sizeof(int));
    return first_field == kMarker ? reinterpret_cast<DirectoryStream*>(stream)
                                  : nullptr;
  }

  // Returns null without memory. `descriptor` must be at offset zero.
  static DIR* create_stream(int descriptor) {
    void* const memory = std::malloc(sizeof(DirectoryStream));
    if (memory == nullptr) return nullptr;
    return reinterpret_cast<DIR*>(new (memory) DirectoryStream(descriptor));
  }

  int get_descriptor() const { return descriptor_; }
  off_t get_offset() const { return offset_; }

  // Also copies the entry to `copy`, unless that is null.
  dirent* read_entry(dirent* copy) {
    pthread_mutex_lock(&mutex_);
    dirent* entry = nullptr;
    if (position_ < size_ || fill_buffer()) {
      entry = reinterpret_cast<dirent*>(&buffer_[position_]);
      position_ += entry->d_reclen;
      offset_ = entry->d_off;
      if (copy != nullptr) {
        std::memcpy(copy, entry,
                    offsetof(dirent, d_name) + std::strlen(entry->d_name) + 1);
      }
    }
    pthread_mutex_unlock(&mutex_);
    return entry;
  }

  void set_offset(off_t offset) {
    pthread_mutex_lock(&mutex_);
    syscall(SYS_lseek, descriptor_, offset, SEEK_SET);
    offset_ = offset;
    position_ = size_ = 0;
    is_complete_ = false;
    pthread_mutex_unlock(&mutex_);
  }

 private:
  static constexpr int kMarker = -0x41524e41;

  explicit DirectoryStream(int descriptor) : descriptor_(descriptor) {}

  bool fill_buffer() {
    if (is_complete_) return false;
    position_ = size_ = 0;
    PathResolver resolver;
    if (offset_ == 0 &&
        resolver.resolve_call({.directory = descriptor_,
                               .path = "",
                               .options = {shared_cache::WalkGoal::kListing},
                               .allows_empty_path = true,
                               .content_buffer = buffer_}) ==
            Resolution::kFound) {
      size_ = resolver.content_size;
      return is_complete_ = true;
    }
    const int saved_errno = errno;
    const int64_t size =
        syscall(SYS_getdents64, descriptor_, buffer_.data(), buffer_.size());
    // As in libc, a removed directory is empty.
    if (size < 0 && errno == ENOENT) errno = saved_errno;
    if (size > 0) size_ = size;
    return size > 0;
  }

  const int marker_ = kMarker;
  const int descriptor_;
  pthread_mutex_t mutex_ = PTHREAD_MUTEX_INITIALIZER;
  // The buffer ends with the directory's last entry.
  bool is_complete_ = false;
  off_t offset_ = 0;
  size_t position_ = 0;
  size_t size_ = 0;
  alignas(dirent) std::array<char, shared_cache::Table::kMaxValueSize> buffer_;
};

}  // namespace

extern "C" {

DIR* wrap_opendir(const char* path) {
  const std::optional<int> descriptor = open_path(
      AT_FDCWD, path, O_RDONLY | O_NONBLOCK | O_DIRECTORY | O_CLOEXEC, 0);
  if (!descriptor) return GET_NEXT_FUNCTION(wrap_opendir, opendir)(path);
  if (*descriptor < 0) return nullptr;
  DIR* const stream = DirectoryStream::create_stream(*descriptor);
  if (stream == nullptr) {
    close_descriptor(*descriptor);
    errno = ENOMEM;
  }
  return stream;
}

DIR* wrap_fdopendir(int descriptor) {
  const int saved_errno = errno;
  // lseek(2) also fails for O_PATH.
  if (descriptor >= 0 && is_directory_on_mount(descriptor) &&
      syscall(SYS_lseek, descriptor, 0, SEEK_CUR) == 0 &&
      syscall(SYS_fcntl, descriptor, F_SETFD, FD_CLOEXEC) == 0) {
    errno = saved_errno;
    return DirectoryStream::create_stream(descriptor);
  }
  errno = saved_errno;
  return GET_NEXT_FUNCTION(wrap_fdopendir, fdopendir)(descriptor);
}

dirent* wrap_readdir(DIR* stream) {
  DirectoryStream* const own = DirectoryStream::find_stream(stream);
  return own != nullptr ? own->read_entry(nullptr)
                        : GET_NEXT_FUNCTION(wrap_readdir, readdir)(stream);
}

int wrap_readdir_r(DIR* stream, dirent* entry, dirent** result) {
  DirectoryStream* const own = DirectoryStream::find_stream(stream);
  if (own == nullptr) {
    return GET_NEXT_FUNCTION(wrap_readdir_r, readdir_r)(stream, entry, result);
  }
  const int saved_errno = std::exchange(errno, 0);
  *result = own->read_entry(entry) != nullptr ? entry : nullptr;
  return std::exchange(errno, saved_errno);
}

int wrap_closedir(DIR* stream) {
  DirectoryStream* const own = DirectoryStream::find_stream(stream);
  if (own == nullptr) return GET_NEXT_FUNCTION(wrap_closedir, closedir)(stream);
  const int descriptor = own->get_descriptor();
  std::free(own);
  return syscall(SYS_close, descriptor);
}

int wrap_dirfd(DIR* stream) {
  const DirectoryStream* const own = DirectoryStream::find_stream(stream);
  return own != nullptr ? own->get_descriptor()
                        : GET_NEXT_FUNCTION(wrap_dirfd, dirfd)(stream);
}

off_t wrap_telldir(DIR* stream) {
  const DirectoryStream* const own = DirectoryStream::find_stream(stream);
  return own != nullptr ? own->get_offset()
                        : GET_NEXT_FUNCTION(wrap_telldir, telldir)(stream);
}

void wrap_seekdir(DIR* stream, off_t offset) {
  DirectoryStream* const own = DirectoryStream::find_stream(stream);
  if (own != nullptr) return own->set_offset(offset);
  GET_NEXT_FUNCTION(wrap_seekdir, seekdir)(stream, offset);
}

void wrap_rewinddir(DIR* stream) {
  DirectoryStream* const own = DirectoryStream::find_stream(stream);
  if (own != nullptr) return own->set_offset(0);
  GET_NEXT_FUNCTION(wrap_rewinddir, rewinddir)(stream);
}

}  // extern "C"

EXPORT_FUNCTION(wrap_opendir, opendir);
EXPORT_FUNCTION(wrap_fdopendir, fdopendir);
EXPORT_FUNCTION(wrap_closedir, closedir);
EXPORT_FUNCTION(wrap_dirfd, dirfd);
EXPORT_FUNCTION(wrap_telldir, telldir);
EXPORT_FUNCTION(wrap_seekdir, seekdir);
EXPORT_FUNCTION(wrap_rewinddir, rewinddir);
EXPORT_FUNCTION(wrap_readdir, readdir);
EXPORT_FUNCTION(wrap_readdir, readdir64);
EXPORT_FUNCTION(wrap_readdir_r, readdir_r);
EXPORT_FUNCTION(wrap_readdir_r, readdir64_r);

}  // namespace arenafs::preload
