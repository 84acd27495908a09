#include "client/extent_mover.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <iterator>

#include "client/components.h"
#include "client/write/extent_upload.h"

namespace arenafs {
namespace {

constexpr size_t kConcurrentMoveCount = 16;
constexpr uint64_t kTransferSize = kMiB;
// Triples after each timeout, which also excludes its server.
constexpr Duration kInitialWriteTimeout = 3s;
constexpr Duration kMinTimeout = 1s;
// The network can corrupt a reply too.
constexpr int kMaxReadAttemptCount = 4;
// Each attempt tries another grant.
constexpr int kMaxReservationAttemptCount = 16;

bool is_damage(const Error& error) {
  return error.code == ErrorCode::kChecksumMismatch ||
         error.code == ErrorCode::kIoError;
}

// Extends the last of `damages` if the range continues it.
void append_damage(uint64_t offset, uint64_t length, const Error& error,
                   std::vector<proto::Damage>& damages) {
  const proto::DamageKind kind = error.code == ErrorCode::kIoError
                                     ? proto::READ_ERROR
                                     : proto::CHECKSUM_MISMATCH;
  if (damages.empty() || damages.back().kind() != kind ||
      damages.back().extent_offset() + damages.back().length() != offset) {
    damages.emplace_back().set_extent_offset(offset);
    damages.back().set_kind(kind);
  }
  damages.back().set_length(damages.back().length() + length);
}

class ExtentMover {
 public:
  ExtentMover(ClientComponents& components, LunId lun_id, Duration timeout,
              std::function<Task<void>(uint64_t)> wait_for_turn,
              MoveSummary& summary)
      : components_(components),
        timeout_(std::min(std::max(timeout, kMinTimeout),
                          components.timers.operation_timeout)),
        wait_for_turn_(std::move(wait_for_turn)),
        summary_(summary),
        next_address_(make_address(lun_id, 0)) {}

  Task<Result<void>> run() {
    while (true) {
      proto::Query query;
      query.set_list_extents_address(next_address_);
      CO_ASSIGN_OR_RETURN(
          const proto::QueryResult page,
          co_await components_.metadata.run_query(begin_operation(), query));
      if (page.extents().empty()) co_return {};
      queue_.assign(page.extents().begin(), page.extents().end());
      next_address_ = queue_.back().address() + 1;
      std::vector<Task<Result<void>>> workers;
      while (workers.size() < kConcurrentMoveCount)
        workers.push_back(move_queued_extents());
      const std::vector<Result<void>> results =
          co_await collect_all(components_.runtime, std::move(workers));
      for (const Result<void>& result : results) {
        if (result.has_error()) co_return result;
      }
    }
  }

 private:
  struct ExtentData {
    // In parts of kTransferSize. Verified, except for the zeros of `damages`.
    std::vector<BufferList> parts;
    std::vector<proto::Damage> damages;
  };

  Operation begin_operation() const {
    Operation operation = components_.membership.begin_background_operation();
    operation.deadline = components_.runtime.get_time() + timeout_;
    return operation;
  }

  Task<Result<void>> move_queued_extents() {
    while (!queue_.empty()) {
      const proto::Extent source = std::move(queue_.front());
      queue_.pop_front();
      co_await wait_for_turn_(get_footprint(source.data_length()));
      const Result<void> moved = co_await move_extent(source);
      if (!moved.has_error()) continue;
      if (moved.has_error(ErrorCode::kFailedPrecondition) ||
          moved.has_error(ErrorCode::kNoSpace) ||
          moved.has_error(ErrorCode::kTimeout)) {
        queue_.clear();
        co_return moved;
      }
      if (!moved.has_error(ErrorCode::kNotFound)) {
        spdlog::warn("the extent at address={:#x} is moved later: {}",
                     source.address(), moved.get_error().message);
      }
    }
    co_return {};
  }

  Task<Result<void>> move_extent(const proto::Extent& source) {
    CO_ASSIGN_OR_RETURN(ExtentData data, co_await read_extent(source));
    const uint64_t footprint = get_footprint(source.data_length());
    // It keeps the grant open until the move is settled.
    CO_ASSIGN_OR_RETURN(
        const std::shared_ptr<ExtentUpload> upload,
        co_await upload_extent(std::move(data.parts), footprint));
    if (!upload) {
      ++summary_.unplaced_count;
      co_return {};
    }
    CO_ASSIGN_OR_RETURN(const ExtentData copy,
                        co_await read_extent(upload->get_extent()));
    if (!copy.damages.empty()) {
      co_return make_error(ErrorCode::kIoError,
                           "its copy at address={:#x} is unreadable",
                           upload->get_extent().address());
    }

    proto::Mutation mutation;
    *mutation.mutable_move_extent()->mutable_source() = source;
    *mutation.mutable_move_extent()->mutable_target() = upload->get_extent();
    mutation.mutable_move_extent()->mutable_damages()->Add(data.damages.begin(),
                                                           data.damages.end());
    for (bool is_partial = true; is_partial;) {
      const Result<proto::MutationResult> result =
          co_await components_.metadata.run_mutation(begin_operation(),
                                                     mutation);
      if (result.has_error(ErrorCode::kChecksumMismatch))
        co_return co_await report_damages(source, data.damages);
      if (result.has_error()) co_return result.get_error();
      is_partial = result.get_value().is_partial();
    }
    summary_.moved_bytes += footprint;
    co_return {};
  }

