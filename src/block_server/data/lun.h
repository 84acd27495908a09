#pragma once

#include "block_server/data/disk.h"
#include "block_server/data/link_meter.h"
#include "block_server/data/load_meter.h"
#include "block_server/data/saturation_meter.h"
#include "block_server/ownership/store_follower.h"
#include "block_server/records/reserved_area.h"
#include "net/rpc.h"
#include "protocol/block.pb.h"

namespace arenafs::block {

// Executes the requests of members on one LUN, as protocol/block.proto
// describes. Every reference must outlive the object or task that receives it.
class Lun {
 public:
  // The parts of a block server that its LUNs share.
  struct Context {
    Runtime& runtime;
    const Config& config;
    const BlockServerConfig& server;
    LeaderChannel& leader;
    Condition& watermark_written;
    CallTracker& disk_calls;
    LinkMeter& link;
    std::set<uint64_t>& served_uuids;
  };

  Lun(const Context& context, const LunConfig& config, uint64_t max_call_count);

  // Locks the LUN and checks its records.
  Task<Result<void>> open_storage();
  // Requires a successful open_storage().
  void spawn_tasks();

  bool is_open() const { return follower_.is_open(); }
  // Returns why the LUN is closed or takes no writes, or an empty string.
  std::string get_health_error() const;
  proto::BlockServerStatus::LunHealth describe_health() const;
  // Serves a request with `probe_lun_id`.
  proto::BlockResponse serve_probe(std::string_view member_name,
                                   const proto::BlockRequest& request);
  ReservedArea& get_reserved_area() { return reserved_area_; }
  const ReservedArea& get_reserved_area() const { return reserved_area_; }
  StoreFollower& get_follower() { return follower_; }
  const StoreFollower& get_follower() const { return follower_; }

  Task<Result<proto::BlockResponse>> write_blocks(
      std::string_view member_name, const proto::WriteBlocks& request,
      Buffer data);
  Task<Result<Reply<proto::BlockResponse>>> read_blocks(
      std::string_view member_name, const proto::ReadBlocks& request);
  Task<Result<void>> flush_writes(std::string_view member_name,
                                  const proto::FlushLun& request);
  // Defined in lun_scrub.cc, with the three methods that it calls.
  Task<Result<proto::LunScrubResponse>> serve_scrub_request(
      const Principal& principal, const proto::LunScrubRequest& request);

 private:
  Task<void> run_saturation_meter();
  Task<Result<proto::LunScrubResponse>> checksum_extent(
      const proto::Extent& extent, bool stops_at_slow_error);
  Task<Result<proto::LunScrubResponse>> list_written_ranges(uint64_t address);
  Task<Result<proto::LunScrubResponse>> discard_blocks(
      Claim claim, const proto::LunScrubRequest::DiscardBlocks& request);
  // Returns kInvalidArgument unless the range is aligned and within the arenas.
  Result<void> check_range(uint64_t address, uint64_t length) const;
  // Returns the incarnation under which the write was admitted.
  Task<Result<uint64_t>> admit_and_write(const Claim& claim, Buffer data);
  Task<Result<void>> flush_disk();
  Task<Result<void>> verify_checksums(const proto::WriteBlocks& request,
                                      ByteSpan data);

  const Context context_;
  const LunConfig config_;
  Disk disk_;
  LoadMeter load_meter_{context_.runtime};
  SaturationMeter saturation_{context_.runtime};
  ReservedArea reserved_area_;
  StoreFollower follower_;
};

}  // namespace arenafs::block
