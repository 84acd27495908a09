// Records completed requests in process_metrics.
#pragma once

#include "base/metrics.h"
#include "protocol/block.pb.h"

namespace arenafs {

// `write_size` is the size of the request's payload.
inline void record_request(const proto::BlockRequest& request,
                           uint64_t write_size, Duration duration) {
  if (request.has_write()) {
    process_metrics.block_writes.record_duration(duration);
    process_metrics.block_written_bytes.add_amount(write_size);
  } else if (request.has_read()) {
    process_metrics.block_reads.record_duration(duration);
    for (const proto::Range& range : request.read().ranges()) {
      process_metrics.block_read_bytes.add_amount(range.length());
    }
  } else if (request.has_flush()) {
    process_metrics.block_flushes.record_duration(duration);
  } else if (request.scrub().has_checksum_extent()) {
    process_metrics.block_scrubs.record_duration(duration);
    process_metrics.block_scrubbed_bytes.add_amount(
        request.scrub().checksum_extent().data_length());
  }
}

}  // namespace arenafs
