#include "fuse/shared_reads/block_loader.h"

#include <absl/strings/str_split.h>

#include "base/counter.h"
#include "client/open_inode.h"
#include "client/session/session.h"
#include "fuse/descriptor_transfer.h"
#include "fuse/killed_thread.h"
#include "monitoring/caller_meter.h"
#include "protocol/limits.h"

namespace arenafs::fuse {
namespace {

using shared_cache::BlockEntry;
using shared_cache::FileEntry;
using shared_cache::kSharedBlockSize;
using DomainPointer = std::shared_ptr<BlockStores::Domain>;

// How long the reads of an uncacheable file go straight to the kernel.
constexpr Duration kFileRetryDelay = 50ms;
constexpr uint64_t kLoadStepSize = kMiB;
constexpr uint64_t kMaxWindowSize = 4 * kMiB;
// A caller whose own range is loaded waits this long for the rest of the
// window, which saves it a request per step.
constexpr Duration kWindowTimeout = 2ms;
// Shorter loads are worth keeping at once.
constexpr uint64_t kMinStreamSize = 512 * kKiB;
// STATX_MNT_ID_UNIQUE of Linux 6.8.
constexpr unsigned kUniqueMountIdMask = 0x4000;

// Returns all that decides which files the blocked thread can open.
Result<std::string> read_identity(pid_t thread_id) {
  const auto read_root = [](const std::string& process) {
    struct statx status {};
    statx(AT_FDCWD, fmt::format("/proc/{}/root", process).c_str(),
          AT_STATX_DONT_SYNC, STATX_INO | STATX_MNT_ID | kUniqueMountIdMask,
          &status);
    return status;
  };
  const struct statx root = read_root(std::to_string(thread_id));
  // A later container can get the same mount ID, unless that is unique.
  const bool is_root_known = (root.stx_mask & kUniqueMountIdMask) != 0 ||
                             root.stx_mnt_id == read_root("self").stx_mnt_id;
  const std::string status = read_thread_file(thread_id, "status");
  if (status.empty() || !is_root_known ||
      !has_own_namespace(thread_id, "user") ||
      !has_own_namespace(thread_id, "time")) {
    return make_error(ErrorCode::kAccessDenied,
                      "thread_id={} has another root, user or time namespace",
                      thread_id);
  }
  std::string identity = fmt::format("{} {}\n", root.stx_mnt_id, root.stx_ino);
  for (const std::string& line :
       std::vector<std::string>(absl::StrSplit(status, '\n'))) {
    for (const char* name :
         {"Uid:", "Gid:", "Groups:", "CapEff:", "NoNewPrivs:", "Seccomp:"}) {
      if (line.starts_with(name)) identity += line;
    }
  }
  return identity + read_thread_file(thread_id, "attr/current");
}

// Returns the file as the client's leased cache has it, or nothing.
std::optional<FileEntry> find_current_file(FileSystem& file_system,
                                           InodeId inode_id) {
  Client& client = file_system.client;
  const SharedQueryResult result =
      client.get_session().find_leased_result(make_inode_query(inode_id));
  if (!result || client.has_writer(inode_id)) return std::nullopt;
  const proto::Attributes& attributes = result->attributes();
  return FileEntry{
      .content = {to_integer(inode_id), attributes.data_version(),
                  to_integer(client.get_generation())},
      .size = attributes.size(),
      .change_time_ns = static_cast<int64_t>(
          attributes.change_time().seconds() * uint64_t{1'000'000'000} +
          attributes.change_time().nanoseconds())};
}

// The library cannot tell the handles of a file apart. A fence and a new
// writer, which can end a handle, remove the entry.
bool are_handles_readable(FileSystem& file_system, InodeId inode_id) {
  return std::ranges::none_of(
      file_system.get_handles(inode_id), [&](const OpenHandle* handle) {
        return file_system.client.check_generation(handle->file).has_error() ||
               Client::check_readable(handle->file).has_error();
      });
}

Task<Result<FileEntry>> publish_file(FileSystem& file_system, BlockStore& store,
                                     InodeId inode_id) {
  std::optional<FileEntry> file = find_current_file(file_system, inode_id);
  if (!file && !file_system.client.has_writer(inode_id)) {
    // The caller's read(2) would wait for the same query.
    CO_RETURN_IF_ERROR(co_await file_system.client.get_attributes(inode_id));
    file = find_current_file(file_system, inode_id);
  }
  if (file && are_handles_readable(file_system, inode_id)) {
    store.publish_file(*file);
    co_return *file;
  }
  COUNT_EVENT("preload.file_uncacheable");
  const TimePoint retry_time = file_system.runtime.get_time() + kFileRetryDelay;
  store.publish_file({.content = {to_integer(inode_id)},
                      .retry_time_ns = retry_time.time_since_epoch().count()});
  co_return make_error(ErrorCode::kBusy, "inode_id={} is uncacheable",
                       inode_id);
}

// One version of an open file, and the store that receives it.
struct Load {
  bool has_block(uint64_t offset) const {
    return domain->store->get_cache()
        .find_block(file.content, offset,
                    std::min(kSharedBlockSize, file.size - offset))
        .has_value();
  }
  // Returns the end of the block that holds the byte before `end`.
  uint64_t round_end(uint64_t end) const {
    return std::min(round_up(end, kSharedBlockSize), file.size);
  }

  FileSystem& file_system;
  OpenHandle& handle;
  DomainPointer domain;
  FileEntry file;
  fuse_ctx caller;
};

Task<void> store_blocks(Load load, uint64_t offset, BufferList data,
                        bool is_stream) {
  BlockStores& stores = load.file_system.block_stores;
  BlockStore& store = *load.domain->store;
  const ReadStream* const stream = load.handle.stream.get();
  const uint64_t end = offset + get_total_size(data);
  std::vector<std::pair<BlockStore::Reservation, BlockEntry>> blocks;
  for (; offset < end; offset += kSharedBlockSize) {
    const BlockEntry entry{
        load.file.content, offset, std::min(kSharedBlockSize, end - offset),
        stream->trigger_offset == offset ? stream->target : 0};
    const auto reservation = store.reserve_slot(
        entry, is_stream, [&] { return stores.make_room(*load.domain); });
    if (!reservation) break;
    blocks.emplace_back(*reservation, entry);
  }
  stores.report_memory();
  const auto copy_blocks = [&] {
    auto source = data.begin();
    uint64_t source_offset = 0;
    for (const auto& [reservation, entry] : blocks) {
      char* const block = store.get_cache().get_block(reservation.slot);
      for (uint64_t done = 0; done < entry.length;) {
        const uint64_t length =
            std::min(entry.length - done, source->size() - source_offset);
        std::memcpy(block + done, source->data() + source_offset, length);
        done += length;
        source_offset += length;
        if (source_offset == source->size()) {
          ++source;
          source_offset = 0;
        }
      }
    }
  };
  co_await load.file_system.runtime.run_unlocked(
      blocks.size() * kSharedBlockSize, copy_blocks);
  for (const auto& [reservation, entry] : blocks) {
    store.publish_block(reservation, entry);
  }
}

// Loads the absent blocks of [start, end). Fails if the file changes meanwhile.
Task<Result<void>> load_range(Load load, uint64_t start, uint64_t end,
                              bool is_stream,
                              std::function<bool()> is_stopped) {
  while (start < end && load.has_block(start)) start += kSharedBlockSize;
  while (start < end && load.has_block(round_down(end - 1, kSharedBlockSize))) {
    end = round_down(end - 1, kSharedBlockSize);
  }
  if (start >= end) co_return {};
  // Versions only rise, so the same one before and after is that of the data.
  CO_ASSIGN_OR_RETURN(BufferList data, co_await load.file_system.client.read(
                                           load.handle.file, start, end - start,
                                           std::move(is_stopped)));
  const std::optional<FileEntry> current =
      find_current_file(load.file_system, load.handle.inode_id);
  if (!current || current->content != load.file.content ||
      get_total_size(data) != end - start) {
    co_return make_error(ErrorCode::kBusy, "inode_id={} has changed",
                         load.handle.inode_id);
  }
  caller_meter.add_counts(load.caller.pid, load.caller.uid,
                          {.read_bytes = end - start});
  co_await store_blocks(load, start, std::move(data), is_stream);
  co_return {};
}

// FileSystem::close_handle() waits for it. The first step ends at `first_end`.
Task<void> run_stream(Load load, uint64_t first_end) {
  ReadStream& stream = *load.handle.stream;
  const std::function<bool()> is_stopped = [&load] {
    return load.handle.is_closing || load.file_system.is_draining();
  };
  while (stream.position < std::min(stream.target, load.file.size) &&
         !is_stopped()) {
    const uint64_t end = std::min(
        load.round_end(stream.position < first_end ? first_end : stream.target),
        round_down(stream.position, kLoadStepSize) + kLoadStepSize);
    const bool is_stream = load.file.size >= kMinStreamSize &&
                           stream.target - stream.start >= kMinStreamSize;
    // The caller's read(2) reports an error.
    const Result<void> loaded =
        co_await load_range(load, stream.position, end, is_stream, is_stopped);
    if (loaded.has_error()) break;
    stream.position = round_up(end, kSharedBlockSize);
    stream.changed.notify_all();
  }
  stream.target = stream.position;
  stream.is_running = false;
  stream.changed.notify_all();
}

// Adds a window that starts at the stream's target, and includes `min_end`.
void extend_stream(const Load& load, uint64_t min_end) {
  ReadStream& stream = *load.handle.stream;
  const uint64_t max_size =
      std::min(kMaxWindowSize, load.domain->store->get_probation_size() / 8);
  const uint64_t length = std::max(stream.target, min_end) - stream.start;
  const uint64_t window_size = std::min(4 * length, max_size);
  // Only a long stream gains from loads during its reads.
  stream.trigger_offset = length >= max_size ? stream.target : UINT64_MAX;
  stream.target = round_up(std::max(stream.target + window_size, min_end),
                           kSharedBlockSize);
  if (!std::exchange(stream.is_running, true)) {
    load.file_system.runtime.spawn(run_stream(load, min_end));
  }
}

Task<Result<void>> wait_for_range(Load load, uint64_t start, uint64_t end,
                                  std::function<bool()> is_killed) {
  constexpr Duration kKillPollInterval = 200ms;
  Runtime& runtime = load.file_system.runtime;
  ReadStream& stream = *load.handle.stream;
  while (start < end && load.has_block(start)) start += kSharedBlockSize;
  if (start >= end) co_return {};
  if (!stream.is_running && start != stream.position) {
    // The next load is sequential too if it continues this one.
    const bool is_sequential = start == 0 || end - start >= kMinStreamSize;
    stream.start = start;
    stream.position = stream.target =
        is_sequential ? start : round_up(end, kSharedBlockSize);
  }
  if (start < stream.position || start > stream.target) {
    co_return co_await load_range(load, start, end, /*is_stream=*/false,
                                  std::move(is_killed));
  }
  if (end > stream.target) extend_stream(load, end);
  while (stream.is_running && stream.position < end) {
    const bool is_notified =
        co_await stream.changed.wait(runtime.get_time() + kKillPollInterval);
    if (!is_notified && is_killed()) co_return {};
  }
  const uint64_t window_end = start + kMaxWindowSize;
  const TimePoint deadline = runtime.get_time() + kWindowTimeout;
  while (stream.is_running && stream.position < window_end &&
         runtime.get_time() < deadline) {
    co_await stream.changed.wait(deadline);
  }
  co_return {};
}

Result<void> check_shared_reads(FileSystem& file_system,
                                const OpenHandle& handle) {
  if (!handle.file->is_writable &&
      S_ISREG(
          file_system.kernel_inodes.get_permissions(to_integer(handle.inode_id))
              .mode)) {
    return {};
  }
  return make_error(ErrorCode::kAccessDenied,
                    "inode_id={} is not a regular file with O_RDONLY",
                    handle.inode_id);
}

}  // namespace

Task<Result<void>> attach_block_cache(Request request, OpenHandle& handle,
                                      shared_cache::AttachArgument argument) {
  FileSystem& file_system = request.get_file_system();
  CO_RETURN_IF_ERROR(check_shared_reads(file_system, handle));
  const pid_t thread_id = request.get_context().pid;
  Result<std::string> identity = std::string();
  const auto inspect_thread = [&] { identity = read_identity(thread_id); };
  co_await file_system.runtime.run_blocking(inspect_thread);
  if (identity.has_error()) co_return identity.get_error();
  CO_ASSIGN_OR_RETURN(const DomainPointer domain,
                      file_system.block_stores.acquire_domain(
                          identity.get_value(), request.get_context().uid));
  const std::array descriptors{domain->store->get_descriptor(),
                               domain->usage->get_descriptor()};
  CO_RETURN_IF_ERROR(
      send_descriptors(thread_id, descriptors, argument.transfer));
  co_await request.reply(fuse_reply_ioctl, 0, &argument, sizeof(argument));
  co_return {};
}

Task<Result<void>> load_blocks(Request request, OpenHandle& handle,
                               shared_cache::LoadArgument argument) {
  FileSystem& file_system = request.get_file_system();
  CO_RETURN_IF_ERROR(check_shared_reads(file_system, handle));
  if (argument.offset > kMaxFileSize ||
      argument.length > shared_cache::kMaxLoadLength) {
    co_return make_error(ErrorCode::kInvalidArgument, "offset={} length={}",
                         argument.offset, argument.length);
  }
  const DomainPointer domain = file_system.block_stores.find_domain(
      argument.cache_token, request.get_context().uid);
  if (!domain) {
    co_return make_error(ErrorCode::kStaleInode,
                         "no such block cache of uid={}",
                         request.get_context().uid);
  }
  COUNT_EVENT("preload.load_request");
  CO_ASSIGN_OR_RETURN(
      const FileEntry file,
      co_await publish_file(file_system, *domain->store, handle.inode_id));
  if (!handle.stream) {
    handle.stream = std::make_unique<ReadStream>(file_system.runtime);
    handle.file->reader.set_external_cache();
  }
  const Load load{file_system, handle, domain, file, request.get_context()};
  if (argument.length > 0) {
    const std::function<bool()> is_killed = [request] {
      return is_thread_killed(request.get_context().pid);
    };
    CO_RETURN_IF_ERROR(co_await wait_for_range(
        load, round_down(argument.offset, kSharedBlockSize),
        load.round_end(argument.offset + argument.length), is_killed));
  } else if (argument.offset == handle.stream->target) {
    extend_stream(load, /*min_end=*/0);
  }
  co_await request.reply(fuse_reply_ioctl, 0, nullptr, 0);
  co_return {};
}

}  // namespace arenafs::fuse
