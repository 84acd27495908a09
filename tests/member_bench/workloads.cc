#include "tests/member_bench/workloads.h"

#include <absl/strings/str_cat.h>

#include <array>
#include <atomic>
#include <deque>

#include "bench/content.h"

namespace arenafs::member_bench {
namespace {

// The files that a worker keeps before it removes the oldest.
constexpr uint64_t kRetainedFileCount = 4;
// With the open, a frame makes 14 queries and 4 mutations, which are 22%.
constexpr int kAbsentLookupsPerFrame = 10;
constexpr int kPresentLookupsPerFrame = 3;
constexpr Duration kErrorDelay = 100ms;

// What one worker has created.
struct Output {
  InodeId directory_id{};
  // The number of attempts to create a file.
  uint64_t sequence = 0;
  // The files that must exist, oldest first.
  std::deque<std::string> names;
  // Must not exist, unless it is empty.
  std::string removed_name;
  bool has_content = false;
};

// The sequence of each writer's latest acknowledged file in `poll`.
std::array<std::atomic<uint64_t>, kMaxWriterCount> acknowledged_sequences;
// The sequence of the latest file whose removal has begun.
std::array<std::atomic<uint64_t>, kMaxWriterCount> removed_sequences;

using Iteration = Task<Result<void>> (*)(Worker&, Output&);

// Returns the inode of `name`, or zero if it is absent.
Task<Result<InodeId>> find_entry(Client& client, InodeId parent_id,
                                 std::string name) {
  const Result<proto::Attributes> result =
      co_await client.look_up(parent_id, std::move(name));
  if (result.has_error(ErrorCode::kNotFound)) co_return InodeId{};
  if (result.has_error()) co_return result.get_error();
  co_return InodeId{result.get_value().inode_id()};
}

Task<Result<void>> verify_content(Worker& worker, Client& client,
                                  InodeId inode_id, std::string name) {
  const uint64_t size = worker.plan.options.file_size;
  const OpenMode mode;
  CO_ASSIGN_OR_RETURN(const OpenedFile file,
                      co_await client.open_file(inode_id, mode));
  const Result<BufferList> data =
      co_await client.read(file.handle, /*offset=*/0, size + 1);
  CO_RETURN_IF_ERROR(co_await client.close_file(file.handle));
  if (data.has_error()) co_return data.get_error();
  std::string actual;
  for (const Buffer& part : data.get_value()) {
    actual += to_string_view(part.get_span());
  }
  if (actual != make_content(name, size)) {
    worker.statistics.record_wrong_result(name + " has the wrong content");
  }
  co_return {};
}

// Checks through another member that acknowledged mutations have taken effect.
Task<Result<void>> verify_output(Worker& worker, const Output& output) {
  Client& client = worker.member.verifier->client;
  for (const std::string& name : output.names) {
    CO_ASSIGN_OR_RETURN(const InodeId inode_id,
                        co_await find_entry(client, output.directory_id, name));
    if (inode_id == InodeId{}) {
      worker.statistics.record_wrong_result(name + " is absent");
    } else if (output.has_content) {
      CO_RETURN_IF_ERROR(
          co_await verify_content(worker, client, inode_id, name));
    }
  }
  if (output.removed_name.empty()) co_return {};
  CO_ASSIGN_OR_RETURN(
      const InodeId inode_id,
      co_await find_entry(client, output.directory_id, output.removed_name));
  if (inode_id != InodeId{}) {
    worker.statistics.record_wrong_result(output.removed_name +
                                          " exists after its removal");
  }
  co_return {};
}

Task<Result<void>> repeat_iteration(Worker& worker, Iteration iteration,
                                    InodeId directory_id) {
  Output output;
  output.directory_id = directory_id;
  while (!worker.is_finished()) {
    const Result<void> result = co_await iteration(worker, output);
    if (result.has_error()) {
      worker.statistics.record_error(result.get_error());
      co_await worker.runtime.sleep_for(kErrorDelay);
    }
    // An iteration of cache hits never suspends.
    co_await worker.runtime.yield();
  }
  co_return co_await verify_output(worker, output);
}

std::string get_output_name(uint64_t worker_index, uint64_t sequence) {
  return absl::StrCat("beauty-", worker_index, ".", sequence, ".exr");
}

Task<Result<void>> remove_oldest_file(
    Worker& worker, Output& output,
    uint64_t retained_count = kRetainedFileCount) {
  if (output.names.size() < retained_count) co_return {};
  std::string name = std::move(output.names.front());
  output.names.pop_front();
  CO_RETURN_IF_ERROR(co_await worker.measure_call(
      "remove", worker.member.client.remove_entry(
                    make_remove_request(output.directory_id, name))));
  output.removed_name = std::move(name);
  co_return {};
}

Task<Result<void>> create_empty_file(Worker& worker, Output& output,
                                     uint64_t worker_index) {
  const auto uid = static_cast<uint32_t>(++output.sequence);
  std::string name = get_output_name(worker_index, output.sequence);
  CO_ASSIGN_OR_RETURN(
      const proto::Attributes attributes,
      co_await worker.measure_call(
          "create", worker.member.client.create_node(
                        make_file_request(output.directory_id, name, uid))));
  if (attributes.uid() != uid) {
    worker.statistics.record_wrong_result(name + " has the wrong uid");
  }
  output.names.push_back(std::move(name));
  co_return {};
}

Task<Result<void>> replace_empty_file(Worker& worker, Output& output) {
  CO_RETURN_IF_ERROR(co_await remove_oldest_file(worker, output));
  co_return co_await create_empty_file(worker, output, worker.index);
}

// Looks up a populated file, and opens and closes it if `should_open`.
Task<Result<void>> access_random_file(Worker& worker, bool should_open) {
  Client& client = worker.member.client;
  const FileTree& tree = worker.plan.tree;
  const uint64_t index = worker.draw_skewed_index(tree.file_count);
  const Result<proto::Attributes> result = co_await client.look_up(
      tree.directory_ids[index / kFilesPerDirectory], get_file_name(index));
  if (result.has_error() && !result.has_error(ErrorCode::kNotFound)) {
    co_return result.get_error();
  }
  if (result.has_error() ||
      result.get_value().uid() != static_cast<uint32_t>(index) ||
      result.get_value().mapped_bytes() == 0) {
    worker.statistics.record_wrong_result(get_file_name(index) +
                                          " is absent or has wrong attributes");
  } else if (should_open) {
    const InodeId inode_id{result.get_value().inode_id()};
    const OpenMode mode;
    CO_ASSIGN_OR_RETURN(const OpenedFile file,
                        co_await client.open_file(inode_id, mode));
    co_return co_await client.close_file(file.handle);
  }
  co_return {};
}

Task<Result<void>> look_up_present_name(Worker& worker, Output& /*output*/) {
  return worker.measure_call("lookup",
                             access_random_file(worker, /*should_open=*/false));
}

Task<Result<void>> look_up_absent_name(Worker& worker) {
  const FileTree& tree = worker.plan.tree;
  const std::string name =
      absl::StrCat("module_", worker.draw_index(uint64_t{1} << 32), ".py");
  const InodeId parent_id =
      tree.directory_ids[worker.draw_skewed_index(tree.directory_ids.size())];
  CO_ASSIGN_OR_RETURN(
      const InodeId inode_id,
      co_await worker.measure_call(
          "absent_lookup", find_entry(worker.member.client, parent_id, name)));
  if (inode_id != InodeId{}) {
    worker.statistics.record_wrong_result(name + " exists");
  }
  co_return {};
}

Task<Result<void>> publish_frame(Worker& worker, Output& output) {
  Client& client = worker.member.client;
  std::string name = get_output_name(worker.index, ++output.sequence);
  proto::Rename rename;
  rename.set_source_parent_id(to_integer(output.directory_id));
  rename.set_source_name(name + ".tmp");
  rename.set_target_parent_id(to_integer(output.directory_id));
  rename.set_target_name(name);
  const OpenMode mode{.is_writable = true};
  const proto::Create create =
      make_file_request(output.directory_id, rename.source_name(), /*uid=*/0);
  CO_ASSIGN_OR_RETURN(
      const OpenedFile file,
      co_await worker.measure_call("create", client.create_file(create, mode)));
  CO_RETURN_IF_ERROR(co_await worker.measure_call(
      "write_and_close", write_and_close(worker, file.handle, name)));
  CO_RETURN_IF_ERROR(
      co_await worker.measure_call("rename", client.rename_entry(rename)));
  output.has_content = true;
  output.names.push_back(std::move(name));
  co_return {};
}

Task<Result<void>> render_frame(Worker& worker, Output& output) {
  // The first frame starts at a random call, so that workers are out of phase.
  constexpr int kQueryCount = kAbsentLookupsPerFrame + kPresentLookupsPerFrame;
  for (uint64_t index = output.sequence == 0 ? worker.draw_index(kQueryCount)
                                             : 0;
       index < kQueryCount; ++index) {
    Task<Result<void>> lookup = index < kAbsentLookupsPerFrame
                                    ? look_up_absent_name(worker)
                                    : look_up_present_name(worker, output);
    CO_RETURN_IF_ERROR(co_await lookup);
  }
  CO_RETURN_IF_ERROR(co_await worker.measure_call(
      "open", access_random_file(worker, /*should_open=*/true)));
  // Only the first frame lacks a remove, so short runs have the whole mix.
  CO_RETURN_IF_ERROR(
      co_await remove_oldest_file(worker, output, /*retained_count=*/1));
  co_return co_await publish_frame(worker, output);
}

Task<Result<void>> write_polled_directory(Worker& worker, Output& output) {
  const uint64_t writer_index = worker.member.index;
  if (output.sequence >= kRetainedFileCount) {
    removed_sequences[writer_index] = output.sequence - kRetainedFileCount + 1;
  }
  CO_RETURN_IF_ERROR(co_await remove_oldest_file(worker, output));
  CO_RETURN_IF_ERROR(co_await create_empty_file(worker, output, writer_index));
  acknowledged_sequences[writer_index] = output.sequence;
  co_return {};
}

// Looks up a writer's newest file, and then the next, whose absence is cached.
Task<Result<void>> poll_names(Worker& worker, InodeId directory_id) {
  Client& client = worker.member.client;
  const uint64_t writer_index =
      worker.draw_index(worker.plan.options.writer_count);
  const uint64_t sequence = acknowledged_sequences[writer_index];
  const std::string name = get_output_name(writer_index, sequence);
  CO_ASSIGN_OR_RETURN(const InodeId inode_id,
                      co_await find_entry(client, directory_id, name));
  if (inode_id == InodeId{} && removed_sequences[writer_index] < sequence) {
    worker.statistics.record_wrong_result(name + " is absent");
  }
  CO_RETURN_IF_ERROR(co_await find_entry(
      client, directory_id, get_output_name(writer_index, sequence + 1)));
  co_return {};
}

Task<Result<void>> poll_directory(Worker& worker, Output& output) {
  Client& client = worker.member.client;
  CO_RETURN_IF_ERROR(co_await worker.measure_call(
      "poll_attributes", client.get_attributes(output.directory_id)));
  CO_RETURN_IF_ERROR(co_await worker.measure_call(
      "poll_listing",
      client.list_directory(output.directory_id, /*after_cookie=*/0)));
  co_return co_await worker.measure_call(
      "poll_names", poll_names(worker, output.directory_id));
}

}  // namespace

std::string make_content(std::string_view name, uint64_t size) {
  std::string content(size, '\0');
  bench::generate_content(bench::make_content_id(name), /*offset=*/0,
                          std::as_writable_bytes(std::span(content)));
  return content;
}

Task<Result<void>> write_and_close(Worker& worker, FileHandle* handle,
                                   std::string name) {
  Client& client = worker.member.client;
  const std::string content = make_content(name, worker.plan.options.file_size);
  const Result<uint64_t> written = co_await client.write(
      handle, /*offset=*/0, Buffer::copy_from(to_bytes(content)));
  Result<void> closed = co_await client.close_file(handle);
  if (written.has_error()) co_return written.get_error();
  co_return std::move(closed);
}

Task<Result<void>> run_lookups(Worker& worker) {
  return repeat_iteration(worker, look_up_present_name, InodeId{});
}

Task<Result<void>> run_mutations(Worker& worker) {
  return repeat_iteration(worker, replace_empty_file,
                          worker.member.output_directory_id);
}

Task<Result<void>> run_mix(Worker& worker) {
  return repeat_iteration(worker, render_frame,
                          worker.member.output_directory_id);
}

Task<Result<void>> run_poll(Worker& worker) {
  const bool is_writer =
      worker.member.index < worker.plan.options.writer_count &&
      worker.index == 0;
  if (is_writer) worker.use_closed_loop();
  return repeat_iteration(worker,
                          is_writer ? write_polled_directory : poll_directory,
                          worker.member.output_directory_id);
}

}  // namespace arenafs::member_bench
