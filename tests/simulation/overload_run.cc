#include "tests/simulation/overload_run.h"

#include <sys/stat.h>

namespace arenafs {
namespace {

constexpr uint64_t kInputSize = 128 * kMiB;
constexpr uint64_t kShortReadSize = 64 * kKiB;

}  // namespace

OverloadRun::OverloadRun(uint64_t server_count, uint64_t luns_per_server,
                         bool direct_io, FenceMethod fence)
    : cluster_({.simulation = {.seed = get_test_seeds(1).front()},
                .block_server_count = server_count,
                .luns_per_block_server = luns_per_server,
                .client_count = 0,
                .arena_size = 64 * kMiB,
                .arenas_per_lun = 256,
                .direct_io = direct_io,
                .fence = fence,
                .has_checkers = false}) {
  simulation_.get_random().fill_bytes(content_.get_span());
  simulation_.advance_clock(5s);
  add_mount();
  input_id_ = create_file(kInputSize, mounts_.front());
}

void OverloadRun::create_frames(uint64_t frame_count, uint64_t frame_size) {
  frame_size_ = frame_size;
  while (frame_ids_.size() < frame_count) {
    frame_ids_.push_back(
        create_file(frame_size, mounts_[frame_ids_.size() % mounts_.size()]));
  }
}

OverloadRun::Mount& OverloadRun::add_mount(bool has_priority) {
  const std::string name = fmt::format("mount{}", mounts_.size());
  SimulatedProcess& process = simulation_.start_process(name);
  Config& config = process.create_object<Config>(cluster_.get_config());
  config.mount.memory_limit = 256 * kMiB;
  config.mount.has_priority = has_priority;
  Client& client = process.create_object<Client>(
      process, config, cluster_.get_credentials(Role::kMount, name));
  CHECK(!simulation_.run_task(process, client.wait_until_live(kNoDeadline))
             .has_error());
  return mounts_.emplace_back(Mount{process, client});
}

void OverloadRun::limit_disk(uint64_t server_index, uint64_t bytes_per_second) {
  simulation_.get_disk(fmt::format("block{}", server_index))
      .get_bandwidth()
      .set_rate(bytes_per_second);
}

void OverloadRun::limit_link(const std::string& machine_name,
                             uint64_t bytes_per_second) {
  simulation_.get_network().limit_bandwidth(machine_name, bytes_per_second);
}

void OverloadRun::start_writers(Mount& mount, uint64_t writer_count,
                                uint64_t file_size) {
  for (uint64_t index = 0; index < writer_count; ++index) {
    start_task(mount, write_files(mount, file_size));
  }
}

void OverloadRun::start_streaming_readers(Mount& mount, uint64_t reader_count) {
  for (uint64_t index = 0; index < reader_count; ++index) {
    start_task(mount,
               stream_input(
                   mount, round_down(index * kInputSize / reader_count, kMiB)));
  }
}

void OverloadRun::start_short_reader(Mount& mount) {
  start_task(mount, read_short_ranges(mount));
}

void OverloadRun::start_player(Mount& mount) {
  start_task(mount, play_frames(mount));
}

void OverloadRun::start_renders(Duration interval) {
  start_task(mounts_.front(), render_frames(interval));
}

void OverloadRun::stop_load() {
  is_stopping_ = true;
  if (!cluster_.poll_until([this] { return task_count_ == 0; })) {
    statistics_.first_error =
        "the load did not end: " +
        cluster_.get_checkers().violations.get_first_message();
  }
}

uint64_t OverloadRun::get_transferred_size() const {
  uint64_t size = 0;
  for (const Mount& mount : mounts_)
    size += mount.written_size + mount.read_size;
  return size;
}

void OverloadRun::start_task(Mount& mount, Task<Result<void>> task) {
  ++task_count_;
  mount.process.spawn(run_task(std::move(task)));
}

Task<void> OverloadRun::run_task(Task<Result<void>> task) {
  const Result<void> result = co_await task;
  if (result.has_error() && statistics_.first_error.empty()) {
    statistics_.first_error = result.get_error().message;
  }
  --task_count_;
}

InodeId OverloadRun::create_file(uint64_t size, Mount& mount) {
  const InodeId inode_id =
      simulation_.run_task(mount.process, write_file(mount, size)).get_value();
  mount.written_size = 0;
  return inode_id;
}

Task<Result<InodeId>> OverloadRun::write_file(Mount& mount, uint64_t size) {
  proto::Create request;
  request.set_parent_id(to_integer(kRootInodeId));
  request.set_name(std::to_string(++file_count_));
  request.set_mode(S_IFREG | 0644);
  const OpenMode mode{.is_writable = true};
  CO_ASSIGN_OR_RETURN(const OpenedFile file,
                      co_await mount.client.create_file(request, mode));
  for (uint64_t offset = 0; offset < size && !is_stopping_; offset += kMiB) {
    const uint64_t length = std::min(kMiB, size - offset);
    CO_RETURN_IF_ERROR(co_await mount.client.write(
        file.handle, offset, content_.get_slice(0, length)));
    mount.written_size += length;
  }
  CO_RETURN_IF_ERROR(co_await mount.client.close_file(file.handle));
  co_return InodeId{file.attributes.inode_id()};
}

Task<Result<void>> OverloadRun::write_files(Mount& mount, uint64_t file_size) {
  while (!is_stopping_)
    CO_RETURN_IF_ERROR(co_await write_file(mount, file_size));
  co_return {};
}

Task<Result<void>> OverloadRun::read_range(Mount& mount, InodeId inode_id,
                                           uint64_t offset, uint64_t size,
                                           uint64_t call_size) {
  const OpenMode mode;
  CO_ASSIGN_OR_RETURN(const OpenedFile file,
                      co_await mount.client.open_file(inode_id, mode));
  for (const uint64_t end = offset + size;
       offset < end && (!is_stopping_ || size == call_size);) {
    const Duration start_time = simulation_.get_time();
    CO_ASSIGN_OR_RETURN(
        const BufferList buffers,
        co_await mount.client.read(file.handle, offset,
                                   std::min(call_size, end - offset)));
    if (call_size == kShortReadSize) {
      ++statistics_.short_read_count;
      statistics_.max_short_read_latency =
          std::max(statistics_.max_short_read_latency,
                   simulation_.get_time() - start_time);
    }
    for (const Buffer& buffer : buffers) {
      CHECK(to_string_view(buffer.get_span()) ==
            to_string_view(
                content_.get_span().subspan(offset % kMiB, buffer.size())));
      offset += buffer.size();
      mount.read_size += buffer.size();
    }
  }
  co_return co_await mount.client.close_file(file.handle);
}

Task<Result<void>> OverloadRun::stream_input(Mount& mount, uint64_t offset) {
  for (; !is_stopping_; offset = 0) {
    CO_RETURN_IF_ERROR(co_await read_range(mount, input_id_, offset,
                                           kInputSize - offset, 256 * kKiB));
  }
  co_return {};
}

Task<Result<void>> OverloadRun::read_short_ranges(Mount& mount) {
  // The stride is coprime with the number of blocks, and exceeds a chunk.
  for (uint64_t offset = 0; !is_stopping_ || task_count_ > 1;
       offset += 33 * kShortReadSize) {
    CO_RETURN_IF_ERROR(co_await read_range(
        mount, input_id_, offset % kInputSize, kShortReadSize, kShortReadSize));
    co_await mount.process.sleep_for(100ms);
  }
  co_return {};
}

Task<Result<void>> OverloadRun::play_frames(Mount& mount) {
  for (uint64_t index = 0; !is_stopping_; ++index) {
    start_task(mount, play_frame(mount, frame_ids_[index % frame_ids_.size()]));
    co_await mount.process.sleep_for(Duration(1s) / 24);
  }
  co_return {};
}

Task<Result<void>> OverloadRun::play_frame(Mount& mount, InodeId inode_id) {
  const Duration start_time = simulation_.get_time();
  CO_RETURN_IF_ERROR(
      co_await read_range(mount, inode_id, 0, frame_size_, kMiB));
  ++statistics_.frame_count;
  if (simulation_.get_time() - start_time > 250ms)
    ++statistics_.dropped_frame_count;
  co_return {};
}

Task<Result<void>> OverloadRun::render_frames(Duration interval) {
  for (uint64_t index = 0; !is_stopping_; ++index) {
    Mount& mount = mounts_[index % mounts_.size()];
    start_task(mount, render_frame(mount));
    co_await mounts_.front().process.sleep_for(interval);
  }
  co_return {};
}

Task<Result<void>> OverloadRun::render_frame(Mount& mount) {
  constexpr int kTileCount = 16;
  const Duration start_time = simulation_.get_time();
  const auto draw_index = [&](uint64_t count) {
    return mount.process.get_random() % count;
  };
  for (int index = 0; index < kTileCount; ++index) {
    CO_RETURN_IF_ERROR(co_await read_range(
        mount, frame_ids_[draw_index(frame_ids_.size())],
        draw_index(frame_size_ / kShortReadSize) * kShortReadSize,
        kShortReadSize, kShortReadSize));
  }
  CO_RETURN_IF_ERROR(co_await read_range(
      mount, frame_ids_[draw_index(frame_ids_.size())], 0, frame_size_, kMiB));
  CO_ASSIGN_OR_RETURN(const InodeId output_id,
                      co_await write_file(mount, frame_size_));
  Mount& reader = mounts_[draw_index(mounts_.size())];
  start_task(reader, verify_frame(reader, output_id, start_time));
  co_return {};
}

Task<Result<void>> OverloadRun::verify_frame(Mount& mount, InodeId inode_id,
                                             Duration start_time) {
  // A write that stop_load() has interrupted leaves a shorter file.
  if (!is_stopping_) {
    CO_RETURN_IF_ERROR(
        co_await read_range(mount, inode_id, 0, frame_size_, kMiB));
  }
  ++statistics_.rendered_frame_count;
  statistics_.max_render_duration = std::max(
      statistics_.max_render_duration, simulation_.get_time() - start_time);
  co_return {};
}

}  // namespace arenafs
