#include "lun_fence/scsi_path.h"

#include <scsi/sg.h>
#include <scsi/sg_cmds_basic.h>
#include <scsi/sg_cmds_extra.h>
#include <scsi/sg_lib.h>
#include <scsi/sg_pt.h>
#include <scsi/sg_unaligned.h>
#include <sys/ioctl.h>

#include <array>

#include "lun_fence/system_calls.h"

namespace arenafs::fence {
namespace {

// Uses SG_IO, because dm-multipath drops the abort of IOC_PR_PREEMPT_ABORT.
class ScsiPath final : public ReservationPath {
 public:
  ScsiPath(std::string device_path, Descriptor descriptor)
      : device_path_(std::move(device_path)),
        descriptor_(std::move(descriptor)) {}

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
    constexpr const char* kName = "REGISTER AND IGNORE EXISTING KEY";
    constexpr uint8_t kPersistThroughPowerLoss = 1;
    Result<void> result = send_action(kName, kRegisterAndIgnore, 0, key,
                                      kPersistThroughPowerLoss);
    if (!result.has_error(ErrorCode::kNotSupported)) return result;
    return send_action(kName, kRegisterAndIgnore, 0, key);
  }

  Result<void> reserve_lun(uint64_t key) override {
    return send_action("RESERVE", kReserve, key, 0);
  }

  Result<void> preempt_key(uint64_t key, uint64_t target_key,
                           bool should_abort) override {
    return should_abort ? send_action("PREEMPT AND ABORT", kPreemptAndAbort,
                                      key, target_key)
                        : send_action("PREEMPT", kPreempt, key, target_key);
  }

  // Writes zero blocks.
  Result<void> check_write_access() override {
    return run_command("WRITE(10)", [&] {
      constexpr int kTimeoutSeconds = 30;
      constexpr std::array<uint8_t, 10> kCommand{0x2a};
      std::array<uint8_t, 64> sense{};
      const std::unique_ptr<sg_pt_base, void (*)(sg_pt_base*)> request(
          construct_scsi_pt_obj(), destruct_scsi_pt_obj);
      if (!request) return sg_convert_errno(ENOMEM);
      set_scsi_pt_cdb(request.get(), kCommand.data(), kCommand.size());
      set_scsi_pt_sense(request.get(), sense.data(), sense.size());
      const int result = do_scsi_pt(request.get(), descriptor_.get(),
                                    kTimeoutSeconds, /*verbose=*/0);
      int category = SG_LIB_CAT_OTHER;
      const int size = sg_cmds_process_resp(request.get(), "WRITE(10)", result,
                                            /*noisy=*/false, 0, &category);
      return size >= 0 ? 0 : category;
    });
  }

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
  enum InAction { kReadKeys = 0, kReadReservation = 1 };
  enum OutAction {
    kReserve = 1,
    kPreempt = 4,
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
    RETURN_IF_ERROR(run_command(name, [&] {
      return sg_ll_persistent_reserve_in(descriptor_.get(), action,
                                         reply.data(), reply.size(),
                                         /*noisy=*/false, /*verbose=*/0);
    }));
    const size_t size = kHeaderSize + sg_get_unaligned_be32(&reply[4]);
    if (size > reply.size()) {
      return make_error(ErrorCode::kIoError,
                        "the reply of {} to {} has {} bytes, above {}",
                        device_path_, name, size, reply.size());
    }
    return std::vector(reply.begin() + kHeaderSize, reply.begin() + size);
  }

  Result<void> send_action(const char* name, OutAction action, uint64_t key,
                           uint64_t action_key, uint8_t flags = 0) {
    std::array<uint8_t, 24> parameters{};
    sg_put_unaligned_be64(key, parameters.data());
    sg_put_unaligned_be64(action_key, &parameters[8]);
    parameters[20] = flags;
    return run_command(name, [&] {
      return sg_ll_persistent_reserve_out(
          descriptor_.get(), action, /*rq_scope=*/0, kReservationType,
          parameters.data(), parameters.size(), /*noisy=*/false, /*verbose=*/0);
    });
  }

  // `send_command` returns a category of libsgutils. A command that reports a
  // unit attention was not executed, so it is repeated.
  Result<void> run_command(const char* name,
                           const std::function<int()>& send_command) {
    constexpr int kMaxAttemptCount = 8;
    int category = SG_LIB_CAT_UNIT_ATTENTION;
    for (int attempt = 0;
         attempt < kMaxAttemptCount && category == SG_LIB_CAT_UNIT_ATTENTION;
         ++attempt) {
      category = send_command();
    }
    if (category == 0) return {};
    ErrorCode code = ErrorCode::kIoError;
    if (category == SG_LIB_CAT_RES_CONFLICT) code = ErrorCode::kFenced;
    if (category == SG_LIB_CAT_ILLEGAL_REQ ||
        category == SG_LIB_CAT_INVALID_OP) {
      code = ErrorCode::kNotSupported;
    }
    std::array<char, 128> text{};
    return make_error(code, "SCSI command {} failed on {}: {}", name,
                      device_path_,
                      sg_get_category_sense_str(category, text.size(),
                                                text.data(), /*verbose=*/0));
  }

  const std::string device_path_;
  const Descriptor descriptor_;
};

}  // namespace

Result<ReservationPaths> open_scsi_paths(const std::string& device_path) {
  return open_reservation_paths(device_path, [](std::string path,
                                                Descriptor descriptor) {
    return std::make_unique<ScsiPath>(std::move(path), std::move(descriptor));
  });
}

}  // namespace arenafs::fence
