#include "lun_fence/scsi_path.h"

#include <scsi/sg.h>
#include <scsi/sg_unaligned.h>
#include <sys/ioctl.h>

#include <array>

#include "lun_fence/scsi_command.h"
#include "lun_fence/system_calls.h"

namespace arenafs::fence {
namespace {

// Uses SG_IO, because dm-multipath drops the abort of IOC_PR_PREEMPT_ABORT.
class ScsiPath final : public ReservationPath {
 public:
  using ReservationPath::ReservationPath;

  Result<ReservationState> read_state() override {
    constexpr size_t kTypeOffset = 13;
    ReservationState state;
    ASSIGN_OR_RETURN(const auto keys, read_parameters("READ KEYS", kReadKeys));
    for (size_t offset = 0; offset + 8 <= keys.size(); offset += 8) {
      state.keys.insert(sg_get_unaligned_be64(&keys[offset]));
    }
    ASSIGN_OR_RETURN(const auto reservation,
                     read_parameters("READ RESERVATION", kReadReservation));
    if (reservation.size() > kTypeOffset) {
      state.type = reservation[kTypeOffset] == kReservationType
                       ? ReservationType::kWriteExclusiveRegistrantsOnly
                       : ReservationType::kOther;
    }
    return state;
  }

  Result<void> register_key(uint64_t key) override {
    // A missing capability must not stay unnoticed until the first fence.
    int scope = SG_SCSI_RESET_NOTHING;
    if (ioctl(descriptor_.get(), SG_SCSI_RESET, &scope) != 0 &&
        errno == EACCES) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "a fence on {} requires CAP_SYS_ADMIN and CAP_SYS_RAWIO",
          device_path_);
    }
    return send_registration("REGISTER AND IGNORE EXISTING KEY",
                             kRegisterAndIgnore, 0, key);
  }

  Result<void> reserve_lun(uint64_t key) override {
    return send_action("RESERVE", kReserve, key, 0);
  }

  // Linux's target aborts nothing unless `target_key` holds the reservation,
  // and cannot be recognized reliably. A reset waits on every target.
  Result<void> preempt_key(uint64_t key, uint64_t target_key) override {
    RETURN_IF_ERROR(
        send_action("PREEMPT AND ABORT", kPreemptAndAbort, key, target_key));
    return abort_all_commands();
  }

  // Replaces `key` with itself. Linux's target accepts a write of zero blocks
  // from any path.
  Result<void> check_key(uint64_t key) override {
    return send_registration("REGISTER", kRegister, key, key);
  }

  bool can_abort_all_commands() const override { return true; }

  Result<void> abort_all_commands() override {
    // SG_SCSI_RESET_NO_ESCALATE, which glibc does not define. Without it, a
    // failure resets the target and then the adapter.
    constexpr int kNoEscalation = 0x100;
    int scope = SG_SCSI_RESET_DEVICE | kNoEscalation;
    if (ioctl(descriptor_.get(), SG_SCSI_RESET, &scope) == 0) return {};
    return make_system_error("send LOGICAL UNIT RESET to", device_path_);
  }

 private:
  // Service actions of PERSISTENT RESERVE IN and PERSISTENT RESERVE OUT.
  enum InAction : uint8_t { kReadKeys = 0, kReadReservation = 1 };
  enum OutAction : uint8_t {
    kRegister = 0,
    kReserve = 1,
    kPreemptAndAbort = 5,
    kRegisterAndIgnore = 6
  };
  // Write Exclusive, Registrants Only.
  static constexpr uint8_t kReservationType = 5;

  // Returns the reply without its header.
  Result<std::vector<uint8_t>> read_parameters(const char* name,
                                               InAction action) {
    constexpr size_t kHeaderSize = 8;
    std::array<uint8_t, 8192> reply{};
    ASSIGN_OR_RETURN(const size_t received_size,
                     run_command({.name = name,
                                  .opcode = kReserveIn,
                                  .action = action,
                                  .data = reply}));
    const size_t size = kHeaderSize + sg_get_unaligned_be32(&reply[4]);
    if (size > received_size) {
      return make_error(ErrorCode::kIoError,
                        "the reply of {} to {} has {} of {} bytes",
                        device_path_, name, received_size, size);
    }
    return std::vector(reply.begin() + kHeaderSize, reply.begin() + size);
  }

  Result<void> send_registration(const char* name, OutAction action,
                                 uint64_t key, uint64_t new_key) {
    constexpr uint8_t kPersistThroughPowerLoss = 1;
    return explain_missing_persistence(
        send_action(name, action, key, new_key, kPersistThroughPowerLoss));
  }

  Result<void> send_action(const char* name, OutAction action, uint64_t key,
                           uint64_t action_key, uint8_t flags = 0) {
    std::array<uint8_t, 24> parameters{};
    sg_put_unaligned_be64(key, parameters.data());
    sg_put_unaligned_be64(action_key, &parameters[8]);
    parameters[20] = flags;
    RETURN_IF_ERROR(run_command({.name = name,
                                 .opcode = kReserveOut,
                                 .action = action,
                                 .type = kReservationType,
                                 .data = parameters}));
    return {};
  }

  Result<size_t> run_command(const ReservationCommand& command) {
    return run_scsi_command(descriptor_, device_path_, command);
  }
};

}  // namespace

Result<ReservationPaths> open_scsi_paths(const std::string& device_path) {
  return open_reservation_paths(device_path, [](std::string path,
                                                Descriptor descriptor) {
    return std::make_unique<ScsiPath>(std::move(path), std::move(descriptor));
  });
}

}  // namespace arenafs::fence
