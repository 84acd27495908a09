#include <atomic>

#include "tests/member_bench/workloads.h"

namespace arenafs::member_bench {
namespace {

// Counts from the first directory that is not full.
std::atomic<uint64_t> next_directory_offset;

Task<Result<void>> add_shared_extent(Worker& worker, FileHandle* source,
                                     FileHandle* target) {
  Client& client = worker.member.client;
  const Result<uint64_t> copied = co_await client.copy_range(
      source, 0, target, 0, worker.plan.options.file_size);
  CO_RETURN_IF_ERROR(co_await client.close_file(target));
  if (copied.has_error()) co_return copied.get_error();
  co_return {};
}

// `source` stays open from the first file of kShared on.
Task<Result<void>> create_file(Worker& worker, proto::Create request,
                               FileHandle*& source) {
  Client& client = worker.member.client;
  const OpenMode mode{.is_writable = true};
  CO_ASSIGN_OR_RETURN(const OpenedFile file,
                      co_await client.create_file(request, mode));
  if (source != nullptr) {
    co_return co_await add_shared_extent(worker, source, file.handle);
  }
  CO_RETURN_IF_ERROR(
      co_await write_and_close(worker, file.handle, request.name()));
  if (worker.plan.options.extent_mode == ExtentMode::kShared) {
    const InodeId inode_id{file.attributes.inode_id()};
    const OpenMode source_mode;
    CO_ASSIGN_OR_RETURN(const OpenedFile opened,
                        co_await client.open_file(inode_id, source_mode));
    source = opened.handle;
  }
  co_return {};
}

Task<Result<void>> create_files(Worker& worker, FileHandle*& source) {
  const FileTree& tree = worker.plan.tree;
  const Options& options = worker.plan.options;
  while (true) {
    const uint64_t directory_index =
        tree.file_count / kFilesPerDirectory + next_directory_offset++;
    const uint64_t first_index = directory_index * kFilesPerDirectory;
    if (first_index >= options.file_count) co_return {};
    CO_ASSIGN_OR_RETURN(
        const InodeId directory_id,
        co_await open_directory(worker.member.client, tree.files_id,
                                get_directory_name(directory_index)));
    const uint64_t end_index =
        std::min(options.file_count, first_index + kFilesPerDirectory);
    for (uint64_t index = std::max(first_index, tree.file_count);
         index < end_index; ++index) {
      proto::Create request = make_file_request(
          directory_id, get_file_name(index), static_cast<uint32_t>(index));
      Task<Result<void>> creation =
          options.extent_mode == ExtentMode::kUnwritten
              ? worker.member.unwritten_files->create_file(std::move(request),
                                                           options.file_size)
              : create_file(worker, std::move(request), source);
      CO_RETURN_IF_ERROR(
          co_await worker.measure_call("populate", std::move(creation)));
    }
  }
}

}  // namespace

Task<Result<void>> run_populate(Worker& worker) {
  FileHandle* source = nullptr;
  Result<void> result = co_await create_files(worker, source);
  if (source != nullptr) {
    CO_RETURN_IF_ERROR(co_await worker.member.client.close_file(source));
  }
  co_return std::move(result);
}

}  // namespace arenafs::member_bench
