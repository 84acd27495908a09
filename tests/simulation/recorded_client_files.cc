#include <sys/stat.h>

#include "base/counter.h"
#include "tests/simulation/recorded_client.h"

namespace arenafs {
namespace {

using enum ErrorCode;

// Returns whether `data` at `offset` consists of `committed`, zeros and writes
// of `generation` at their own offsets.
bool matches_with_own_writes(const FileSystemModel& model,
                             Generation generation, const Content& committed,
                             uint64_t offset, const Content& data) {
  for (const Run& run : data.get_runs()) {
    const Write* write = model.find_write(run.write_id);
    const bool is_own_write =
        write != nullptr && write->call.generation == generation &&
        (!write->offset || *write->offset + run.write_offset == offset);
    Content expected = committed.get_slice(offset, run.length);
    expected.resize(run.length);
    if (!is_own_write && !expected.has_same_bytes(Content(run))) return false;
    offset += run.length;
  }
  return true;
}

bool do_locks_conflict(const proto::FileLock& left,
                       const proto::FileLock& right) {
  return left.inode_id() == right.inode_id() && left.owner() != right.owner() &&
         left.is_flock() == right.is_flock() &&
         left.first_offset() <= right.last_offset() &&
         right.first_offset() <= left.last_offset() &&
         (left.type() == proto::FileLock::EXCLUSIVE ||
          right.type() == proto::FileLock::EXCLUSIVE);
}

}  // namespace

void RecordedClient::end_file_call(Call& call, std::string_view name,
                                   const OpenFile& file, const Error* error,
                                   Codes expected_codes) {
  const std::string description =
      fmt::format("{} inode_id={}", name, file.inode_id);
  // Only a fence lets the leader reclaim an inode that is open.
  const bool is_reclaimed = error != nullptr && error->code == kStaleInode &&
                            checkers_.log.find_fence_time(file.generation);
  end_call(call, description, is_reclaimed ? nullptr : error, expected_codes);
}

void RecordedClient::observe_content(
    const Call& call, InodeId inode_id, std::string description,
    std::function<bool(const Content&)> matches) {
  checkers_.history.add_observation(
      {call,
       {Kind::kData, inode_id},
       std::move(description),
       [matches](const Version& version) { return matches(version.content); },
       [](const Version&) { return true; }});
}

void RecordedClient::observe_read(const Call& call, InodeId inode_id,
                                  uint64_t offset, uint64_t length,
                                  const Content& data) {
  checkers_.history.add_observation(
      {call,
       {Kind::kData, inode_id},
       fmt::format("offset={} length={} data={}", offset, length,
                   data.to_string()),
       [=](const Version& version) {
         return version.content.get_slice(offset, length).has_same_bytes(data);
       },
       [=, &model = checkers_.model](const Version& version) {
         return matches_with_own_writes(model, call.generation, version.content,
                                        offset, data);
       }});
}

Task<Result<OpenFile>> RecordedClient::create_file(EntryName entry,
                                                   bool is_writable) {
  TaggedMutation& mutation = checkers_.model.add_mutation(begin_call());
  const proto::Create request = make_create(entry, S_IFREG, mutation.tag);
  const OpenMode mode{.is_writable = is_writable};
  const Result<OpenedFile> result = co_await client_.create_file(request, mode);
  end_create(mutation, entry, find_error(result));
  if (result.has_error()) co_return result.get_error();
  co_return OpenFile{result.get_value().handle,
                     InodeId{result.get_value().attributes.inode_id()},
                     is_writable, mutation.call.generation,
                     mutation.call.start_tick};
}

Task<Result<OpenFile>> RecordedClient::open_file(InodeId inode_id,
                                                 OpenMode mode) {
  Call call = begin_call();
  const Result<OpenedFile> result = co_await client_.open_file(inode_id, mode);
  end_metadata_call(
      call,
      fmt::format("open inode_id={} truncate={}", inode_id, mode.truncate),
      find_error(result), {kStaleInode});
  if (result.has_error(kStaleInode)) {
    observe_number(call, {Kind::kLinkCount, inode_id}, 0);
  }
  if (result.has_error()) co_return result.get_error();
  observe_attributes(call, result.get_value().attributes);
  co_return OpenFile{result.get_value().handle, inode_id, mode.is_writable,
                     call.generation, call.start_tick};
}

void RecordedClient::check_flush(const OpenFile& file) {
  const Write* write = file.last_write;
  if (write == nullptr) return;
  if (!write->is_committed()) {
    checkers_.violations.report(
        "P1: a flush of inode_id={} succeeded without committing write_id={}",
        file.inode_id, write->id);
  }
  checkers_.history.add_acknowledgement(write->last_log_index);
}

Task<Result<void>> RecordedClient::flush_file(OpenFile& file, bool is_closing) {
  Call call = begin_call();
  Result<void> result = co_await client_.flush_file(file.handle, is_closing);
  end_file_call(call, "flush", file, find_error(result));
  if (!result.has_error()) check_flush(file);
  co_return std::move(result);
}

Task<Result<void>> RecordedClient::close_file(OpenFile file) {
  Call call = begin_call();
  forget_locks(file);
  Result<void> result = co_await client_.close_file(file.handle);
  end_file_call(call, "close", file, find_error(result));
  if (!result.has_error()) check_flush(file);
  co_return std::move(result);
}

Task<Result<Content>> RecordedClient::read(OpenFile& file, uint64_t offset,
                                           uint64_t length) {
  Call call = begin_call();
  const Result<BufferList> result =
      co_await client_.read(file.handle, offset, length);
  const bool is_damage_reported =
      (checkers_.array.is_damaged() && result.has_error(kChecksumMismatch)) ||
      (checkers_.are_read_errors_expected && result.has_error(kIoError));
  if (is_damage_reported) COUNT_EVENT("simulation.damage_reported");
  end_file_call(call, fmt::format("read offset={} length={}", offset, length),
                file, is_damage_reported ? nullptr : find_error(result));
  if (result.has_error()) co_return result.get_error();
  std::string bytes;
  for (const Buffer& part : result.get_value()) {
    bytes += to_string_view(part.get_span());
  }
  Content data = Content::decode(to_bytes(bytes));
  observe_read(call, file.inode_id, offset, length, data);
  co_return std::move(data);
}

Task<Result<void>> RecordedClient::write(OpenFile& file,
                                         std::optional<uint64_t> offset,
                                         uint64_t length) {
  const Duration start_time = simulation_.get_time();
  Write& write = checkers_.model.add_write({.call = begin_call(),
                                            .inode_id = file.inode_id,
                                            .length = length,
                                            .is_append = !offset,
                                            .offset = offset,
                                            .previous = file.last_write});
  const Buffer data = Content::encode(write.id, length);
  const Result<uint64_t> result =
      co_await client_.write(file.handle, offset, data);
  end_file_call(write.call,
                fmt::format("write write_id={} length={}", write.id, length),
                file, find_error(result));
  if (result.has_error()) {
    write.is_rejected = true;
    co_return result.get_error();
  }
  if (write.offset.value_or(result.get_value()) != result.get_value()) {
    checkers_.violations.report("P1: write_id={} returned a wrong offset={}",
                                write.id, result.get_value());
  }
  const std::optional<Duration> fence_time =
      checkers_.log.find_fence_time(file.generation);
  if (fence_time &&
      start_time > *fence_time + timers_.membership_lease * 1.02) {
    checkers_.violations.report(
        "P3: generation={} accepted write_id={} a lease period after its fence",
        file.generation, write.id);
  }
  write.offset = result.get_value();
  file.last_write = &write;
  co_return {};
}

Task<Result<void>> RecordedClient::extend_file(OpenFile& file, uint64_t size) {
  Call call = begin_call();
  Result<void> result = co_await client_.extend_file(file.handle, size);
  end_file_call(call, "extend", file, find_error(result));
  if (result.has_error()) co_return result.get_error();
  observe_content(
      call, file.inode_id, fmt::format("size>={}", size),
      [size](const Content& content) { return content.get_size() >= size; });
  co_return {};
}

Task<Result<void>> RecordedClient::punch_hole(OpenFile& file, uint64_t offset,
                                              uint64_t length) {
  Call call = begin_call();
  Result<void> result =
      co_await client_.punch_hole(file.handle, offset, length);
  end_file_call(call, "punch_hole", file, find_error(result));
  if (result.has_error()) co_return result.get_error();
  observe_content(call, file.inode_id,
                  fmt::format("a hole at offset={} length={}", offset, length),
                  [=](const Content& content) {
                    return content.get_slice(offset, length).is_zero();
                  });
  co_return {};
}

Task<Result<void>> RecordedClient::copy_range(OpenFile& source,
                                              uint64_t source_offset,
                                              OpenFile& target,
                                              uint64_t target_offset,
                                              uint64_t length) {
  Call call = begin_call();
  const Result<uint64_t> result = co_await client_.copy_range(
      source.handle, source_offset, target.handle, target_offset, length);
  // The older generation decides whether either inode may be reclaimed.
  end_file_call(call, "copy_range",
                source.generation < target.generation ? source : target,
                find_error(result), {kInvalidArgument});
  if (result.has_error()) co_return result.get_error();
  const uint64_t copied_length = result.get_value();
  observe_content(
      call, source.inode_id,
      fmt::format("copied_length={} from offset={}", copied_length,
                  source_offset),
      [=](const Content& content) {
        return content.get_slice(source_offset, length).get_size() ==
               copied_length;
      });
  co_return {};
}

Task<Result<void>> RecordedClient::seek_file(OpenFile& file, uint64_t offset,
                                             bool is_hole) {
  Call call = begin_call();
  const Result<uint64_t> result =
      co_await client_.seek_file(file.handle, offset, is_hole);
  end_file_call(call, "seek", file, find_error(result), {kPastEndOfFile});
  if (result.has_error() && !result.has_error(kPastEndOfFile)) {
    co_return result.get_error();
  }
  if (is_hole) co_return {};
  // SEEK_DATA must skip nothing but zeros.
  const uint64_t length =
      result.has_error() ? UINT64_MAX : result.get_value() - offset;
  observe_content(call, file.inode_id,
                  fmt::format("no data at offset={} length={}", offset, length),
                  [=](const Content& content) {
                    return content.get_slice(offset, length).is_zero();
                  });
  co_return {};
}

void RecordedClient::forget_locks(const OpenFile& file) {
  checkers_.held_locks.remove_if([&](const HeldLock& held) {
    return held.lock.owner() == file.lock_owner;
  });
}

void RecordedClient::add_held_lock(const Call& call,
                                   const proto::FileLock& lock) {
  const LogChecker& log = checkers_.log;
  if (log.find_fence_time(call.generation)) return;
  for (const HeldLock& held : checkers_.held_locks) {
    if (do_locks_conflict(held.lock, lock) &&
        !log.find_fence_time(held.generation)) {
      checkers_.violations.report(
          "P2: generation={} and generation={} hold conflicting locks on "
          "inode_id={}",
          held.generation, call.generation, lock.inode_id());
    }
  }
  checkers_.held_locks.push_back({call.generation, lock});
}

Task<Result<void>> RecordedClient::set_lock(OpenFile& file,
                                            proto::FileLock lock,
                                            Duration max_wait) {
  Call call = begin_call();
  // Any request can shorten or convert the owner's earlier locks.
  forget_locks(file);
  lock.set_inode_id(to_integer(file.inode_id));
  lock.set_owner(file.lock_owner);
  std::function<bool()> is_interrupted;
  if (max_wait > 0s) {
    is_interrupted = [this, deadline = runtime_.get_time() + max_wait] {
      return runtime_.get_time() >= deadline;
    };
  }
  auto& end_ticks = checkers_.lock_wait_end_ticks[file.inode_id];
  const bool can_deadlock = max_wait > 0s && !lock.is_flock();
  if (can_deadlock) end_ticks[lock.owner()] = UINT64_MAX;
  Result<void> result =
      co_await client_.set_lock(file.handle, lock, is_interrupted);
  end_file_call(call, "set_lock", file, find_error(result),
                {kWouldBlock, kInterrupted, kDeadlock});
  if (can_deadlock) end_ticks[lock.owner()] = call.end_tick;
  // An owner locks one file, so a cycle needs another waiter on that file.
  const auto is_concurrent_wait = [&](const auto& entry) {
    return entry.first != lock.owner() && entry.second > call.start_tick;
  };
  if (result.has_error(kDeadlock) &&
      !(can_deadlock && std::ranges::any_of(end_ticks, is_concurrent_wait))) {
    checkers_.violations.report(
        "kDeadlock on inode_id={} without a second waiter", file.inode_id);
  }
  if (!result.has_error() && lock.type() != proto::FileLock::UNLOCKED) {
    add_held_lock(call, lock);
  }
  co_return std::move(result);
}

}  // namespace arenafs
