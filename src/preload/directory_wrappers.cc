// Directory streams. One on a mount is a valid stream of libc, because a
// program can pass it to code that bypasses this library. readdir(3) fills its
// buffer from the table if it can.
#include <dirent.h>
#include <fcntl.h>
#include <pthread.h>

#include <cerrno>
#include <cstdlib>
#include <new>

#include "preload/interposition.h"
#include "preload/path_opener.h"
#include "preload/path_resolver.h"

namespace arenafs::preload {
namespace {

static_assert(sizeof(dirent) == sizeof(dirent64));

// The fields of glibc's DIR, which its buffer follows.
struct StreamHeader {
  int descriptor = -1;
  int lock = 0;
  size_t capacity = 0;
  size_t size = 0;
  size_t position = 0;
  // The d_off of the last returned entry.
  off_t offset = 0;
  int error_number = 0;
};

// Whether a stream of libc has shown that layout.
constinit std::atomic<bool> is_layout_verified;

// Keeps errno.
bool verify_layout() {
  if (is_layout_verified) return true;
  const int saved_errno = errno;
  if (DIR* const stream =
          GET_NEXT_FUNCTION(opendir, opendir)("/proc/thread-self/ns")) {
    const dirent* const entry = GET_NEXT_FUNCTION(readdir, readdir)(stream);
    const auto* const header = reinterpret_cast<const StreamHeader*>(stream);
    if (static_cast<const void*>(entry) == header + 1 &&
        header->descriptor == dirfd(stream) && header->lock == 0 &&
        header->position == entry->d_reclen &&
        header->size > header->position && header->capacity > header->size &&
        header->offset == entry->d_off) {
      is_layout_verified = true;
    }
    closedir(stream);
  }
  errno = saved_errno;
  return is_layout_verified;
}

class DirectoryStream {
 public:
  // Returns null for a stream that libc has created.
  static DirectoryStream* find_stream(DIR* stream) {
    return is_layout_verified && stream != nullptr &&
                   reinterpret_cast<StreamHeader*>(stream)->capacity ==
                       kCapacity
               ? reinterpret_cast<DirectoryStream*>(stream)
               : nullptr;
  }

  // As fdopendir(3), but without its fstat(2), which is a request. Requires
  // verify_layout(), and that `descriptor` is at offset zero.
  static DIR* create_stream(int descriptor) {
    void* const memory = std::malloc(sizeof(DirectoryStream));
    if (memory == nullptr) return nullptr;
    return reinterpret_cast<DIR*>(new (memory) DirectoryStream(descriptor));
  }

  dirent* read_entry() {
    pthread_mutex_lock(&mutex_);
    const bool is_empty = header_.position >= header_.size;
    if (is_empty && header_.offset == 0) fill_buffer();
    const bool is_at_end =
        is_empty && header_.size > 0 && header_.offset == end_offset_;
    dirent* const entry =
        is_at_end
            ? nullptr
            : GET_NEXT_FUNCTION(readdir, readdir)(reinterpret_cast<DIR*>(this));
    pthread_mutex_unlock(&mutex_);
    return entry;
  }

 private:
  // That of libc's streams is a multiple of the block size.
  static constexpr size_t kCapacity = shared_cache::Table::kMaxValueSize + 8;

  explicit DirectoryStream(int descriptor)
      : header_{.descriptor = descriptor, .capacity = kCapacity} {}

  // Has the effects of a getdents64(2) of the whole directory, or none.
  void fill_buffer() {
    end_offset_ = -1;
    PathResolver resolver;
    if (resolver.resolve_call({.directory = header_.descriptor,
                               .path = "",
                               .options = {shared_cache::WalkGoal::kListing},
                               .allows_empty_path = true,
                               .content_buffer = buffer_}) !=
        Resolution::kFound) {
      return;
    }
    off_t offset = 0;
    for (size_t position = 0; position < resolver.content_size;) {
      const auto& entry = reinterpret_cast<const dirent&>(buffer_[position]);
      offset = entry.d_off;
      position += entry.d_reclen;
    }
    if (syscall(SYS_lseek, header_.descriptor, offset, SEEK_SET) < 0) return;
    header_.position = 0;
    header_.size = resolver.content_size;
    end_offset_ = offset;
  }

  StreamHeader header_;
  std::array<char, kCapacity> buffer_;
  pthread_mutex_t mutex_ = PTHREAD_MUTEX_INITIALIZER;
  // The d_off of the last entry of a listing from the table.
  off_t end_offset_ = -1;
};

}  // namespace

extern "C" {

DIR* wrap_opendir(const char* path) {
  const std::optional<int> descriptor = open_path(
      AT_FDCWD, path, O_RDONLY | O_NONBLOCK | O_DIRECTORY | O_CLOEXEC, 0);
  if (!descriptor) return GET_NEXT_FUNCTION(wrap_opendir, opendir)(path);
  if (*descriptor < 0) return nullptr;
  DIR* const stream =
      verify_layout() ? DirectoryStream::create_stream(*descriptor)
                      : GET_NEXT_FUNCTION(fdopendir, fdopendir)(*descriptor);
  if (stream == nullptr) close_descriptor(*descriptor);
  return stream;
}

DIR* wrap_fdopendir(int descriptor) {
  const int saved_errno = errno;
  // lseek(2) also fails for O_PATH.
  if (descriptor >= 0 && is_directory_on_mount(descriptor) && verify_layout() &&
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
  return own != nullptr ? own->read_entry()
                        : GET_NEXT_FUNCTION(wrap_readdir, readdir)(stream);
}

}  // extern "C"

EXPORT_FUNCTION(wrap_opendir, opendir);
EXPORT_FUNCTION(wrap_fdopendir, fdopendir);
EXPORT_FUNCTION(wrap_readdir, readdir);
EXPORT_FUNCTION(wrap_readdir, readdir64);

}  // namespace arenafs::preload
