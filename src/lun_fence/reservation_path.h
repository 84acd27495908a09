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
  std::set<uint64_t> keys;
};

// Sends reservation commands through one path from this host to a LUN. The
// calls block. A reservation conflict is kFenced.
class ReservationPath {
 public:
  virtual ~ReservationPath() = default;

  virtual Result<ReservationState> read_state() = 0;
  // Replaces any key that this path has.
  virtual Result<void> register_key(uint64_t key) = 0;
  // Takes a reservation of type Write Exclusive, Registrants Only.
  virtual Result<void> reserve_lun(uint64_t key) = 0;
  // Removes `target_key`. With `should_abort`, returns after its commands have
  // ended.
  virtual Result<void> preempt_key(uint64_t key, uint64_t target_key,
                                   bool should_abort) = 0;
  // kFenced if this path may not write, although another one of the host may.
  virtual Result<void> check_write_access() = 0;
  // Returns after the pending commands of every host have ended.
  virtual Result<void> abort_all_commands() = 0;
};

using ReservationPaths = std::vector<std::unique_ptr<ReservationPath>>;
using ReservationPathFactory = std::function<std::unique_ptr<ReservationPath>(
    std::string device_path, Descriptor descriptor)>;

// Opens the connected paths of a dm-multipath device, or any other whole block
// device itself. The result is not empty.
Result<ReservationPaths> open_reservation_paths(
    const std::string& device_path, const ReservationPathFactory& make_path);

}  // namespace arenafs::fence
