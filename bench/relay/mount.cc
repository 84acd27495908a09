// Names are handled directly in the working directory, at no cost. Only the
// data crosses TCP. A file is written or read once, from start to end.
#include <fcntl.h>
#include <fmt/core.h>
#include <fuse.h>
#include <isa-l/crc64.h>
#include <sys/xattr.h>

#include <cstring>
#include <filesystem>
#include <map>
#include <memory>
#include <utility>

#include "bench/relay/stream.h"

namespace arenafs::bench::relay {
namespace {

// Holds deleted files, whose pages new files reuse as a LUN's would be reused.
constexpr const char* kPoolDirectory = "pool";

struct Handle {
  Descriptor connection{create_socket()};
  bool has_pending_writes = false;
  off_t offset = 0;
  off_t file_size = 0;
  uint64_t checksum = 0;

  void advance_stream(const void* data, size_t size, off_t expected_offset) {
    if (offset != expected_offset)
      throw std::system_error(ESPIPE, std::generic_category());
    checksum = crc64_ecma_refl(checksum,
                               static_cast<const unsigned char*>(data), size);
    offset += size;
  }

  void verify_checksum() const {
    uint64_t expected = 0;
    connection.receive_bytes(&expected, sizeof(expected));
    if (expected != checksum)
      throw std::system_error(EIO, std::generic_category());
  }
};

Handle& get_handle(const fuse_file_info* file) {
  return *reinterpret_cast<Handle*>(file->fh);
}

std::string get_local_path(const char* path) {
  return fmt::format(".{}", path);
}

// Converts the exceptions of `Function` to negative error numbers.
template <auto Function, typename... Arguments>
int run_operation(Arguments... arguments) try {
  return Function(arguments...);
} catch (const std::system_error& error) {
  return -error.code().value();
}

int get_attributes(const char* path, struct stat* attributes,
                   fuse_file_info* /*file*/) {
  check_result(stat(get_local_path(path).c_str(), attributes), "stat");
  off_t size = kTrailerSize;
  getxattr(get_local_path(path).c_str(), kSizeAttributeName, &size,
           sizeof(size));
  attributes->st_size = size - kTrailerSize;
  return 0;
}

int create_directory(const char* path, mode_t mode) {
  return check_result(mkdir(get_local_path(path).c_str(), mode), "mkdir");
}

int remove_file(const char* path) {
  struct stat attributes {};
  get_attributes(path, &attributes, nullptr);
  std::filesystem::rename(
      get_local_path(path),
      fmt::format("{}/{}", kPoolDirectory, attributes.st_ino));
  return 0;
}

int open_file(const char* path, fuse_file_info* file) {
  auto handle = std::make_unique<Handle>();
  check_result(
      connect(handle->connection.get(),
              static_cast<const sockaddr*>(fuse_get_context()->private_data),
              sizeof(sockaddr_in)),
      "connect");
  StreamHeader header{.is_write = (file->flags & O_ACCMODE) != O_RDONLY};
  get_local_path(path).copy(header.path.data(), header.path.size());
  handle->connection.write_bytes(&header, sizeof(header));
  struct stat attributes {};
  get_attributes(path, &attributes, nullptr);
  handle->file_size = attributes.st_size;
  handle->has_pending_writes = header.is_write;
  file->direct_io = 1;
  file->fh = reinterpret_cast<uint64_t>(handle.release());
  return 0;
}

int create_file(const char* path, mode_t mode, fuse_file_info* file) {
  const std::string local_path = get_local_path(path);
  // The largest file needs the fewest new pages.
  std::multimap<uintmax_t, std::filesystem::path, std::greater<>> paths_by_size;
  for (const auto& entry :
       std::filesystem::directory_iterator(kPoolDirectory)) {
    std::error_code error;
    paths_by_size.emplace(entry.file_size(error), entry.path());
  }
  for (const auto& [size, pool_path] : paths_by_size) {
    if (rename(pool_path.c_str(), local_path.c_str()) == 0) break;
  }
  const Descriptor created(open(local_path.c_str(), O_CREAT | O_WRONLY, mode));
  return open_file(path, file);
}

int write_data(const char* /*path*/, const char* data, size_t size,
               off_t offset, fuse_file_info* file) {
  Handle& handle = get_handle(file);
  handle.advance_stream(data, size, offset);
  handle.connection.write_bytes(data, size);
  return size;
}

int read_data(const char* /*path*/, char* data, size_t size, off_t offset,
              fuse_file_info* file) {
  Handle& handle = get_handle(file);
  if (offset >= handle.file_size) return 0;
  size = handle.connection.receive_bytes(
      data, std::min<size_t>(size, handle.file_size - offset));
  handle.advance_stream(data, size, offset);
  if (handle.offset == handle.file_size) handle.verify_checksum();
  return size;
}

int flush_file(const char* /*path*/, fuse_file_info* file) {
  Handle& handle = get_handle(file);
  if (!std::exchange(handle.has_pending_writes, false)) return 0;
  const uint64_t trailer = handle.checksum;
  write_data(nullptr, reinterpret_cast<const char*>(&trailer), kTrailerSize,
             handle.offset, file);
  check_result(shutdown(handle.connection.get(), SHUT_WR), "shutdown");
  handle.verify_checksum();
  return 0;
}

int release_file(const char* /*path*/, fuse_file_info* file) {
  delete &get_handle(file);
  return 0;
}

}  // namespace

int run_mount(const char* mount_point, const sockaddr_in& server_address) {
  std::filesystem::create_directory(kPoolDirectory);
  fuse_operations operations{};
  operations.init = [](fuse_conn_info* /*connection*/, fuse_config* config) {
    config->hard_remove = 1;
    return fuse_get_context()->private_data;
  };
  operations.getattr = run_operation<get_attributes>;
  operations.mkdir = run_operation<create_directory>;
  operations.unlink = run_operation<remove_file>;
  operations.open = run_operation<open_file>;
  operations.create = run_operation<create_file>;
  operations.write = run_operation<write_data>;
  operations.read = run_operation<read_data>;
  operations.flush = run_operation<flush_file>;
  operations.release = release_file;
  fuse_args arguments{};
  fuse_opt_add_arg(&arguments, "arenafs-relay");
  sockaddr_in address = server_address;
  fuse* const session =
      fuse_new(&arguments, &operations, sizeof(operations), &address);
  if (session == nullptr || fuse_mount(session, mount_point) != 0) return 1;
  return fuse_loop_mt(session, fuse_loop_cfg_create()) == 0 ? 0 : 1;
}

}  // namespace arenafs::bench::relay
