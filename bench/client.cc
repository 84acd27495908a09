#include "bench/client.h"

#include <absl/random/distributions.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <cmath>
#include <cstdio>
#include <filesystem>
#include <utility>

namespace arenafs::bench {
namespace {

constexpr size_t kBufferSize = kMebibyte;
constexpr size_t kBufferAlignment = 4096;
constexpr uint64_t kMinWriteSize = 16 * kKibibyte;
constexpr uint64_t kMinScanlineSize = 512;
constexpr uint64_t kMaxScanlineSize = 64 * kKibibyte;
constexpr uint64_t kMinTileSize = 8 * kKibibyte;
constexpr uint64_t kMaxTileSize = 64 * kKibibyte;
constexpr uint64_t kHeaderSize = 512;
constexpr uint64_t kOffsetTableSize = 1080 * sizeof(uint64_t);

[[noreturn]] void throw_call_error(int error_number, std::string_view call_name,
                                   const std::string& absolute_path,
                                   size_t mount_index) {
  throw OperationError(
      fmt::format("{} {}: {}", call_name, absolute_path,
                  std::generic_category().message(error_number)),
      mount_index, error_number);
}

uint64_t get_distance(uint64_t left, uint64_t right) {
  return std::max(left, right) - std::min(left, right);
}

}  // namespace

// An open file descriptor.
class Client::File {
 public:
  File(Client& client, const std::string& path, size_t mount_index, int flags)
      : client_(client),
        mount_index_(mount_index),
        absolute_path_(client.resolve_path(path, mount_index)),
        descriptor_(open(absolute_path_.c_str(), flags | O_CLOEXEC, 0644)) {
    check_result(descriptor_, "open");
    if (client.options_.is_stdio_used) {
      stream_ = fdopen(descriptor_, flags == O_RDONLY ? "r" : "w");
      check_result(stream_ == nullptr ? -1 : 0, "fdopen");
    }
  }
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File() {
    if (descriptor_ >= 0) close_descriptor();
  }

  // Returns the result of one read, in the client's read buffer.
  std::span<const std::byte> read_range(uint64_t offset, size_t size) {
    std::byte* const data = client_.read_buffer_.data();
    const ssize_t result = stream_ == nullptr
                               ? pread(descriptor_, data, size, offset)
                               : access_stream(offset, [&] {
                                   return fread(data, 1, size, stream_);
                                 });
    check_result(result, "read");
    client_.counters_.read_byte_count += result;
    return client_.read_buffer_.first(result);
  }

  // Reads and verifies up to `size` bytes. Returns 0 at end of file.
  size_t verify_range(ContentId content_id, uint64_t offset, size_t size) {
    const std::span<const std::byte> data = read_range(offset, size);
    check_content(count_wrong_bytes(content_id, offset, data), offset);
    return data.size();
  }

  // Throws for a read that ended at `offset`, `missing_size` bytes early. One
  // that fails partway returns a short count, and the next one gives the error,
  // unless the fault has ended. Only an end of file counts as wrong bytes.
  void check_short_read(uint64_t missing_size, uint64_t offset) {
    if (missing_size == 0) return;
    if (read_range(offset, 1).empty()) check_content(missing_size, offset);
    throw_call_error(EIO, "short read", absolute_path_, mount_index_);
  }

  void write_range(uint64_t offset, std::span<const std::byte> data) {
    while (!data.empty()) {
      const ssize_t result =
          stream_ == nullptr
              ? pwrite(descriptor_, data.data(), data.size(), offset)
              : access_stream(offset, [&] {
                  return fwrite(data.data(), 1, data.size(), stream_);
                });
      check_result(result, "write");
      if (result == 0) {
        throw_call_error(EIO, "zero-length write", absolute_path_,
                         mount_index_);
      }
      client_.counters_.written_byte_count += result;
      offset += result;
      data = data.subspan(result);
    }
  }

  void flush_stream() {
    if (stream_ != nullptr) check_result(fflush(stream_), "fflush");
  }

  void sync_file() {
    flush_stream();
    check_result(fsync(descriptor_), "fsync");
  }

  void close_file() { check_result(close_descriptor(), "close"); }

