#pragma once

#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "base/result.h"
#include "system/descriptor.h"

namespace arenafs::fence {

enum class ReservationType { kNone, kWriteExclusiveRegistrantsOnly, kOther };

struct ReservationState {
  ReservationType type = ReservationType::kNone;
  // SCSI lists a key once per registered path.
  std::multiset<uint64_t> keys;
};

// Sends reservation commands through one path from this host to a LUN. The
// calls block. A reservation conflict is kFenced.
class ReservationPath {
 public:
  ReservationPath(std::string device_path, Descriptor descriptor)
      : device_path_(std::move(device_path)),
        descriptor_(std::move(descriptor)) {}
  virtual ~ReservationPath() = default;

  const std::string& get_device_path() const { return device_path_; }

  virtual Result<ReservationState> read_state() = 0;
  // Replaces any key that this path has.
  virtual Result<void> register_key(uint64_t key) = 0;
  // Takes a reservation of type Write Exclusive, Registrants Only.
  virtual Result<void> reserve_lun(uint64_t key) = 0;
  // Removes `target_key`, and returns after its commands have ended.
  virtual Result<void> preempt_key(uint64_t key, uint64_t target_key) = 0;
  // kFenced if this path lacks `key`, which another one of the host has. The
  // array may have to store the registrations again.
  virtual Result<void> check_key(uint64_t key) = 0;
  virtual bool can_abort_all_commands() const = 0;
  // Returns after the pending commands of every host have ended.
  virtual Result<void> abort_all_commands() = 0;

 protected:
  // Adds the requirement to the error of a registration that the array does not
  // support. Without persistence, a restart of the array would undo each fence.
  static Result<void> explain_missing_persistence(Result<void> registration);

  const std::string device_path_;
  const Descriptor descriptor_;
};

using ReservationPaths = std::vector<std::unique_ptr<ReservationPath>>;
using ReservationPathFactory = std::function<std::unique_ptr<ReservationPath>(
    std::string device_path, Descriptor descriptor)>;

// Opens the connected paths of a dm-multipath device, or any other whole block
// device itself. The result is not empty.
Result<ReservationPaths> open_reservation_paths(
    const std::string& device_path, const ReservationPathFactory& make_path);

}  // namespace arenafs::fence