  // Returns null if the grants have only shorter ranges.
  Task<Result<std::shared_ptr<ExtentUpload>>> upload_extent(
      std::vector<BufferList> parts, uint64_t footprint) {
    const Operation operation = begin_operation();
    for (WriteAttempt attempt{kInitialWriteTimeout};; ++attempt.failure_count) {
      CO_ASSIGN_OR_RETURN(std::optional<Allocator::Reservation> reservation,
                          co_await reserve_range(operation, footprint));
      if (!reservation) co_return std::shared_ptr<ExtentUpload>();
      const auto settled = std::make_shared<Condition>(components_.runtime);
      const auto upload = std::make_shared<ExtentUpload>(
          components_.runtime, components_.array, operation,
          std::move(*reservation), attempt, settled);
      for (const BufferList& part : parts)
        co_await upload->append(part, /*is_last=*/&part == &parts.back());
      while (!upload->get_outcome()) co_await settled->wait();
      const Result<void>& outcome = *upload->get_outcome();
      if (!outcome.has_error()) co_return upload;
      if (!is_transport_error(outcome.get_error()))
        co_return outcome.get_error();
      if (outcome.has_error(ErrorCode::kTimeout)) attempt.timeout *= 3;
      CO_RETURN_IF_ERROR(
          co_await components_.membership.wait_before_retry(operation));
    }
  }

  // Fails only for an error that is not damage.
  Task<Result<ExtentData>> read_extent(const proto::Extent& extent) {
    ExtentData data;
    for (uint64_t offset = 0; offset < extent.data_length();
         offset += kTransferSize) {
      const uint64_t end =
          std::min<uint64_t>(offset + kTransferSize, extent.data_length());
      Result<BufferList> part =
          co_await read_range(extent, offset, end, /*max_attempt_count=*/1);
      if (part.has_error() && is_damage(part.get_error()))
        part = co_await read_each_block(extent, offset, end, data.damages);
      if (part.has_error()) co_return part.get_error();
      data.parts.push_back(std::move(part.get_value()));
    }
    co_return std::move(data);
  }

  // Returns zeros for each unreadable block, and appends it to `damages`.
  Task<Result<BufferList>> read_each_block(
      const proto::Extent& extent, uint64_t start, uint64_t end,
      std::vector<proto::Damage>& damages) {
    BufferList buffers;
    for (uint64_t offset = start; offset < end; offset += kChecksumBlockSize) {
      const uint64_t length = std::min(kChecksumBlockSize, end - offset);
      const Result<BufferList> block = co_await read_range(
          extent, offset, offset + length, kMaxReadAttemptCount);
      if (!block.has_error()) {
        std::ranges::copy(block.get_value(), std::back_inserter(buffers));
        continue;
      }
      if (!is_damage(block.get_error())) co_return block.get_error();
      buffers.push_back(Buffer::allocate_zeroed(length));
      append_damage(offset, length, block.get_error(), damages);
    }
    co_return std::move(buffers);
  }

  Task<Result<BufferList>> read_range(const proto::Extent& extent,
                                      uint64_t start, uint64_t end,
                                      int max_attempt_count) {
    for (int attempt_count = 1;; ++attempt_count) {
      Result<BufferList> data = co_await components_.extents.read(
          begin_operation(), extent, start, end - start, CachePolicy::kNone);
      if (!data.has_error() || attempt_count == max_attempt_count ||
          !is_damage(data.get_error())) {
        co_return std::move(data);
      }
    }
  }

  // Returns nothing if the grants have only shorter ranges.
  Task<Result<std::optional<Allocator::Reservation>>> reserve_range(
      Operation operation, uint64_t length) {
    for (int count = 0; count < kMaxReservationAttemptCount; ++count) {
      CO_ASSIGN_OR_RETURN(
          Allocator::Reservation reservation,
          co_await components_.allocator.reserve(operation, length));
      if (reservation.get_length() == length)
        co_return std::optional(std::move(reservation));
      reservation.retire_grant();
    }
    co_return std::optional<Allocator::Reservation>();
  }

  Task<Result<void>> report_damages(const proto::Extent& extent,
                                    const std::vector<proto::Damage>& damages) {
    for (const proto::Damage& damage : damages) {
      proto::Mutation mutation;
      proto::ReportDamage& report = *mutation.mutable_report_damage();
      *report.mutable_extent() = extent;
      report.set_extent_offset(damage.extent_offset());
      report.set_length(damage.length());
      report.set_is_read_error(damage.kind() == proto::READ_ERROR);
      CO_RETURN_IF_ERROR(co_await components_.metadata.run_mutation(
          begin_operation(), mutation));
    }
    ++summary_.damaged_count;
    co_return {};
  }

  ClientComponents& components_;
  const Duration timeout_;
  std::function<Task<void>(uint64_t)> wait_for_turn_;
  MoveSummary& summary_;
  uint64_t next_address_;
  std::deque<proto::Extent> queue_;
};

}  // namespace

Task<Result<void>> move_lun_extents(
    Client& client, LunId lun_id, Duration timeout,
    std::function<Task<void>(uint64_t)> wait_for_turn, MoveSummary& summary) {
  ExtentMover mover(client.get_components(), lun_id, timeout,
                    std::move(wait_for_turn), summary);
  co_return co_await mover.run();
}

}  // namespace arenafs