  void check_content(uint64_t wrong_byte_count, uint64_t offset) const {
    if (wrong_byte_count == 0) return;
    throw OperationError(
        fmt::format("read {} at offset={}: {} wrong, missing or surplus bytes",
                    absolute_path_, offset, wrong_byte_count),
        mount_index_, 0, wrong_byte_count);
  }

 private:
  int close_descriptor() {
    const int descriptor = std::exchange(descriptor_, -1);
    return stream_ == nullptr ? close(descriptor) : fclose(stream_);
  }

  // Returns the byte count of `transfer_data` at `offset`, or -1 with errno.
  ssize_t access_stream(uint64_t offset, const auto& transfer_data) {
    if (offset != stream_offset_ && fseeko(stream_, offset, SEEK_SET) < 0) {
      return -1;
    }
    const size_t size = transfer_data();
    stream_offset_ = offset + size;
    return ferror(stream_) != 0 ? -1 : static_cast<ssize_t>(size);
  }

  void check_result(int64_t result, std::string_view call_name) const {
    if (result < 0) {
      throw_call_error(errno, call_name, absolute_path_, mount_index_);
    }
  }

  Client& client_;
  size_t mount_index_;
  std::string absolute_path_;
  int descriptor_;
  FILE* stream_ = nullptr;
  uint64_t stream_offset_ = 0;
};

FileDescription describe_file(std::string path, uint64_t size,
                              uint64_t version) {
  const ContentId content_id = make_content_id(path, version);
  return {std::move(path), size, content_id};
}

// This is rsync's naming convention, which file systems that distribute files
// by name recognize.
std::string make_temporary_path(std::string_view path,
                                std::string_view suffix) {
  const size_t name_offset = path.rfind('/') + 1;
  return fmt::format("{}.{}.{}", path.substr(0, name_offset),
                     path.substr(name_offset), suffix);
}

Client::Client(const Options& options, size_t mount_index, std::seed_seq& seed)
    : options_(options), mount_index_(mount_index), random_generator_(seed) {
  size_t allocation_size = 2 * kBufferSize + kBufferAlignment;
  allocation_ = std::make_unique_for_overwrite<std::byte[]>(allocation_size);
  void* start = allocation_.get();
  std::align(kBufferAlignment, 2 * kBufferSize, start, allocation_size);
  read_buffer_ = {static_cast<std::byte*>(start), kBufferSize};
  write_buffer_ = {read_buffer_.data() + kBufferSize, kBufferSize};
}

void TrafficCounters::add_counters(const TrafficCounters& other) {
  read_byte_count += other.read_byte_count;
  written_byte_count += other.written_byte_count;
  metadata_call_count += other.metadata_call_count;
  stale_result_count += other.stale_result_count;
}

TrafficCounters Client::take_counters() { return std::exchange(counters_, {}); }

uint64_t Client::draw_uniform(uint64_t minimum, uint64_t maximum) {
  return absl::Uniform(absl::IntervalClosed, random_generator_, minimum,
                       maximum);
}

size_t Client::draw_reader_index() {
  std::vector<size_t> reader_indexes;
  for (size_t index = 0; index < options_.mount_points.size(); ++index) {
    if (index != mount_index_ &&
        !options_.excluded_reader_indexes.contains(index)) {
      reader_indexes.push_back(index);
    }
  }
  if (reader_indexes.empty()) return mount_index_;
  return reader_indexes[draw_uniform(0, reader_indexes.size() - 1)];
}

uint64_t Client::draw_write_size(WritePattern pattern) {
  if (pattern == WritePattern::kLargeWrites) return kBufferSize;
  if (pattern == WritePattern::kLogLines) return draw_uniform(40, 200);
  const auto [minimum, maximum] =
      pattern == WritePattern::kScanlines
          ? std::pair(kMinScanlineSize, kMaxScanlineSize)
          : std::pair(kMinWriteSize, kBufferSize);
  return std::llround(std::exp2(absl::Uniform(
      random_generator_, std::log2(minimum), std::log2(maximum))));
}

std::span<std::byte> Client::generate_data(ContentId content_id,
                                           uint64_t offset, size_t size) {
  generate_content(content_id, offset, write_buffer_.first(size));
  return write_buffer_.first(size);
}

void Client::write_file(const FileDescription& file, WritePattern pattern) {
  File output(*this, file.path, mount_index_, O_WRONLY | O_CREAT | O_TRUNC);
  const bool has_offset_table = (pattern == WritePattern::kOpenExr ||
                                 pattern == WritePattern::kScanlines) &&
                                file.size >= kHeaderSize + kOffsetTableSize;
  uint64_t offset = 0;
  if (has_offset_table) {
    offset = kHeaderSize + kOffsetTableSize;
    const std::span<std::byte> data = generate_data(file.content_id, 0, offset);
    std::fill(data.begin() + kHeaderSize, data.end(), std::byte{0});
    output.write_range(0, data);
  }
  while (offset < file.size) {
    const size_t size = std::min(draw_write_size(pattern), file.size - offset);
    output.write_range(offset, generate_data(file.content_id, offset, size));
    if (pattern == WritePattern::kLogLines) output.flush_stream();
    offset += size;
  }
  if (has_offset_table) {
    output.write_range(kHeaderSize, generate_data(file.content_id, kHeaderSize,
                                                  kOffsetTableSize));
  }
  if (!options_.is_fsync_omitted) output.sync_file();
  output.close_file();
}

std::string Client::get_staging_path(std::string_view path) {
  return make_temporary_path(path, "tmp");
}

void Client::publish_file(const FileDescription& file, WritePattern pattern) {
  const std::string staging_path = get_staging_path(file.path);
  write_file({staging_path, file.size, file.content_id}, pattern);
  rename_path(staging_path, file.path);
}

void Client::verify_file(const FileDescription& file, size_t mount_index) {
  File input(*this, file.path, mount_index, O_RDONLY);
  // One byte more than a small file holds reveals surplus bytes.
  const size_t read_size = std::min<uint64_t>(
      options_.is_stdio_used ? kMaxScanlineSize : kBufferSize, file.size + 1);
  uint64_t offset = 0;
  while (const size_t size =
             input.verify_range(file.content_id, offset, read_size)) {
    offset += size;
  }
  input.check_content(get_distance(offset, file.size), offset);
  input.close_file();
}

void Client::verify_tiles(const FileDescription& file, size_t tile_count) {
  File input(*this, file.path, mount_index_, O_RDONLY);
  for (size_t index = 0; index < tile_count; ++index) {
    const size_t size =
        std::min(draw_uniform(kMinTileSize, kMaxTileSize), file.size);
    const uint64_t offset = draw_uniform(0, file.size - size);
    const size_t read_size = input.verify_range(file.content_id, offset, size);
    input.check_short_read(size - read_size, offset + read_size);
  }
  input.close_file();
}

uint64_t Client::identify_version(const std::string& path, uint64_t size,
                                  const std::atomic<uint64_t>& max_version) {
  File input(*this, path, mount_index_, O_RDONLY);
  const std::span<const std::byte> data = input.read_range(0, size + 1);
  if (data.size() < size)
    input.check_short_read(size - data.size(), data.size());
  input.close_file();
  input.check_content(get_distance(data.size(), size), 0);
  uint64_t wrong_byte_count = size;
  uint64_t version = max_version + 1;
  while (wrong_byte_count > 0 && version > 0) {
    wrong_byte_count =
        std::min(wrong_byte_count,
                 count_wrong_bytes(make_content_id(path, --version), 0, data));
  }
  input.check_content(wrong_byte_count, 0);
  return version;
}

void Client::verify_size(const FileDescription& file) {
  const std::optional<uint64_t> size = get_file_size(file.path);
  if (size == file.size) return;
  const std::string absolute_path = resolve_path(file.path);
  if (!size) throw_call_error(ENOENT, "stat", absolute_path, mount_index_);
  throw OperationError(fmt::format("stat {}: expected_size={} actual_size={}",
                                   absolute_path, file.size, *size),
                       mount_index_, 0, get_distance(*size, file.size));
}

void Client::verify_absence(const std::string& path) {
  if (get_file_size(path)) {
    throw_call_error(EEXIST, "stat", resolve_path(path), mount_index_);
  }
}

void Client::verify_failed_open(const std::string& path) {
  const std::string absolute_path = resolve_path(path);
  const int descriptor = open(absolute_path.c_str(), O_RDONLY | O_CLOEXEC);
  check_result(descriptor, "open", absolute_path, ENOENT);
  if (descriptor < 0) return;
  close(descriptor);
  throw_call_error(EEXIST, "open", absolute_path, mount_index_);
}

void Client::verify_presence(const std::string& path) {
  if (!get_file_size(path)) {
    throw_call_error(ENOENT, "stat", resolve_path(path), mount_index_);
  }
}

std::optional<uint64_t> Client::get_file_size(const std::string& path) {
  const std::string absolute_path = resolve_path(path);
  struct stat attributes {};
  const int result = stat(absolute_path.c_str(), &attributes);
  check_result(result, "stat", absolute_path, ENOENT);
  if (result < 0) return std::nullopt;
  return attributes.st_size;
}

std::vector<std::string> Client::list_directory(const std::string& path) {
  const std::string absolute_path = resolve_path(path);
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(absolute_path, error), end;
       !error && entry != end; entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) {
    throw_call_error(error.value(), "readdir", absolute_path, mount_index_);
  }
  return names;
}

