#pragma once

#include <scsi/sg.h>

#include <span>
#include <string>

#include "base/result.h"
#include "system/descriptor.h"

namespace arenafs::fence {

// PERSISTENT RESERVE IN and PERSISTENT RESERVE OUT.
enum ReservationOpcode : uint8_t { kReserveIn = 0x5e, kReserveOut = 0x5f };

struct ReservationCommand {
  const char* name;
  ReservationOpcode opcode;
  uint8_t action;
  uint8_t type = 0;
  // The reply of kReserveIn, or the parameter list of kReserveOut.
  std::span<uint8_t> data;
};

// Returns the number of transferred bytes. Succeeds only if the transport has
// delivered the command and the device has executed it. A reservation conflict
// is kFenced, an illegal request kNotSupported, and a unit attention
// kUnavailable.
Result<size_t> decode_scsi_status(const sg_io_hdr_t& header);

// Returns decode_scsi_status(). Repeats a command that reports a unit
// attention, which the device has not executed.
Result<size_t> run_scsi_command(const Descriptor& device,
                                const std::string& device_path,
                                const ReservationCommand& command);

}  // namespace arenafs::fence
