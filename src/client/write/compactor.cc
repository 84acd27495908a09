#include "client/write/compactor.h"

#include <algorithm>
#include <deque>

#include "base/counter.h"
#include "protocol/limits.h"

namespace arenafs {
namespace {

// Changes accumulate for this long, so that one query covers many commits.
constexpr Duration kExaminationDelay = 500ms;
constexpr size_t kMaxPendingFileCount = 65536;
constexpr size_t kConcurrentReadCount = 32;
// The unit that is read, and that is skipped if it is damaged or has changed.
constexpr uint64_t kMaxPartLength = kMiB;

// Removes the first `length` bytes from `slice` and returns them.
proto::Slice take_prefix(proto::Slice& slice, uint64_t length) {
  proto::Slice prefix = slice;
  prefix.set_length(length);
  slice.set_file_offset(slice.file_offset() + length);
  slice.set_extent_offset(slice.extent_offset() + length);
  slice.set_length(slice.length() - length);
  return prefix;
}

std::vector<proto::Slice> split_plan(const proto::ExtentMap& plan) {
  std::vector<proto::Slice> parts;
  for (proto::Slice slice : plan.slices()) {
    while (slice.length() > 0) {
      parts.push_back(
          take_prefix(slice, std::min(slice.length(), kMaxPartLength)));
    }
  }
  return parts;
}

// Pairs the slices of `uploaded` with the start of `sources`, and removes that.
proto::Commit pair_slices(const proto::Commit& uploaded,
                          std::deque<proto::Slice>& sources) {
  proto::Commit commit;
  for (proto::Slice slice : uploaded.slices()) {
    while (slice.length() > 0) {
      const uint64_t length =
          std::min(slice.length(), sources.front().length());
      *commit.add_slices() = take_prefix(slice, length);
      *commit.add_replaced_slices() = take_prefix(sources.front(), length);
      if (sources.front().length() == 0) sources.pop_front();
    }
  }
  return commit;
}

// Whether the commit has written a file of `size` as one extent, or as stripes.
// Such a file has nothing to compact.
bool is_whole_file(const proto::Commit& commit, uint64_t size) {
  uint64_t offset = 0;
  for (const proto::Slice& slice : commit.slices()) {
    if (slice.file_offset() != offset) return false;
    offset += slice.length();
    if (offset < size && slice.length() < kMiB) return false;
  }
  return offset == size;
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
  // The slices whose bytes the log holds, in its order.
  std::deque<proto::Slice> sources;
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

void Compactor::record_mutation(InodeId inode_id,
                                const proto::Mutation& mutation,
                                const proto::MutationResult& result) {
  if (result.has_sparse_range()) {
    record_change(inode_id, result.sparse_range().address(),
                  result.sparse_range().length());
  }
  const proto::Commit& commit = mutation.commit();
  // A rewrite into fragmented free space must not schedule itself again, unless
  // skipped slices have left part of its new extents unused.
  if (!commit.replaced_slices().empty() &&
      result.skipped_slice_indexes().empty()) {
    return;
  }
  if (is_whole_file(commit, result.attributes().size())) return;
  for (const proto::Slice& slice : commit.slices()) {
    if (slice.has_extent()) {
      record_change(inode_id, slice.file_offset(), slice.length());
    }
  }
}

void Compactor::record_change(InodeId inode_id, uint64_t offset,
                              uint64_t length) {
  if (changes_.size() >= kMaxPendingFileCount) return;
  const uint64_t end = offset + length;
  ChangedRange& range =
      changes_.try_emplace(inode_id, ChangedRange{offset, end}).first->second;
  range = {std::min(range.start, offset), std::max(range.end, end)};
  change_recorded_.notify_one();
}

Task<void> Compactor::run() {
  while (true) {
    while (changes_.empty()) co_await change_recorded_.wait();
    co_await runtime_.sleep_for(kExaminationDelay);
    for (due_changes_ = std::exchange(changes_, {}); !due_changes_.empty();
         due_changes_.erase(due_changes_.begin())) {
      const auto& [inode_id, range] = *due_changes_.begin();
      std::ignore = co_await compact_range(inode_id, range);
    }
  }
}

Task<Result<void>> Compactor::compact_range(InodeId inode_id,
                                            ChangedRange range) {
  // The margins include the rest of any run that the change has extended.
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
    Result<void> rewritten = co_await read_plan(operation, plan, *rewrite);
    if (!rewritten.has_error()) {
      rewrite->uploader.request_seal();
      runtime_.spawn(upload(operation, rewrite));
      rewritten = co_await commit_rewrite(operation, inode_id, *rewrite);
      rewrite->uploader.cancel();
    }
    if (rewritten.has_error(ErrorCode::kNoSpace)) co_return rewritten;
    if (rewritten.has_error()) COUNT_EVENT("client.compaction_abandoned");
  }
  co_return {};
}

Task<Result<void>> Compactor::read_plan(Operation operation,
                                        const proto::ExtentMap& plan,
                                        Rewrite& rewrite) {
  const std::vector<proto::Slice> parts = split_plan(plan);
  for (size_t first = 0; first < parts.size(); first += kConcurrentReadCount) {
    const size_t count = std::min(parts.size() - first, kConcurrentReadCount);
    std::vector<Task<Result<BufferList>>> reads;
    reads.reserve(count);
    for (const proto::Slice& part : std::span(parts).subspan(first, count)) {
      reads.push_back(extents_.read(operation, part.extent(),
                                    part.extent_offset(), part.length(),
                                    CachePolicy::kChunks));
    }
    const std::vector<Result<BufferList>> results =
        co_await collect_all(runtime_, std::move(reads));
    for (size_t index = 0; index < count; ++index) {
      const Result<BufferList>& data = results[index];
      if (!data.has_error()) {
        co_await append_slice(parts[first + index], data.get_value(), rewrite);
      } else if (data.has_error(ErrorCode::kChecksumMismatch) ||
                 data.has_error(ErrorCode::kIoError)) {
        // The extent is damaged, or was freed and reused after the query.
        COUNT_EVENT("client.compaction_read_failed");
      } else {
        co_return data.get_error();
      }
    }
  }
  co_return {};
}

Task<void> Compactor::append_slice(const proto::Slice& slice,
                                   const BufferList& data, Rewrite& rewrite) {
  uint64_t file_offset = slice.file_offset();
  for (const Buffer& buffer : data) {
    const BufferList storage = rewrite.log.prepare_append(buffer.size());
    const auto copy_data = [&] { copy_to_buffers(buffer.get_span(), storage); };
    co_await runtime_.run_unlocked(buffer.size(), copy_data);
    rewrite.log.append(file_offset, buffer.size());
    file_offset += buffer.size();
  }
  rewrite.sources.push_back(slice);
}

Task<Result<void>> Compactor::commit_rewrite(Operation operation,
                                             InodeId inode_id,
                                             Rewrite& rewrite) {
  while (!rewrite.log.empty()) {
    if (rewrite.upload_result.has_error()) co_return rewrite.upload_result;
    proto::Commit uploaded;
    const uint64_t end = rewrite.uploader.add_durable_extents(uploaded);
    if (uploaded.slices().empty()) {
      CO_RETURN_IF_ERROR(
          co_await membership_.wait_for_change(*rewrite.changed, operation));
      continue;
    }
    proto::Mutation mutation;
    *mutation.mutable_commit() = pair_slices(uploaded, rewrite.sources);
    mutation.mutable_commit()->set_inode_id(to_integer(inode_id));
    CO_ASSIGN_OR_RETURN(const proto::MutationResult result,
                        co_await metadata_.run_mutation(operation, mutation));
    COUNT_EVENT("client.compaction_committed");
    if (!result.skipped_slice_indexes().empty()) {
      COUNT_EVENT("client.compaction_superseded");
    }
    record_mutation(inode_id, mutation, result);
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
