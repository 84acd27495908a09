#include "fuse/write_call.h"

#include <fmt/core.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <fstream>
#include <sstream>
#include <vector>

#include "fuse/caller_memory.h"

namespace arenafs::fuse {
namespace {

// RWF_NOAPPEND, from Linux 6.9.
constexpr uint64_t kNoAppendFlag = 0x20;
// The offset of an io_uring write at the file position.
constexpr uint64_t kFilePositionOffset = UINT64_MAX;
constexpr uint64_t kMaxSubmissionCount = 65536;
#ifdef __x86_64__
// pwritev2 and io_submit of a 32-bit program.
constexpr auto kCompatibilityCalls = std::to_array<int64_t>({379, 248});
#else
constexpr auto kCompatibilityCalls = std::to_array<int64_t>({393, 246});
#endif

WriteCall make_call(const std::vector<iovec>& buffers, uint64_t flags) {
  WriteCall call;
  for (const iovec& buffer : buffers) call.length += buffer.iov_len;
  if ((flags & (RWF_APPEND | kNoAppendFlag)) != 0) {
    call.is_append = (flags & RWF_APPEND) != 0;
  }
  return call;
}

// An asynchronous write, in the memory of its process.
struct Submission {
  // Negative if it is unknown.
  int descriptor = -1;
  uint64_t offset = 0;
  uint64_t address = 0;
  // The number of vectors or of bytes at `address`.
  uint64_t count = 0;
  bool has_vectors = false;
  uint64_t flags = 0;
};

std::vector<Submission> read_aio_submissions(pid_t thread_id,
                                             const SystemCall& system_call) {
  std::vector<Submission> submissions;
  for (const uint64_t address : read_memory<uint64_t>(
           thread_id, system_call.arguments[2],
           std::min(system_call.arguments[1], kMaxSubmissionCount))) {
    for (const iocb& block : read_memory<iocb>(thread_id, address, 1)) {
      const bool has_vectors = block.aio_lio_opcode == IOCB_CMD_PWRITEV;
      if (!has_vectors && block.aio_lio_opcode != IOCB_CMD_PWRITE) continue;
      submissions.push_back({static_cast<int>(block.aio_fildes),
                             static_cast<uint64_t>(block.aio_offset),
                             block.aio_buf, block.aio_nbytes, has_vectors,
                             static_cast<uint64_t>(block.aio_rw_flags)});
    }
  }
  return submissions;
}

// The kernel leaves a consumed entry in its queue. `mappings` is the thread's
// /proc/TID/maps.
std::vector<Submission> read_io_uring_submissions(pid_t thread_id,
                                                  std::istream& mappings) {
  std::vector<Submission> submissions;
  for (std::string line; std::getline(mappings, line);) {
    if (!line.ends_with(" anon_inode:[io_uring]")) continue;
    uint64_t start = 0;
    uint64_t end = 0;
    uint64_t offset = 0;
    char separator = 0;
    std::string permissions;
    std::istringstream(line) >> std::hex >> start >> separator >> end >>
        permissions >> offset;
    if (offset != IORING_OFF_SQES) continue;
    const uint64_t count =
        std::min((end - start) / sizeof(io_uring_sqe), kMaxSubmissionCount);
    for (const auto& entry :
         read_memory<io_uring_sqe>(thread_id, start, count)) {
      const bool has_vectors = entry.opcode == IORING_OP_WRITEV;
      if (!has_vectors && entry.opcode != IORING_OP_WRITE &&
          entry.opcode != IORING_OP_WRITE_FIXED) {
        continue;
      }
      submissions.push_back(
          {(entry.flags & IOSQE_FIXED_FILE) != 0 ? -1 : entry.fd, entry.off,
           entry.addr, entry.len, has_vectors,
           static_cast<uint64_t>(entry.rw_flags)});
    }
  }
  return submissions;
}

bool is_descriptor_of(const WriteRequest& request, int descriptor) {
  std::ifstream file(
      fmt::format("/proc/{}/fdinfo/{}", request.thread_id, descriptor));
  const std::string expected_line =
      fmt::format("ino:\t{}", to_integer(request.inode_id));
  for (std::string line; std::getline(file, line);) {
    if (line == expected_line) return true;
  }
  return false;
}

// Whether `request` starts with the bytes at `position` of `buffers`.
bool has_matching_data(const WriteRequest& request,
                       const std::vector<iovec>& buffers, uint64_t position) {
  for (const iovec& buffer : buffers) {
    if (position >= buffer.iov_len) {
      position -= buffer.iov_len;
      continue;
    }
    const ByteSpan prefix(
        request.prefix.data(),
        std::min<uint64_t>({request.prefix.size(), request.length,
                            buffer.iov_len - position}));
    const auto address = reinterpret_cast<uint64_t>(buffer.iov_base) + position;
    return std::ranges::equal(
        prefix,
        read_memory<std::byte>(request.thread_id, address, prefix.size()));
  }
  return false;
}

// Returns nothing unless some submissions can have caused `request`, and they
// agree in their flags.
std::optional<WriteCall> find_submission(
    const WriteRequest& request, const std::vector<Submission>& submissions) {
  std::optional<WriteCall> found;
  for (const Submission& submission : submissions) {
    const bool has_offset = (submission.flags & RWF_APPEND) == 0 &&
                            submission.offset != kFilePositionOffset;
    if (has_offset && submission.offset > request.offset) continue;
    // The request can be a later part of the call.
    const uint64_t position =
        has_offset ? request.offset - submission.offset : 0;
    const std::vector<iovec> buffers =
        submission.has_vectors
            ? read_vectors(request.thread_id, submission.address,
                           submission.count)
            : std::vector<iovec>{{reinterpret_cast<void*>(submission.address),
                                  submission.count}};
    const WriteCall call = make_call(buffers, submission.flags);
    if (call.length < position + request.length ||
        !has_matching_data(request, buffers, position) ||
        (submission.descriptor >= 0 &&
         !is_descriptor_of(request, submission.descriptor))) {
      continue;
    }
    if (found && found->is_append != call.is_append) return std::nullopt;
    found = call;
  }
  return found;
}

}  // namespace

WriteRequest::WriteRequest(pid_t caller_id, InodeId target_id,
                           uint64_t kernel_offset, ByteSpan data)
    : thread_id(caller_id),
      inode_id(target_id),
      offset(kernel_offset),
      length(data.size()) {
  std::copy_n(data.begin(), std::min(data.size(), prefix.size()),
              prefix.begin());
}

uint64_t limit_call_length(pid_t thread_id, uint64_t offset, uint64_t length) {
  // MAX_RW_COUNT.
  length = std::min(length, round_down(INT_MAX, getpagesize()));
  rlimit limit{};
  if (prlimit(thread_id, RLIMIT_FSIZE, nullptr, &limit) != 0 ||
      limit.rlim_cur <= offset) {
    return length;
  }
  return std::min<uint64_t>(length, limit.rlim_cur - offset);
}

std::vector<int> list_written_descriptors(pid_t thread_id,
                                          const SystemCall& system_call) {
  constexpr auto kWriteCalls = std::to_array<int64_t>(
      {SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev, SYS_pwritev2});
  if (std::ranges::count(kWriteCalls, system_call.number) > 0)
    return {static_cast<int>(system_call.arguments[0])};
  if (system_call.number != SYS_io_submit) return {};
  std::vector<int> descriptors;
  for (const Submission& submission :
       read_aio_submissions(thread_id, system_call))
    descriptors.push_back(submission.descriptor);
  return descriptors;
}

std::optional<WriteCall> decode_simple_call(const SystemCall& system_call) {
  // A worker of io_uring has the registers of its creator, except this one.
  if (system_call.program_counter == 0 ||
      (system_call.number != SYS_write && system_call.number != SYS_pwrite64)) {
    return std::nullopt;
  }
  return WriteCall{.length = system_call.arguments[2]};
}

std::optional<WriteCall> read_write_call(const WriteRequest& request,
                                         const SystemCall& system_call) {
  const pid_t thread_id = request.thread_id;
  const int64_t number = system_call.number;
  const auto& arguments = system_call.arguments;
  if (system_call.program_counter == 0 || number == SYS_io_uring_enter) {
    std::ifstream mappings(fmt::format("/proc/{}/maps", thread_id));
    if (!mappings) return std::nullopt;
    // A kernel thread, as of an NFS server or a loop device, uses no flags.
    if (mappings.peek() == std::ifstream::traits_type::eof())
      return WriteCall();
    return find_submission(request,
                           read_io_uring_submissions(thread_id, mappings));
  }
  if (number == SYS_io_submit) {
    return find_submission(request,
                           read_aio_submissions(thread_id, system_call));
  }
  if (number == SYS_writev || number == SYS_pwritev || number == SYS_pwritev2) {
    return make_call(read_vectors(thread_id, arguments[1], arguments[2]),
                     number == SYS_pwritev2 ? arguments[5] : 0);
  }
  if (std::ranges::count(kCompatibilityCalls, number) > 0) return std::nullopt;
  return decode_simple_call(system_call).value_or(WriteCall());
}

}  // namespace arenafs::fuse
