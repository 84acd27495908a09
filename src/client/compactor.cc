#include "client/compactor.h"

#include <algorithm>

#include "base/counter.h"
#include "protocol/limits.h"

namespace arenafs {
namespace {

// Changes accumulate for this long, so that one query covers many commits.
constexpr Duration kExaminationDelay = 500ms;
constexpr size_t kMaxPendingFileCount = 65536;
constexpr int kConcurrentReadCount = 32;

// Adds the parts of `plan` that the log holds at positions [start, end).
void add_replaced_slices(const proto::ExtentMap& plan, uint64_t start,
                         uint64_t end, proto::Commit& commit) {
  uint64_t position = 0;
  for (const proto::Slice& slice : plan.slices()) {
    const uint64_t first = std::max(start, position);
    const uint64_t last = std::min(end, position + slice.length());
    if (first < last) {
      proto::Slice& part = *commit.add_replaced_slices() = slice;
      part.set_file_offset(slice.file_offset() + first - position);
      part.set_extent_offset(slice.extent_offset() + first - position);
      part.set_length(last - first);
    }
    position += slice.length();
  }
}

}  // namespace

struct Compactor::Rewrite {
  explicit Rewrite(Compactor& owner)
      : changed(std::make_shared<Condition>(owner.runtime_)),
        log(owner.budget_),
        uploader(owner.runtime_, owner.membership_, owner.allocator_,
                 owner.array_, log, changed) {}

  std::shared_ptr<Condition> changed;
  WriteLog log;
  LogUploader uploader;
  Result<void> upload_result;
};

Compactor::Compactor(Runtime& runtime, Membership& membership,
                     MetadataClient& metadata, Allocator& allocator,
                     ArrayClient& array, ExtentReader& extents)
    : runtime_(runtime),
      membership_(membership),
      metadata_(metadata),
      allocator_(allocator),
      array_(array),
      extents_(extents) {
  runtime_.spawn(run());
}

void Compactor::record_change(InodeId inode_id, uint64_t start, uint64_t end) {
  if (changes_.size() >= kMaxPendingFileCount) return;
  ChangedRange& range =
      changes_.try_emplace(inode_id, ChangedRange{start, end}).first->second;
  range = {std::min(range.start, start), std::max(range.end, end)};
  change_recorded_.notify_one();
}

Task<void> Compactor::run() {
  while (true) {
    while (changes_.empty()) co_await change_recorded_.wait();
    co_await runtime_.sleep_for(kExaminationDelay);
    const auto changes = std::exchange(changes_, {});
    for (const auto& [inode_id, range] : changes) {
      std::ignore = co_await compact_range(inode_id, range);
    }
  }
}

Task<Result<void>> Compactor::compact_range(InodeId inode_id,
                                            ChangedRange range) {
  // The margins include the rest of any extent that the change has cut.
  uint64_t offset = range.start - std::min(range.start, kMaxExtentDataLength);
  const uint64_t end = std::min(range.end + kMaxExtentDataLength, kMaxFileSize);
  const Operation operation = membership_.begin_background_operation();
  while (offset < end) {
    proto::Query query;
    query.mutable_plan_compaction()->set_inode_id(to_integer(inode_id));
    query.mutable_plan_compaction()->set_offset(offset);
    CO_ASSIGN_OR_RETURN(const proto::QueryResult result,
                        co_await metadata_.run_query(operation, query));
    const proto::ExtentMap& plan = result.extent_map();
    offset = plan.end_offset();
    if (plan.slices().empty()) continue;

    const auto rewrite = std::make_shared<Rewrite>(*this);
    Result<void> rewritten = co_await read_plan(operation, plan, rewrite->log);
    if (!rewritten.has_error()) {
      rewrite->uploader.request_seal();
      runtime_.spawn(upload(operation, rewrite));
      rewritten = co_await commit_plan(operation, inode_id, plan, *rewrite);
      rewrite->uploader.cancel();
    }
    if (rewritten.has_error(ErrorCode::kNoSpace)) co_return rewritten;
    if (rewritten.has_error()) COUNT_EVENT("client.compaction_abandoned");
  }
  co_return {};
}

Task<Result<void>> Compactor::read_plan(Operation operation,
                                        const proto::ExtentMap& plan,
                                        WriteLog& log) {
  for (int first = 0; first < plan.slices_size();
       first += kConcurrentReadCount) {
    const int end = std::min(plan.slices_size(), first + kConcurrentReadCount);
    std::vector<Task<Result<BufferList>>> reads;
    std::vector<uint64_t> file_offsets;
    for (int index = first; index < end; ++index) {
      const proto::Slice& slice = plan.slices(index);
      for (uint64_t offset = 0; offset < slice.length(); offset += kMiB) {
        reads.push_back(extents_.read(
            operation, slice.extent(), slice.extent_offset() + offset,
            std::min(kMiB, slice.length() - offset), /*should_cache=*/false));
        file_offsets.push_back(slice.file_offset() + offset);
      }
    }
    const std::vector<Result<BufferList>> results =
        co_await collect_all(runtime_, std::move(reads));
    for (size_t index = 0; index < results.size(); ++index) {
      if (results[index].has_error()) co_return results[index].get_error();
      uint64_t file_offset = file_offsets[index];
      for (const Buffer& data : results[index].get_value()) {
        const BufferList storage = log.prepare_append(data.size());
        const auto copy_data = [&] {
          copy_to_buffers(data.get_span(), storage);
        };
        co_await runtime_.run_unlocked(data.size(), copy_data);
        log.append(file_offset, data.size());
        file_offset += data.size();
      }
    }
  }
  co_return {};
}

Task<Result<void>> Compactor::commit_plan(Operation operation, InodeId inode_id,
                                          const proto::ExtentMap& plan,
                                          Rewrite& rewrite) {
  while (!rewrite.log.empty()) {
    if (rewrite.upload_result.has_error()) co_return rewrite.upload_result;
    proto::Mutation mutation;
    proto::Commit& commit = *mutation.mutable_commit();
    const uint64_t end = rewrite.uploader.add_durable_extents(commit);
    if (commit.slices().empty()) {
      CO_RETURN_IF_ERROR(
          co_await membership_.wait_for_change(*rewrite.changed, operation));
      continue;
    }
    commit.set_inode_id(to_integer(inode_id));
    commit.clear_minimum_size();
    add_replaced_slices(plan, rewrite.log.get_start(), end, commit);
    CO_RETURN_IF_ERROR(
        co_await metadata_.run_mutation(operation, std::move(mutation)));
    COUNT_EVENT("client.compaction_committed");
    rewrite.log.trim(end);
    rewrite.uploader.pop_extents(end);
    rewrite.changed->notify_all();
  }
  co_return {};
}

Task<void> Compactor::upload(Operation operation,
                             std::shared_ptr<Rewrite> rewrite) {
  rewrite->upload_result = co_await rewrite->uploader.run(operation);
  rewrite->changed->notify_all();
}

}  // namespace arenafs
