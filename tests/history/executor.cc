#include "history/executor.h"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <span>
#include <vector>

#include "history/namespace.h"

namespace arenafs::history {
namespace {

constexpr size_t kMaxReadSize = 1 << 20;
constexpr int kMaxWritersPerChunk = 8;

// Each word of a chunk encodes its writer and its index. The function is its
// own inverse.
uint64_t mix_word(uint64_t value, size_t word_index) {
  return value ^ ((word_index + 1) * 0x9e3779b97f4a7c15);
}

// A word of zeros yields the writer 0.
void decode_chunk(std::span<const uint64_t> words, Record::Chunk& chunk) {
  for (size_t index = 0; index < words.size(); ++index) {
    const uint64_t id = words[index] == 0 ? 0 : mix_word(words[index], index);
    if (chunk.writer_ids_size() < kMaxWritersPerChunk &&
        std::ranges::count(chunk.writer_ids(), id) == 0) {
      chunk.add_writer_ids(id);
    }
  }
}

class Executor {
 public:
  Executor(const ExecutionContext& context, Record& record)
      : context_(context),
        record_(record),
        directory_(context.directory_descriptor),
        path_(fmt::format("{}/{}", context.group_id, record.path())),
        target_path_(
            fmt::format("{}/{}", context.group_id, record.target_path())),
        chunk_word_count_(get_chunk_size(context.group_id) / sizeof(uint64_t)) {
  }

  void execute() {
    if (record_.kind() == Record::READ) {
      read_file();
    } else if (record_.kind() == Record::WRITE) {
      write_file();
    } else {
      run_call(*record_.mutable_call(), [this] { return call_on_path(); });
    }
    context_.save_record();
  }

 private:
  // `function` returns a negative value and sets errno if it fails.
  int64_t run_call(Call& call, const std::function<int64_t()>& function) {
    if (record_.kind() >= Record::WRITE) {
      call.set_start_ns(context_.get_time_ns());
      context_.save_record();
    }
    call.set_start_ns(context_.get_time_ns());
    const int64_t result = function();
    call.set_error(result < 0 ? errno : 0);
    call.set_end_ns(context_.get_time_ns());
    return result;
  }

  int64_t call_on_path() {
    const char* path = path_.c_str();
    switch (record_.kind()) {
      case Record::STAT:
        return stat_path();
      case Record::READLINK:
        return read_link();
      case Record::LIST:
        return list_directory();
      case Record::MKDIR:
        return mkdirat(directory_, path, record_.mode());
      case Record::RMDIR:
        return unlinkat(directory_, path, AT_REMOVEDIR);
      case Record::UNLINK:
        return unlinkat(directory_, path, 0);
      case Record::RENAME:
        return renameat(directory_, path, directory_, target_path_.c_str());
      case Record::LINK:
        return linkat(directory_, path, directory_, target_path_.c_str(), 0);
      case Record::SYMLINK:
        return symlinkat(std::to_string(record_.id()).c_str(), directory_,
                         path);
      default:
        return fchmodat(directory_, path, record_.mode(), 0);
    }
  }

  int stat_path() {
    struct stat status;
    if (fstatat(directory_, path_.c_str(), &status, AT_SYMLINK_NOFOLLOW) < 0) {
      return -1;
    }
    record_.set_mode(status.st_mode);
    record_.set_inode_number(status.st_ino);
    record_.set_link_count(status.st_nlink);
    record_.set_size(status.st_size);
    return 0;
  }

  int64_t read_link() {
    std::array<char, 32> target;
    const int64_t length =
        readlinkat(directory_, path_.c_str(), target.data(), target.size());
    if (length < 0) return length;
    uint64_t id = 0;
    const char* end = target.data() + length;
    if (std::from_chars(target.data(), end, id).ptr == end) {
      record_.set_symlink_id(id);
    }
    return length;
  }

  int list_directory() {
    const int descriptor =
        openat(directory_, path_.c_str(), O_RDONLY | O_DIRECTORY);
    DIR* stream = descriptor < 0 ? nullptr : fdopendir(descriptor);
    if (stream == nullptr) {
      const int error = errno;
      if (descriptor >= 0) close(descriptor);
      errno = error;
      return -1;
    }
    errno = 0;
    while (const dirent* entry = readdir(stream)) {
      const std::string name = entry->d_name;
      if (name != "." && name != "..") {
        Record::Entry& recorded = *record_.add_entries();
        recorded.set_name(name);
        recorded.set_inode_number(entry->d_ino);
      }
      errno = 0;
    }
    const int error = errno;
    closedir(stream);
    errno = error;
    return error == 0 ? 0 : -1;
  }

  int open_file(int flags) {
    const int descriptor = run_call(*record_.mutable_call(), [&] {
      return openat(directory_, path_.c_str(), flags | O_NOFOLLOW,
                    record_.mode());
    });
    if (descriptor >= 0) context_.delay();
    return descriptor;
  }

  // Follows the transfer, which must not benefit from refreshed attributes.
  void record_inode_number(int descriptor) {
    struct stat status;
    if (fstat(descriptor, &status) == 0)
      record_.set_inode_number(status.st_ino);
  }

  void read_file() {
    const int descriptor = open_file(O_RDONLY);
    if (descriptor < 0) return;
    thread_local std::vector<uint64_t> words(kMaxReadSize / sizeof(uint64_t));
    const int64_t size = run_call(*record_.mutable_transfer(), [&] {
      return read(descriptor, words.data(), kMaxReadSize);
    });
    record_.set_size(std::max<int64_t>(size, 0));
    const size_t word_count = record_.size() / sizeof(uint64_t);
    for (size_t offset = 0; offset + chunk_word_count_ <= word_count;
         offset += chunk_word_count_) {
      decode_chunk(std::span(words).subspan(offset, chunk_word_count_),
                   *record_.add_chunks());
    }
    record_inode_number(descriptor);
    close(descriptor);
  }

  int64_t write_chunk(int descriptor) const {
    std::vector<uint64_t> words(chunk_word_count_);
    for (size_t index = 0; index < words.size(); ++index) {
      words[index] = mix_word(record_.id(), index);
    }
    const int64_t size = words.size() * sizeof(uint64_t);
    const int64_t written_size = write(descriptor, words.data(), size);
    if (written_size >= 0 && written_size < size) errno = EIO;
    return written_size == size ? size : -1;
  }

  void write_file() {
    const int descriptor = open_file(
        O_WRONLY | (record_.create() ? O_CREAT : 0) |
        (record_.exclusive() ? O_EXCL : 0) |
        (record_.truncate() ? O_TRUNC : 0) | (record_.append() ? O_APPEND : 0));
    if (descriptor < 0) return;
    run_call(*record_.mutable_transfer(),
             [&] { return write_chunk(descriptor); });
    record_inode_number(descriptor);
    if (record_.has_fsync()) {
      run_call(*record_.mutable_fsync(), [&] { return fsync(descriptor); });
    }
    context_.delay();
    run_call(*record_.mutable_close(), [&] { return close(descriptor); });
  }

  const ExecutionContext& context_;
  Record& record_;
  const int directory_;
  const std::string path_;
  const std::string target_path_;
  const size_t chunk_word_count_;
};

}  // namespace

void execute_operation(const ExecutionContext& context, Record& record) {
  Executor(context, record).execute();
}

}  // namespace arenafs::history
