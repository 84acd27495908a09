#include "lun_fence/nvme_path.h"

#include <linux/nvme_ioctl.h>
#include <scsi/sg_unaligned.h>
#include <sys/ioctl.h>

#include <array>
#include <span>

#include "lun_fence/system_calls.h"

namespace arenafs::fence {
namespace {

// Uses passthrough commands, because IOC_PR_* cannot list the keys.
class NvmePath final : public ReservationPath {
 public:
  using ReservationPath::ReservationPath;

  Result<ReservationState> read_state() override {
    Result<ReservationState> state = read_report(/*is_extended=*/true);
    if (!state.has_error(ErrorCode::kNotSupported)) return state;
    return read_report(/*is_extended=*/false);
  }

  Result<void> register_key(uint64_t key) override {
    constexpr uint32_t kPersistThroughPowerLoss = 3U << 30;
    return explain_missing_persistence(
        register_or_replace(key, kPersistThroughPowerLoss));
  }

  Result<void> reserve_lun(uint64_t key) override {
    return send_keys(kAcquire, kReservationType << 8, key, 0);
  }

  Result<void> preempt_key(uint64_t key, uint64_t target_key) override {
    constexpr uint32_t kPreemptAndAbort = 2;
    return send_keys(kAcquire, (kReservationType << 8) | kPreemptAndAbort, key,
                     target_key);
  }

  // A registration covers every controller of the host.
  Result<void> check_key(uint64_t /*key*/) override { return {}; }

  bool can_abort_all_commands() const override { return false; }

  Result<void> abort_all_commands() override {
    return make_error(ErrorCode::kNotSupported,
                      "the key has already left {}, and NVMe cannot wait for "
                      "its writes: start the old server, or attest that it is "
                      "off",
                      device_path_);
  }

 private:
  struct Command {
    uint8_t opcode;
    const char* name;
  };

  static constexpr Command kRegister{0x0d, "Reservation Register"};
  static constexpr Command kReport{0x0e, "Reservation Report"};
  static constexpr Command kAcquire{0x11, "Reservation Acquire"};
  // Write Exclusive, Registrants Only.
  static constexpr uint32_t kReservationType = 3;

  // A controller with 128-bit host identifiers requires `is_extended`, and any
  // other refuses it.
  Result<ReservationState> read_report(bool is_extended) {
    // The header has the size of an entry.
    const size_t entry_size = is_extended ? 64 : 24;
    const size_t key_offset = is_extended ? 8 : 16;
    std::vector<uint8_t> report(16 * kKiB);
    RETURN_IF_ERROR(run_command(kReport, report.size() / 4 - 1,
                                is_extended ? 1 : 0, report));
    const size_t entry_count = sg_get_unaligned_le16(&report[5]);
    if ((entry_count + 1) * entry_size > report.size()) {
      return make_error(ErrorCode::kIoError,
                        "the {} registrants of {} exceed a report of {} bytes",
                        entry_count, device_path_, report.size());
    }
    ReservationState state;
    if (const uint8_t type = report[4]; type != 0) {
      state.type = type == kReservationType
                       ? ReservationType::kWriteExclusiveRegistrantsOnly
                       : ReservationType::kOther;
    }
    for (size_t index = 1; index <= entry_count; ++index) {
      state.keys.insert(
          sg_get_unaligned_le64(&report[index * entry_size + key_offset]));
    }
    return state;
  }

  Result<void> register_or_replace(uint64_t key, uint32_t flags) {
    constexpr uint32_t kReplace = 2;
    constexpr uint32_t kIgnoreExistingKey = 1U << 3;
    Result<void> result = send_keys(kRegister, flags, 0, key);
    if (!result.has_error(ErrorCode::kFenced)) return result;
    return send_keys(kRegister, flags | kReplace | kIgnoreExistingKey, 0, key);
  }

  Result<void> send_keys(const Command& command, uint32_t dword10, uint64_t key,
                         uint64_t action_key) {
    std::array<uint8_t, 16> keys{};
    sg_put_unaligned_le64(key, keys.data());
    sg_put_unaligned_le64(action_key, &keys[8]);
    return run_command(command, dword10, /*dword11=*/0, keys);
  }

  Result<void> run_command(const Command& command, uint32_t dword10,
                           uint32_t dword11, std::span<uint8_t> data) {
    const int namespace_id = ioctl(descriptor_.get(), NVME_IOCTL_ID);
    if (namespace_id < 0) {
      return make_system_error("get the NVMe namespace of", device_path_);
    }
    nvme_passthru_cmd request{.opcode = command.opcode,
                              .nsid = static_cast<uint32_t>(namespace_id),
                              .addr = reinterpret_cast<uintptr_t>(data.data()),
                              .data_len = static_cast<uint32_t>(data.size()),
                              .cdw10 = dword10,
                              .cdw11 = dword11};
    const int status = ioctl(descriptor_.get(), NVME_IOCTL_IO_CMD, &request);
    if (status == 0) return {};
    const std::string cause = status < 0 ? describe_errno(errno)
                                         : fmt::format("status={:#x}", status);
    return make_error(convert_status(status),
                      "NVMe command {} failed on {}: {}", command.name,
                      device_path_, cause);
  }

  static ErrorCode convert_status(int status) {
    constexpr int kTypeAndCodeMask = 0x7ff;
    switch (status & kTypeAndCodeMask) {
      case 0x01:  // Invalid Command Opcode.
      case 0x02:  // Invalid Field in Command.
      case 0x18:  // Host Identifier Inconsistent Format.
        return ErrorCode::kNotSupported;
      case 0x83:  // Reservation Conflict.
        return ErrorCode::kFenced;
      default:
        return ErrorCode::kIoError;
    }
  }
};

}  // namespace

Result<ReservationPaths> open_nvme_paths(const std::string& device_path) {
  return open_reservation_paths(device_path, [](std::string path,
                                                Descriptor descriptor) {
    return std::make_unique<NvmePath>(std::move(path), std::move(descriptor));
  });
}

}  // namespace arenafs::fence
