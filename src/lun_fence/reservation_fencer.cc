#include "lun_fence/reservation_fencer.h"

#include <utility>

#include "base/checksum.h"
#include "base/counter.h"
#include "lun_fence/system_calls.h"

namespace arenafs::fence {
namespace {

constexpr int kRandomBitCount = 32;

// Never zero.
uint64_t make_key(const proto::WriterIdentity& own, uint64_t random_value) {
  const uint64_t server_id = compute_checksum(
      to_bytes(fmt::format("{} {}", own.server_name(), own.machine_id())));
  return (server_id << kRandomBitCount) | (random_value >> kRandomBitCount) | 1;
}

bool is_same_server(uint64_t left_key, uint64_t right_key) {
  return left_key >> kRandomBitCount == right_key >> kRandomBitCount;
}

}  // namespace

// A registration lets every process of the host write. Without this lock, a
// second process would therefore undo the fence of a paused one.
Result<void> ReservationFencer::lock_device() {
  if (locked_device_.has_value()) return {};
  ASSIGN_OR_RETURN(Descriptor device, open_descriptor(device_path_, O_RDWR));
  struct flock lock = make_byte_lock(0);
  if (fcntl(device.get(), F_OFD_SETLK, &lock) != 0) {
    if (errno != EAGAIN) return make_system_error("lock", device_path_);
    return make_error(ErrorCode::kBusy,
                      "another process of this host has registered for {}",
                      device_path_);
  }
  locked_device_.emplace(std::move(device));
  return {};
}

Result<ReservationFencer::Reservation> ReservationFencer::ensure_reservation(
    const ReservationPaths& paths, uint64_t key) const {
  auto path = paths.begin();
  Result<ReservationState> result = (*path)->read_state();
  while (result.has_error() && ++path != paths.end()) {
    result = (*path)->read_state();
  }
  ASSIGN_OR_RETURN(ReservationState state, std::move(result));
  if (state.type == ReservationType::kNone && state.keys.contains(key)) {
    // A conflict can mean that another server has just reserved the LUN.
    const Result<void> outcome = (*path)->reserve_lun(key);
    if (outcome.has_error() && !outcome.has_error(ErrorCode::kFenced)) {
      return outcome.get_error();
    }
    ASSIGN_OR_RETURN(state, (*path)->read_state());
  }
  if (state.type == ReservationType::kOther) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "another program has reserved {}: the type is not Write "
                      "Exclusive, Registrants Only",
                      device_path_);
  }
  if (state.type == ReservationType::kNone || !state.keys.contains(key)) {
    return make_error(ErrorCode::kFenced,
                      "{} has no reservation with key={:#x}: it was preempted, "
                      "or the array has lost it",
                      device_path_, key);
  }
  return Reservation{path->get(), std::move(state.keys)};
}

Result<void> ReservationFencer::preempt_key(ReservationPath& path, uint64_t key,
                                            uint64_t target_key) {
  preempted_keys_.insert(target_key);
  RETURN_IF_ERROR(path.preempt_key(key, target_key));
  COUNT_EVENT("lun_fence.key_preempted");
  fenced_keys_.insert(target_key);
  return verify_fence(path, key, target_key);
}

Result<void> ReservationFencer::verify_fence(ReservationPath& path,
                                             uint64_t key,
                                             uint64_t target_key) {
  ASSIGN_OR_RETURN(const ReservationState state, path.read_state());
  fenced_keys_.erase(target_key);
  if (state.type != ReservationType::kWriteExclusiveRegistrantsOnly ||
      !state.keys.contains(key)) {
    return make_error(ErrorCode::kFenced,
                      "{} has lost its reservation or key={:#x} during a fence",
                      device_path_, key);
  }
  if (target_key != 0 && state.keys.contains(target_key)) {
    return make_error(ErrorCode::kIoError,
                      "{} still has key={:#x} after its fence", device_path_,
                      target_key);
  }
  fenced_keys_.insert(target_key);
  return {};
}

Result<void> ReservationFencer::register_writer(proto::WriterIdentity& own,
                                                uint64_t random_value) {
  ASSIGN_OR_RETURN(const ReservationPaths paths, open_paths_(device_path_));
  RETURN_IF_ERROR(lock_device());
  verified_paths_.clear();
  const uint64_t key = make_key(own, random_value);
  // The caller has waited for the writes under its previous key.
  fenced_keys_.insert(std::exchange(registered_key_, key));
  // One path suffices. check_registration() reports the others on their return.
  Result<void> result = paths.front()->register_key(key);
  for (const auto& path : std::span(paths).subspan(1)) {
    if (!path->register_key(key).has_error()) result = {};
  }
  if (result.has_error()) return result;
  ASSIGN_OR_RETURN(const Reservation reservation,
                   ensure_reservation(paths, key));
  // A disconnected path keeps its earlier key, with which this process could
  // write after a fence of `key`. So do the connections of a crashed boot,
  // whose writes can be pending.
  for (const uint64_t other_key :
       std::set(reservation.keys.begin(), reservation.keys.end())) {
    if (other_key == key || !is_same_server(other_key, key)) continue;
    RETURN_IF_ERROR(preempt_key(*reservation.path, key, other_key));
  }
  own.set_reservation_key(key);
  return {};
}

Result<void> ReservationFencer::fence_writer(
    const proto::WriterIdentity& own, const proto::WriterIdentity& target) {
  const uint64_t key = own.reservation_key();
  const uint64_t target_key = target.reservation_key();
  if (target_key == key) return {};
  ASSIGN_OR_RETURN(const ReservationPaths paths, open_paths_(device_path_));
  ASSIGN_OR_RETURN(const Reservation reservation,
                   ensure_reservation(paths, key));
  ReservationPath& path = *reservation.path;
  // Zero stands for the servers that never registered. The reservation refuses
  // their new writes.
  if (target_key != 0) {
    if (reservation.keys.contains(target_key))
      return preempt_key(path, key, target_key);
    if (fenced_keys_.contains(target_key)) return {};
    // This host's registration has replaced the key. NVMe has no command that
    // waits for its writes, which end with their controllers.
    if (!path.can_abort_all_commands() && is_same_server(key, target_key) &&
        !preempted_keys_.contains(target_key)) {
      return {};
    }
  }
  RETURN_IF_ERROR(path.abort_all_commands());
  COUNT_EVENT("lun_fence.lun_reset");
  return verify_fence(path, key, target_key);
}

Result<void> ReservationFencer::check_registration(
    const proto::WriterIdentity& own) {
  ASSIGN_OR_RETURN(const ReservationPaths paths, open_paths_(device_path_));
  const uint64_t key = own.reservation_key();
  std::set<std::string> earlier_paths = std::exchange(verified_paths_, {});
  ASSIGN_OR_RETURN(const Reservation reservation,
                   ensure_reservation(paths, key));
  if (reservation.keys.count(key) < paths.size()) earlier_paths.clear();
  for (const auto& path : paths) {
    if (!earlier_paths.contains(path->get_device_path())) {
      Result<void> result = path->check_key(key);
      if (result.has_error(ErrorCode::kFenced)) return result;
      // dm-multipath avoids a path with any other error.
      if (result.has_error()) continue;
    }
    verified_paths_.insert(path->get_device_path());
  }
  return {};
}

}  // namespace arenafs::fence
