#include "block_server/data/lun.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/counter.h"
#include "net/rpc.h"
#include "protocol/extent_format.h"

namespace arenafs::block {
namespace {

TrafficClass classify_read(const proto::ReadBlocks& request,
                           uint64_t total_length) {
  // An unaligned read of 64 KiB, with the checksum table.
  constexpr uint64_t kMaxShortReadSize = 144 * kKiB;
  if (request.has_priority()) return TrafficClass::kPriorityRead;
  return total_length <= kMaxShortReadSize ? TrafficClass::kShortRead
                                           : TrafficClass::kRead;
}

// Waits for the queue of the device once, not once per range.
Task<Result<Reply<proto::BlockResponse>>> read_concurrently(
    Scheduler& scheduler, Disk& disk, const proto::ReadBlocks& request,
    uint64_t total_length) {
  Reply<proto::BlockResponse> reply;
  reply.payload = Buffer::allocate(total_length);
  MutableByteSpan remainder = reply.payload.get_span();
  std::vector<Task<Result<void>>> reads;
  for (const proto::Range& range : request.ranges()) {
    reads.push_back(disk.read(get_lun_offset(range.address()),
                              remainder.first(range.length())));
    remainder = remainder.subspan(range.length());
  }
  const std::vector<Result<void>> results =
      co_await collect_all(scheduler, std::move(reads));
  for (const Result<void>& result : results) {
    if (result.has_error()) co_return result.get_error();
  }
  co_return std::move(reply);
}

Task<Result<Reply<proto::BlockResponse>>> read_medium(
    Disk& disk, const proto::ReadBlocks& request, uint64_t total_length) {
  Reply<proto::BlockResponse> reply;
  reply.payload = Buffer::allocate(total_length);
  MutableByteSpan remainder = reply.payload.get_span();
  for (const proto::Range& range : request.ranges()) {
    CO_RETURN_IF_ERROR(co_await disk.read_uncached(
        get_lun_offset(range.address()), remainder.first(range.length())));
    remainder = remainder.subspan(range.length());
  }
  co_return std::move(reply);
}

}  // namespace

Lun::Lun(const Context& context, const LunConfig& config,
         uint64_t max_call_count)
    : context_(context),
      config_(config),
      disk_(context.runtime, context.disk_calls, config, max_call_count),
      reserved_area_(context.runtime, context.server, config,
                     context.watermark_written, context.served_uuids),
      follower_(context.runtime, context.leader, context.server, reserved_area_,
                disk_) {}

Task<Result<void>> Lun::open_storage() {
  CO_RETURN_IF_ERROR(co_await disk_.open());
  CO_RETURN_IF_ERROR(co_await reserved_area_.open(context_.config.volume_id));
  const uint64_t expected_size = reserved_area_.get_label().size();
  if (disk_.get_size() < expected_size) {
    COUNT_EVENT("block.truncated_lun_opened");
    spdlog::error(
        "LUN {} ({}) is truncated, and I/O beyond its end fails: "
        "expected_size={} actual_size={}",
        config_.id, config_.path, expected_size, disk_.get_size());
  }
  co_return {};
}

void Lun::spawn_tasks() {
  context_.runtime.spawn(reserved_area_.run_writer());
  context_.runtime.spawn(reserved_area_.run_verifier());
  context_.runtime.spawn(reserved_area_.run_foreign_reader());
  context_.runtime.spawn(reserved_area_.get_ownership().run_monitor());
  context_.runtime.spawn(disk_.run_probes());
  context_.runtime.spawn(run_saturation_meter());
  follower_.spawn_tasks();
}

std::string Lun::get_health_error() const {
  if (!is_open()) return follower_.describe_closure();
  std::string problem = disk_.get_health_error();
  if (problem.empty()) problem = reserved_area_.get_health_error();
  return problem.empty() ? follower_.get_health_error() : problem;
}

proto::BlockServerStatus::LunHealth Lun::describe_health() const {
  proto::BlockServerStatus::LunHealth health;
  health.set_lun_id(to_integer(config_.id));
  health.set_problem(get_health_error());
  health.set_is_saturated(saturation_.is_saturated());
  health.set_has_slow_storage(follower_.has_slow_storage());
  health.set_avoiding_mount_count(
      std::max(saturation_.count_avoiding_mounts(),
               context_.link.count_avoiding_mounts()));
  return health;
}

Task<void> Lun::run_saturation_meter() {
  while (true) {
    co_await context_.runtime.sleep_for(SaturationMeter::kSampleInterval);
    saturation_.record_sample(disk_.has_backlog());
  }
}

proto::BlockResponse Lun::serve_probe(std::string_view member_name,
                                      const proto::BlockRequest& request) {
  if (request.avoidance_period_ms() > 0) {
    saturation_.record_avoidance(member_name,
                                 1ms * request.avoidance_period_ms());
  }
  disk_.watch_running_sync();
  proto::BlockResponse response;
  // To a writer, a LUN that learns no new grant is as stalled as its disk.
  const Duration lag = follower_.get_lag();
  if (disk_.has_backlog() || lag > Duration()) {
    const Duration idle_duration =
        disk_.has_backlog() ? disk_.get_idle_duration() : lag;
    response.set_backlog_idle_ms(static_cast<uint32_t>(
        std::min<int64_t>(idle_duration / 1ms, UINT32_MAX)));
  } else if (request.has_overdue_request() && is_open() &&
             !disk_.is_device_backlogged()) {
    context_.link.record_delay(member_name);
  }
  response.set_is_standby(!is_open());
  return response;
}

Result<void> Lun::check_range(uint64_t address, uint64_t length) const {
  const proto::LunLabel& label = reserved_area_.get_label();
  const uint64_t start = label.first_arena_offset();
  const uint64_t end = start + label.arena_count() * label.arena_size();
  const uint64_t offset = get_lun_offset(address);
  if (get_lun_id(address) == config_.id && offset >= start && offset < end &&
      length > 0 && length <= end - offset && offset % kBlockSize == 0 &&
      length % kBlockSize == 0) {
    return {};
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "address={:#x} length={} is not an aligned range in the arenas of LUN {}",
      address, length, config_.id);
}

Task<Result<void>> Lun::verify_checksums(const proto::WriteBlocks& request,
                                         ByteSpan data) {
  ChecksumTable checksums;
  const auto compute = [&] { checksums = compute_block_checksums(data); };
  co_await context_.runtime.run_unlocked(data.size(), compute);
  if (std::ranges::equal(checksums, request.checksums())) co_return {};
  COUNT_EVENT("block.write_checksum_mismatch");
  co_return make_error(
      ErrorCode::kChecksumMismatch,
      "checksum mismatch in a write to address={:#x} length={}",
      request.address(), data.size());
}

Task<Result<proto::BlockResponse>> Lun::write_blocks(
    std::string_view member_name, const proto::WriteBlocks& request,
    Buffer data) {
  const Claim claim{member_name, Generation{request.generation()},
                    WriteTarget{GrantEpoch{request.grant_epoch()},
                                request.address(), data.size()}};
  context_.link.record_received_bytes(data.size());
  CO_RETURN_IF_ERROR(check_range(request.address(), data.size()));
  CO_RETURN_IF_ERROR(co_await follower_.check_claim(claim));
  CO_RETURN_IF_ERROR(co_await verify_checksums(request, data.get_span()));
  CO_ASSIGN_OR_RETURN(const uint64_t incarnation,
                      co_await admit_and_write(claim, std::move(data)));
  proto::BlockResponse response;
  response.set_incarnation(incarnation);
  response.set_write_index(disk_.get_completed_write_count());
  if (request.should_flush()) {
    CO_RETURN_IF_ERROR(co_await flush_disk());
    response.set_durable_write_index(response.write_index());
  }
  co_return std::move(response);
}

Task<Result<uint64_t>> Lun::admit_and_write(const Claim& claim, Buffer data) {
  // Admission follows the queue, so a fence rejects the queued writes and waits
  // only for those that are on the disk.
  CO_ASSIGN_OR_RETURN(const auto permit, co_await disk_.acquire_permit(
                                             TrafficClass::kWrite, data.size(),
                                             claim.member_name));
  CO_ASSIGN_OR_RETURN(const auto admission, follower_.admit_request(claim));
  const auto load = load_meter_.track_request();
  const uint64_t incarnation = follower_.get_incarnation();
  CO_RETURN_IF_ERROR(co_await disk_.write(get_lun_offset(claim.write->address),
                                          data.get_span()));
  co_return incarnation;
}

Task<Result<Reply<proto::BlockResponse>>> Lun::read_blocks(
    std::string_view member_name, const proto::ReadBlocks& request) {
  uint64_t total_length = 0;
  for (const proto::Range& range : request.ranges()) {
    CO_RETURN_IF_ERROR(check_range(range.address(), range.length()));
    total_length += range.length();
    if (total_length > kMaxPayloadSize) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "a read exceeds the limit of {} bytes",
                           kMaxPayloadSize);
    }
  }
  // While its link is idle, it would win races and attract the reads again.
  if (!is_open() && context_.link.is_slow() && !request.is_repetition()) {
    co_return make_error(ErrorCode::kUnavailable,
                         "LUN {} has moved, because the link of {} is slow",
                         config_.id, context_.server.name);
  }
  const Claim claim{member_name, Generation{request.generation()}};
  CO_RETURN_IF_ERROR(co_await follower_.check_claim(claim));
  if (request.bypasses_cache()) {
    co_return co_await read_medium(disk_, request, total_length);
  }
  CO_ASSIGN_OR_RETURN(
      const auto permit,
      co_await disk_.acquire_permit(classify_read(request, total_length),
                                    total_length, member_name));
  CO_ASSIGN_OR_RETURN(const auto admission, follower_.admit_request(claim));
  const auto load = load_meter_.track_request();
  // A mount reads data and its checksum table.
  if (request.ranges_size() == 2 && disk_.is_device_backlogged()) {
    co_return co_await read_concurrently(context_.runtime, disk_, request,
                                         total_length);
  }
  Reply<proto::BlockResponse> reply;
  reply.pinned_payload = co_await disk_.pin(
      get_lun_offset(request.ranges(0).address()), request.ranges(0).length());
  uint64_t skipped_length =
      reply.pinned_payload ? reply.pinned_payload->get_size() : 0;
  reply.payload = Buffer::allocate(total_length - skipped_length);
  MutableByteSpan remainder = reply.payload.get_span();
  for (const proto::Range& range : request.ranges()) {
    const uint64_t length = range.length() - skipped_length;
    const uint64_t offset =
        get_lun_offset(range.address()) + std::exchange(skipped_length, 0);
    CO_RETURN_IF_ERROR(co_await disk_.read(offset, remainder.first(length)));
    remainder = remainder.subspan(length);
  }
  co_return std::move(reply);
}

Task<Result<void>> Lun::flush_writes(std::string_view member_name,
                                     const proto::FlushLun& request) {
  const Claim claim{member_name, Generation{request.generation()}};
  CO_RETURN_IF_ERROR(co_await follower_.check_claim(claim));
  if (request.incarnation() != follower_.get_incarnation()) {
    COUNT_EVENT("block.flush_after_restart");
    co_return make_error(
        ErrorCode::kRestarted,
        "LUN {} restarted after the writes: incarnation={} current={}",
        config_.id, request.incarnation(), follower_.get_incarnation());
  }
  co_return co_await flush_disk();
}

Task<Result<void>> Lun::flush_disk() {
  const auto load = load_meter_.track_request();
  co_return co_await disk_.flush(context_.runtime.get_time() +
                                 context_.config.timers.operation_timeout);
}

}  // namespace arenafs::block
