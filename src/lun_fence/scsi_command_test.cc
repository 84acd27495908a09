#include "lun_fence/scsi_command.h"

#include <gtest/gtest.h>

#include <array>

namespace arenafs::fence {
namespace {

Result<size_t> decode_sense(uint8_t sense_key, uint8_t additional_code) {
  std::array<uint8_t, 18> sense{0x70, 0, sense_key, 0, 0, 0, 0, 10};
  sense[12] = additional_code;
  return decode_scsi_status({.sbp = sense.data(),
                             .status = 2,
                             .sb_len_wr = sense.size(),
                             .driver_status = 8});
}

TEST(ScsiCommandTest, OnlyAnExecutedCommandSucceeds) {
  EXPECT_EQ(decode_scsi_status({.dxfer_len = 24, .resid = 8}).get_value(), 16U);
  EXPECT_FALSE(decode_sense(1, 0).has_error());
  // A disrupted transport, a driver's timeout, BUSY, TASK ABORTED, and CHECK
  // CONDITION without sense data.
  for (const sg_io_hdr_t& header :
       {sg_io_hdr_t{.host_status = 0x0e}, sg_io_hdr_t{.driver_status = 6},
        sg_io_hdr_t{.status = 0x08}, sg_io_hdr_t{.status = 0x40},
        sg_io_hdr_t{.status = 2}}) {
    EXPECT_TRUE(decode_scsi_status(header).has_error(ErrorCode::kIoError));
  }
}

TEST(ScsiCommandTest, RefusalsAreClassified) {
  EXPECT_TRUE(decode_scsi_status({.status = 0x18, .host_status = 0x11})
                  .has_error(ErrorCode::kFenced));
  EXPECT_TRUE(decode_sense(6, 0x29).has_error(ErrorCode::kUnavailable));
  // An array without APTPL answers with either invalid field.
  EXPECT_TRUE(decode_sense(5, 0x24).has_error(ErrorCode::kNotSupported));
  EXPECT_TRUE(decode_sense(5, 0x26).has_error(ErrorCode::kNotSupported));
}

}  // namespace
}  // namespace arenafs::fence
