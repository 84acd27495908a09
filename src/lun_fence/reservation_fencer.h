#pragma once

#include <optional>

#include "lun_fence/fencer.h"
#include "lun_fence/reservation_path.h"

namespace arenafs::fence {

// Fences a block server by removing its key from a SCSI or NVMe reservation,
// under which only registered hosts can write.
//
// The upper half of a key identifies the server and its machine, and the lower
// half is random. An absent key proves nothing, because it disappears at the
// start of an abort, and when a registration replaces it.
class ReservationFencer final : public Fencer {
 public:
  using PathOpener =
      std::function<Result<ReservationPaths>(const std::string& device_path)>;

  ReservationFencer(std::string device_path, PathOpener open_paths)
      : device_path_(std::move(device_path)),
        open_paths_(std::move(open_paths)) {}

  Result<void> register_writer(proto::WriterIdentity& own,
                               uint64_t random_value) override;
  Result<void> fence_writer(const proto::WriterIdentity& own,
                            const proto::WriterIdentity& target) override;
  Result<void> check_registration(const proto::WriterIdentity& own) override;

 private:
  struct Reservation {
    // The path that has reported `keys`.
    ReservationPath* path;
    std::multiset<uint64_t> keys;
  };

  Result<void> lock_device();
  // Reserves the LUN unless it is reserved. kFenced if `key` is not registered.
  Result<Reservation> ensure_reservation(const ReservationPaths& paths,
                                         uint64_t key) const;
  // Removes `target_key`, and waits for its writes.
  Result<void> preempt_key(ReservationPath& path, uint64_t key,
                           uint64_t target_key);
  // Reads the state again, and adds `target_key` to `fenced_keys_` if the
  // reservation refuses its writes.
  Result<void> verify_fence(ReservationPath& path, uint64_t key,
                            uint64_t target_key);

  const std::string device_path_;
  const PathOpener open_paths_;
  std::optional<Descriptor> locked_device_;
  // Of the last registration, or zero.
  uint64_t registered_key_ = 0;
  // Their writes are known to have ended.
  std::set<uint64_t> fenced_keys_;
  // This object has sent a preemption of each, whatever its result.
  std::set<uint64_t> preempted_keys_;
  // The devices of the paths that had the key at the last check.
  std::set<std::string> verified_paths_;
};

}  // namespace arenafs::fence