std::string Client::read_symlink(const std::string& path) {
  const std::string absolute_path = resolve_path(path);
  char* const target = reinterpret_cast<char*>(read_buffer_.data());
  const ssize_t size = readlink(absolute_path.c_str(), target, PATH_MAX);
  check_result(size, "readlink", absolute_path);
  return {target, static_cast<size_t>(size)};
}

void Client::create_directory(const std::string& path) {
  const std::string absolute_path = resolve_path(path);
  check_result(mkdir(absolute_path.c_str(), 0755), "mkdir", absolute_path,
               EEXIST);
}

void Client::create_link(const std::string& old_path,
                         const std::string& new_path) {
  const std::string source = get_absolute_path(old_path, mount_index_);
  const std::string target = resolve_path(new_path);
  check_result(link(source.c_str(), target.c_str()), "link", target, EEXIST);
}

void Client::publish_symlink(const std::string& target,
                             const std::string& path) {
  const std::string staging_path = make_temporary_path(path, target);
  const std::string absolute_path = resolve_path(staging_path);
  check_result(symlink(target.c_str(), absolute_path.c_str()), "symlink",
               absolute_path);
  rename_path(staging_path, path);
}

void Client::change_owner(const std::string& path, uid_t user_id) {
  const std::string absolute_path = resolve_path(path);
  check_result(chown(absolute_path.c_str(), user_id, user_id), "chown",
               absolute_path);
}

