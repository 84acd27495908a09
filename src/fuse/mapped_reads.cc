#include "fuse/mapped_reads.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>
#include <limits>
#include <sstream>

#include "base/counter.h"
#include "fuse/caller_memory.h"
#include "fuse/own_mount.h"

namespace arenafs::fuse {
namespace {

using Mapping = MappedReads::Mapping;

constexpr Duration kInspectionTimeout = 3s;
// Bounds the effect of mremap(2), and of a thread ID that is used again.
constexpr Duration kAddressSpaceLifetime = 1s;
constexpr int kMaxStoreAttemptCount = 100;
// The offset of preadv2(2) for the file position.
constexpr uint64_t kFilePositionOffset = UINT64_MAX;

// A part of the reply, and its address in the caller.
struct Destination {
  uint64_t address = 0;
  uint64_t reply_offset = 0;
  uint64_t length = 0;
  InodeId inode_id{};
};

std::vector<Mapping> read_shared_mappings(pid_t thread_id) {
  std::vector<Mapping> mappings;
  std::ifstream file(fmt::format("/proc/{}/maps", thread_id));
  for (std::string line; std::getline(file, line);) {
    // The second field ends with this flag.
    const size_t flag_index = line.find(' ') + 4;
    if (flag_index >= line.size() || line[flag_index] != 's') continue;
    Mapping mapping;
    char separator = 0;
    std::string permissions;
    std::string offset;
    std::string device;
    uint64_t inode_number = 0;
    std::istringstream(line) >> std::hex >> mapping.start_address >>
        separator >> mapping.end_address >> permissions >> offset >> device >>
        std::dec >> inode_number;
    mapping.inode_id = InodeId{inode_number};
    mappings.push_back(mapping);
  }
  return mappings;
}

// Returns nothing unless `descriptor` belongs to the inode of `read`. A call
// advances the position only when it returns.
std::optional<uint64_t> read_file_position(const MappedReads::Read& read,
                                           int descriptor) {
  std::ifstream file(
      fmt::format("/proc/{}/fdinfo/{}", read.thread_id, descriptor));
  uint64_t position = 0;
  uint64_t value = 0;
  for (std::string name; file >> name >> value;) {
    if (name == "pos:") position = value;
    if (name == "ino:" && InodeId{value} == read.inode_id) return position;
  }
  return std::nullopt;
}

// Returns the buffers of a synchronous read, and nothing for another call.
std::vector<iovec> read_buffers(pid_t thread_id, const SystemCall& call) {
  // A worker of io_uring has the registers of its creator, except this one.
  if (call.program_counter == 0) return {};
  switch (call.number) {
    case SYS_read:
    case SYS_pread64:
      return {{reinterpret_cast<void*>(call.arguments[1]), call.arguments[2]}};
    case SYS_readv:
    case SYS_preadv:
    case SYS_preadv2:
      return read_vectors(thread_id, call.arguments[1], call.arguments[2]);
    default:
      return {};
  }
}

// Returns the parts of a reply of `length` that go to `mappings`.
std::vector<Destination> find_destinations(const MappedReads::Read& read,
                                           uint64_t length,
                                           const SystemCall& call,
                                           std::span<const Mapping> mappings) {
  const std::vector<iovec> buffers = read_buffers(read.thread_id, call);
  if (buffers.empty()) return {};
  std::optional<uint64_t> call_offset =
      read_file_position(read, static_cast<int>(call.arguments[0]));
  if (!call_offset) return {};
  if (call.number != SYS_read && call.number != SYS_readv &&
      call.arguments[3] != kFilePositionOffset) {
    call_offset = call.arguments[3];
  }
  if (*call_offset > read.offset) return {};
  std::vector<Destination> destinations;
  // The READ can be a later part of the call.
  uint64_t skipped_length = read.offset - *call_offset;
  uint64_t reply_offset = 0;
  for (const iovec& buffer : buffers) {
    const uint64_t buffer_offset = std::min(skipped_length, buffer.iov_len);
    skipped_length -= buffer_offset;
    const uint64_t address =
        reinterpret_cast<uint64_t>(buffer.iov_base) + buffer_offset;
    const uint64_t part_length =
        std::min(buffer.iov_len - buffer_offset, length - reply_offset);
    for (const Mapping& mapping : mappings) {
      const uint64_t start = std::max(address, mapping.start_address);
      const uint64_t end = std::min(address + part_length, mapping.end_address);
      if (start >= end) continue;
      destinations.push_back({start, reply_offset + start - address,
                              end - start, mapping.inode_id});
    }
    reply_offset += part_length;
  }
  if (reply_offset != length) return {};
  return destinations;
}

// Returns an empty vector on failure. Requires clear_descriptor_table().
std::vector<std::byte> read_back(pid_t thread_id, uint64_t address,
                                 size_t length) {
  std::vector<std::byte> bytes =
      read_memory<std::byte>(thread_id, address, length);
  if (!bytes.empty()) return bytes;
  // Only this file reads a mapping without PROT_READ.
  const int file = open_path(fmt::format("/proc/{}/mem", thread_id), O_RDONLY);
  bytes.resize(length);
  if (syscall(SYS_pread64, file, bytes.data(), length, address) !=
      static_cast<int64_t>(length)) {
    bytes.clear();
  }
  syscall(SYS_close, file);
  return bytes;
}

// A store pins its pages too, so it counts only once it has been read back.
// Each page is dirty by then, and no invalidation can discard it. A recall
// while it pins them detaches the first ones, so a failed store is halved.
Result<void> store_bytes(pid_t thread_id, uint64_t address,
                         MutableByteSpan bytes) {
  size_t part_length = bytes.size();
  for (int failure_count = 0; failure_count < kMaxStoreAttemptCount;) {
    const MutableByteSpan part =
        bytes.first(std::min(part_length, bytes.size()));
    const std::vector<std::byte> stored =
        read_back(thread_id, address, part.size());
    const size_t equal_length =
        std::ranges::mismatch(part, stored).in1 - part.begin();
    if (equal_length == bytes.size()) return {};
    address += equal_length;
    bytes = bytes.subspan(equal_length);
    if (equal_length > 0) failure_count = 0;
    if (equal_length == part.size()) continue;
    if (failure_count++ > 0)
      part_length = std::max<size_t>(part_length / 2, getpagesize());
    // Bytes that cannot be read back are stored once.
    const size_t store_length =
        stored.empty() ? bytes.size() : std::min(part_length, bytes.size());
    const iovec local{bytes.data(), store_length};
    const iovec remote{reinterpret_cast<void*>(address), store_length};
    const ssize_t length =
        process_vm_writev(thread_id, &local, 1, &remote, 1, 0);
    // A security module can forbid either access, although it shows the call.
    if (length < 0 && errno == EPERM) return {};
    if (stored.empty() && length == static_cast<ssize_t>(bytes.size()))
      return {};
    if (length < 0) break;
  }
  return make_error(
      ErrorCode::kIoError,
      "cannot store length={} of a read in a mapping of thread {}",
      bytes.size(), thread_id);
}

Result<void> store_parts(pid_t thread_id, const BufferList& data,
                         std::span<const Destination> destinations) {
  std::vector<std::byte> bytes;
  for (const Buffer& buffer : data) {
    bytes.insert(bytes.end(), buffer.data(), buffer.data() + buffer.size());
  }
  for (const Destination& destination : destinations) {
    RETURN_IF_ERROR(
        store_bytes(thread_id, destination.address,
                    std::span(bytes).subspan(destination.reply_offset,
                                             destination.length)));
  }
  return {};
}

Task<void> run_with_permit(SystemRuntime& runtime, Semaphore& permits,
                           absl::FunctionRef<void()> function) {
  const Semaphore::Permit permit = co_await permits.acquire();
  co_await runtime.run_blocking(function);
}

}  // namespace

Task<void> MappedReads::stop() {
  is_stopped_ = true;
  while (store_count_ > 0) co_await store_ended_.wait();
}

Task<Result<void>> MappedReads::store_reply(CallInspector& inspector, Read read,
                                            const BufferList& data) {
  if (!can_inspect_calls_) co_return {};
  const std::vector<Mapping> mappings = co_await find_mappings(read);
  if (mappings.empty()) co_return {};
  const SystemCall call =
      co_await inspector.try_wait_for_call(read.thread_id, kInspectionTimeout);
  std::vector<Destination> destinations;
  const auto decode_call = [&] {
    destinations =
        find_destinations(read, get_total_size(data), call, mappings);
  };
  co_await run_with_permit(runtime_, inspection_permits_, decode_call);
  if (destinations.empty()) co_return {};
  if (is_stopped_) {
    co_return make_error(ErrorCode::kUnavailable, "the mount is stopping");
  }
  COUNT_EVENT("fuse.read_stored_in_mapping");
  Result<void> result = make_error(
      ErrorCode::kIoError, "cannot start a thread for a read into a mapping");
  const auto store_data = [&] {
    // Its page faults are requests to this daemon.
    run_on_isolated_thread(
        [&] { result = store_parts(read.thread_id, data, destinations); });
  };
  ++store_count_;
  for (const Destination& destination : destinations) {
    held_pages_.begin_store(destination.inode_id);
  }
  co_await run_with_permit(runtime_, store_permits_, store_data);
  for (const Destination& destination : destinations) {
    held_pages_.end_store(destination.inode_id);
  }
  --store_count_;
  store_ended_.notify_all();
  co_return std::move(result);
}

Task<std::vector<Mapping>> MappedReads::find_mappings(Read read) {
  const auto* cached = address_spaces_.find(read.thread_id);
  std::shared_ptr<const AddressSpace> space =
      cached == nullptr ? nullptr : *cached;
  if (!space || !read.does_mmap_drop_pages ||
      space->page_load_count != page_load_count_ ||
      runtime_.get_time() >= space->expiry_time) {
    const auto new_space = std::make_shared<AddressSpace>();
    new_space->page_load_count = page_load_count_;
    new_space->expiry_time = runtime_.get_time() + kAddressSpaceLifetime;
    const auto read_mappings = [&] {
      new_space->mappings = read_shared_mappings(read.thread_id);
    };
    co_await run_with_permit(runtime_, inspection_permits_, read_mappings);
    space = new_space;
    address_spaces_.insert(
        read.thread_id, space,
        sizeof(AddressSpace) + space->mappings.size() * sizeof(Mapping));
  }
  std::vector<Mapping> mappings;
  // An equal inode number on another file system only costs a copy.
  for (const Mapping& mapping : space->mappings) {
    if (is_mappable_(mapping.inode_id)) mappings.push_back(mapping);
  }
  co_return std::move(mappings);
}

}  // namespace arenafs::fuse
