#include "client/extent_mover.h"

#include <spdlog/spdlog.h>

#include <deque>

#include "client/components.h"
#include "client/write/extent_upload.h"

namespace arenafs {
namespace {

constexpr size_t kConcurrentMoveCount = 16;
constexpr uint64_t kTransferSize = kMiB;
constexpr Duration kWriteTimeout = 30s;
// The network can corrupt a reply too.
constexpr int kMaxReadAttemptCount = 4;
// Each attempt tries another grant.
constexpr int kMaxReservationAttemptCount = 16;

bool is_damage(const Error& error) {
  return error.code == ErrorCode::kChecksumMismatch ||
         error.code == ErrorCode::kIoError;
}

class ExtentMover {
 public:
  ExtentMover(ClientComponents& components, LunId lun_id,
              std::function<Task<void>(uint64_t)> wait_for_turn,
              MoveSummary& summary)
      : components_(components),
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
  // The verified data of an extent, in parts of kTransferSize.
  using Parts = std::vector<BufferList>;

  Operation begin_operation() const {
    Operation operation = components_.membership.begin_background_operation();
    operation.deadline =
        components_.runtime.get_time() + components_.timers.operation_timeout;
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
    Result<Parts> parts = co_await read_extent(source);
    if (parts.has_error() && is_damage(parts.get_error()))
      co_return co_await report_damage(source, parts.get_error());
    if (parts.has_error()) co_return parts.get_error();
    const Operation operation = begin_operation();
    const uint64_t footprint = get_footprint(source.data_length());
    CO_ASSIGN_OR_RETURN(std::optional<Allocator::Reservation> reservation,
                        co_await reserve_range(operation, footprint));
    if (!reservation) {
      ++summary_.unplaced_count;
      co_return {};
    }
    // It keeps the grant open until the move is settled.
    const auto settled = std::make_shared<Condition>(components_.runtime);
    const auto upload = std::make_shared<ExtentUpload>(
        components_.runtime, components_.array, operation,
        std::move(*reservation), WriteAttempt{kWriteTimeout}, settled);
    for (BufferList& part : parts.get_value()) {
      const bool is_last = &part == &parts.get_value().back();
      co_await upload->append(std::move(part), is_last);
    }
    while (!upload->get_outcome()) co_await settled->wait();
    if (upload->get_outcome()->has_error()) co_return *upload->get_outcome();
    CO_RETURN_IF_ERROR(co_await read_extent(upload->get_extent()));

    proto::Mutation mutation;
    *mutation.mutable_move_extent()->mutable_source() = source;
    *mutation.mutable_move_extent()->mutable_target() = upload->get_extent();
    for (bool is_partial = true; is_partial;) {
      CO_ASSIGN_OR_RETURN(const proto::MutationResult result,
                          co_await components_.metadata.run_mutation(
                              begin_operation(), mutation));
      is_partial = result.is_partial();
    }
    summary_.moved_bytes += footprint;
    co_return {};
  }

  Task<Result<Parts>> read_extent(const proto::Extent& extent) {
    Parts parts;
    for (uint64_t offset = 0; offset < extent.data_length();
         offset += kTransferSize) {
      const uint64_t length =
          std::min<uint64_t>(kTransferSize, extent.data_length() - offset);
      for (int attempt_count = 1;; ++attempt_count) {
        Result<BufferList> part = co_await components_.extents.read(
            begin_operation(), extent, offset, length, CachePolicy::kChunks);
        if (!part.has_error()) {
          parts.push_back(std::move(part.get_value()));
          break;
        }
        if (attempt_count == kMaxReadAttemptCount ||
            !is_damage(part.get_error()))
          co_return part.get_error();
      }
    }
    co_return std::move(parts);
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

  Task<Result<void>> report_damage(const proto::Extent& extent, Error error) {
    proto::Mutation mutation;
    proto::ReportDamage& report = *mutation.mutable_report_damage();
    *report.mutable_extent() = extent;
    report.set_length(extent.data_length());
    report.set_is_read_error(error.code == ErrorCode::kIoError);
    CO_RETURN_IF_ERROR(co_await components_.metadata.run_mutation(
        begin_operation(), mutation));
    ++summary_.damaged_count;
    co_return {};
  }

  ClientComponents& components_;
  std::function<Task<void>(uint64_t)> wait_for_turn_;
  MoveSummary& summary_;
  uint64_t next_address_;
  std::deque<proto::Extent> queue_;
};

}  // namespace

Task<Result<void>> move_lun_extents(
    Client& client, LunId lun_id,
    std::function<Task<void>(uint64_t)> wait_for_turn, MoveSummary& summary) {
  ExtentMover mover(client.get_components(), lun_id, std::move(wait_for_turn),
                    summary);
  co_return co_await mover.run();
}

}  // namespace arenafs
