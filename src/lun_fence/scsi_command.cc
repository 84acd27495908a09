#include "lun_fence/scsi_command.h"

#include <scsi/sg_lib.h>
#include <scsi/sg_unaligned.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>

#include "lun_fence/system_calls.h"

namespace arenafs::fence {

// The command functions of libsgutils 1.46 report a transport error as success,
// and later versions classify sense data differently.
Result<size_t> decode_scsi_status(const sg_io_hdr_t& header) {
  constexpr int kDriverStatusMask = 0x0f;
  constexpr int kDriverSense = 0x08;
  sg_scsi_sense_hdr sense{};
  if (header.status == SAM_STAT_CHECK_CONDITION) {
    sg_scsi_normalize_sense(header.sbp, header.sb_len_wr, &sense);
  }
  const int driver_status = header.driver_status & kDriverStatusMask;
  if (header.host_status == 0 &&
      (driver_status == 0 || driver_status == kDriverSense) &&
      (header.status == SAM_STAT_GOOD ||
       sense.sense_key == SPC_SK_RECOVERED_ERROR)) {
    return header.dxfer_len -
           std::min<size_t>(std::max(header.resid, 0), header.dxfer_len);
  }
  ErrorCode code = ErrorCode::kIoError;
  if (header.status == SAM_STAT_RESERVATION_CONFLICT) code = ErrorCode::kFenced;
  if (sense.sense_key == SPC_SK_ILLEGAL_REQUEST)
    code = ErrorCode::kNotSupported;
  if (sense.sense_key == SPC_SK_UNIT_ATTENTION) code = ErrorCode::kUnavailable;
  return make_error(code,
                    "status={:#x} host_status={:#x} driver_status={:#x} "
                    "sense={:x}/{:02x}/{:02x}",
                    header.status, header.host_status, header.driver_status,
                    sense.sense_key, sense.asc, sense.ascq);
}

Result<size_t> run_scsi_command(const Descriptor& device,
                                const std::string& device_path,
                                const ReservationCommand& command) {
  constexpr int kMaxAttemptCount = 8;
  constexpr unsigned kTimeoutMs = 60'000;
  std::array<uint8_t, 10> block{command.opcode, command.action, command.type};
  sg_put_unaligned_be16(static_cast<uint16_t>(command.data.size()), &block[7]);
  std::array<uint8_t, 64> sense_data{};
  for (int attempt = 1;; ++attempt) {
    sg_io_hdr_t header{.interface_id = 'S',
                       .dxfer_direction = command.opcode == kReserveIn
                                              ? SG_DXFER_FROM_DEV
                                              : SG_DXFER_TO_DEV,
                       .cmd_len = block.size(),
                       .mx_sb_len = sense_data.size(),
                       .dxfer_len = static_cast<unsigned>(command.data.size()),
                       .dxferp = command.data.data(),
                       .cmdp = block.data(),
                       .sbp = sense_data.data(),
                       .timeout = kTimeoutMs};
    if (ioctl(device.get(), SG_IO, &header) != 0) {
      return make_system_error(fmt::format("send {} to", command.name),
                               device_path);
    }
    Result<size_t> size = decode_scsi_status(header);
    if (!size.has_error()) return size;
    if (size.has_error(ErrorCode::kUnavailable) && attempt < kMaxAttemptCount)
      continue;
    return make_error(size.get_error().code, "SCSI command {} failed on {}: {}",
                      command.name, device_path, size.get_error().message);
  }
}

}  // namespace arenafs::fence
