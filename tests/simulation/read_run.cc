#include "tests/simulation/read_run.h"

#include <sys/stat.h>

namespace arenafs {
namespace {

// A prime, so that no two blocks or chunks of a file have the same content.
constexpr uint64_t kContentPeriod = 1'000'003;

// Returns at most 1 MiB of the content of `file` at `offset`.
Buffer get_file_content(const Buffer& content, const ReadRun::File& file,
                        uint64_t offset, uint64_t length) {
  return content.get_slice(
      (offset + to_integer(file.inode_id)) % kContentPeriod, length);
}

}  // namespace

ReadRun::ReadRun(Options options)
    : options_(options),
      cluster_({.simulation = {.seed = get_test_seeds(1).front()},
                .block_server_count = options.server_count,
                .client_count = 0,
                .arena_size = options.arena_size,
                .arenas_per_lun = 256,
                .direct_io = true,
                .fence = options.fence,
                .has_checkers = false}) {
  const MutableByteSpan content = content_.get_span();
  simulation_.get_random().fill_bytes(content.first(kContentPeriod));
  for (uint64_t index = kContentPeriod; index < content.size(); ++index) {
    content[index] = content[index - kContentPeriod];
  }
  simulation_.advance_clock(5s);
  NetworkOptions& network = simulation_.get_network().get_options();
  network.min_latency = options.min_latency;
  network.max_latency = options.max_latency;
}

ReadRun::Mount& ReadRun::add_mount() {
  const std::string name = fmt::format("mount{}", mounts_.size());
  SimulatedProcess& process = simulation_.start_process(name);
  Config& config = process.create_object<Config>(cluster_.get_config());
  config.mount.memory_limit = options_.memory_limit;
  Client& client = process.create_object<Client>(
      process, config, cluster_.get_credentials(Role::kMount, name));
  CHECK(!simulation_.run_task(process, client.wait_until_live(kNoDeadline))
             .has_error());
  return mounts_.emplace_back(Mount{process, client});
}

InodeId ReadRun::create_directory(Mount& mount) {
  proto::Create request;
  request.set_parent_id(to_integer(kRootInodeId));
  request.set_name(std::to_string(++name_count_));
  request.set_mode(S_IFDIR | 0755);
  return InodeId{
      simulation_.run_task(mount.process, mount.client.create_node(request))
          .get_value()
          .inode_id()};
}

ReadRun::File ReadRun::create_file(Mount& mount, uint64_t size,
                                   InodeId parent_id) {
  return simulation_.run_task(mount.process, write_file(mount, size, parent_id))
      .get_value();
}

Task<Result<ReadRun::File>> ReadRun::write_file(Mount& mount, uint64_t size,
                                                InodeId parent_id) {
  File file{parent_id, std::to_string(++name_count_), {}, size};
  proto::Create request;
  request.set_parent_id(to_integer(parent_id));
  request.set_name(file.name);
  request.set_mode(S_IFREG | 0644);
  const OpenMode mode{.is_writable = true};
  CO_ASSIGN_OR_RETURN(const OpenedFile opened,
                      co_await mount.client.create_file(request, mode));
  file.inode_id = InodeId{opened.attributes.inode_id()};
  for (uint64_t offset = 0; offset < size; offset += kMiB) {
    CO_RETURN_IF_ERROR(co_await mount.client.write(
        opened.handle, offset,
        get_file_content(content_, file, offset,
                         std::min(kMiB, size - offset))));
  }
  CO_RETURN_IF_ERROR(co_await mount.client.close_file(opened.handle));
  co_return file;
}

Task<Result<void>> ReadRun::read_ranges(Mount& mount, File file,
                                        std::vector<Range> ranges) {
  CO_RETURN_IF_ERROR(co_await mount.client.look_up(file.parent_id, file.name));
  const OpenMode mode;
  CO_ASSIGN_OR_RETURN(const OpenedFile opened,
                      co_await mount.client.open_file(file.inode_id, mode));
  Result<void> result;
  for (const Range& range : ranges) {
    const Result<BufferList> buffers =
        co_await mount.client.read(opened.handle, range.offset, range.length);
    if (buffers.has_error()) {
      result = buffers.get_error();
      break;
    }
    uint64_t offset = range.offset;
    for (const Buffer& buffer : buffers.get_value()) {
      const Buffer expected =
          get_file_content(content_, file, offset, buffer.size());
      CHECK(to_string_view(buffer.get_span()) ==
            to_string_view(expected.get_span()));
      offset += buffer.size();
    }
    CHECK(offset == std::min(range.offset + range.length, file.size));
  }
  CO_RETURN_IF_ERROR(co_await mount.client.close_file(opened.handle));
  co_return result;
}

Task<Result<void>> ReadRun::read_file(Mount& mount, const File& file,
                                      uint64_t call_size) {
  std::vector<Range> ranges;
  for (uint64_t offset = 0; offset < file.size; offset += call_size) {
    ranges.push_back({offset, call_size});
  }
  return read_ranges(mount, file, std::move(ranges));
}

}  // namespace arenafs