void Client::rename_path(const std::string& old_path,
                         const std::string& new_path) {
  const std::string source = get_absolute_path(old_path, mount_index_);
  const std::string target = resolve_path(new_path);
  check_result(rename(source.c_str(), target.c_str()), "rename", target);
}

void Client::remove_file(const std::string& path) {
  const std::string absolute_path = resolve_path(path);
  check_result(unlink(absolute_path.c_str()), "unlink", absolute_path);
}

void Client::remove_file_if_present(const std::string& path) {
  const std::string absolute_path = resolve_path(path);
  check_result(unlink(absolute_path.c_str()), "unlink", absolute_path, ENOENT);
}

void Client::remove_tree(const std::string& path) {
  const std::string absolute_path = resolve_path(path);
  std::error_code error;
  std::filesystem::remove_all(absolute_path, error);
  if (error) {
    throw_call_error(error.value(), "remove", absolute_path, mount_index_);
  }
}

std::string Client::get_absolute_path(const std::string& path,
                                      size_t mount_index) const {
  return fmt::format("{}/{}{}{}", options_.mount_points[mount_index],
                     kRootDirectory, path.empty() ? "" : "/", path);
}

std::string Client::resolve_path(const std::string& path, size_t mount_index) {
  ++counters_.metadata_call_count;
  return get_absolute_path(path, mount_index);
}

void Client::check_result(int64_t result, std::string_view call_name,
                          const std::string& absolute_path,
                          int ignored_error_number) const {
  if (result < 0 && errno != ignored_error_number) {
    throw_call_error(errno, call_name, absolute_path, mount_index_);
  }
}

}  // namespace arenafs::bench
