#include <algorithm>
#include <vector>

#include "base/store_epoch.h"
#include "base/units.h"
#include "metadata/lun_removal.h"
#include "metadata/lun_routes.h"
#include "metadata/members.h"
#include "metadata/operations/operations.h"
#include "metadata/quarantined_arenas.h"
#include "metadata/space.h"
#include "protocol/limits.h"
#include "protocol/lun_paths.h"
#include "protocol/server_host.h"

namespace arenafs::metadata {
namespace {

Result<void> check_description(const proto::Lun& lun) {
  constexpr uint64_t kMaxOffset = get_lun_offset(kMaxUint64);
  const uint64_t offset = lun.first_arena_offset();
  const uint64_t size = lun.arena_size();
  if (lun.lun_id() >= kMaxLunCount || offset == 0 || offset > kMaxOffset ||
      offset % kBlockSize != 0 || size == 0 || size % kBlockSize != 0 ||
      lun.arena_count() == 0 ||
      lun.arena_count() > (kMaxOffset - offset) / size) {
    return make_error(ErrorCode::kInvalidArgument,
                      "lun_id={} first_arena_offset={} arena_size={} "
                      "arena_count={} is not a valid geometry",
                      lun.lun_id(), offset, size, lun.arena_count());
  }
  if (lun.server_name().empty() ||
      lun.server_name().size() > kMaxPrincipalLength ||
      lun.server_address().size() > kMaxPrincipalLength) {
    return make_error(ErrorCode::kInvalidArgument,
                      "server_name length={} or server_address length={} is "
                      "invalid",
                      lun.server_name().size(), lun.server_address().size());
  }
  return {};
}

// A registration names at most its sender's own path.
Result<void> check_own_path(const proto::Lun& lun) {
  constexpr size_t kMaxIdentityLength = 256;
  if (lun.paths().empty()) return {};
  const proto::LunPath& path = lun.paths(0);
  if (lun.paths_size() == 1 && path.server_name() == lun.server_name() &&
      path.server_address() == lun.server_address() &&
      !path.identity().empty() &&
      path.identity().size() <= kMaxIdentityLength) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the paths of lun_id={} must be that of {} alone, with an "
                    "identity of 1 to {} bytes",
                    lun.lun_id(), lun.server_name(), kMaxIdentityLength);
}

std::string_view get_host(std::string_view address) {
  return address.substr(0, address.rfind(':'));
}

// If both servers have a fence method, their hosts do not matter.
bool can_fence_owner(const LunRow& known, const proto::Lun& lun) {
  return !lun.paths().empty() && !load_route(known).paths().empty();
}

// The LUN's lock excludes an earlier server only on the same host. A host name
// or an IP address can move, so equal addresses do not prove that.
Result<void> check_same_host(const LunRow& known,
                             const proto::RegisterLun& request) {
  if (known.awaits_adoption) return {};
  const proto::Lun& lun = request.lun();
  if (can_fence_owner(known, lun)) return {};
  const Succession succession = get_succession(
      describe_lun(LunId{lun.lun_id()}, known).host(), lun.host());
  const bool has_same_address =
      get_host(known.server_address) == get_host(lun.server_address());
  // A process that was superseded is older than the registered server.
  const bool is_successor =
      request.require_same_address()
          ? succession == Succession::kSameLock &&
                (known.is_released || has_same_address)
          : known.is_released ||
                (has_same_address && succession != Succession::kOtherHost);
  if (known.server_name == lun.server_name() && is_successor) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "lun_id={} is assigned to block server {} at {}{}: see "
                    "`arenafs lun move`",
                    lun.lun_id(), known.server_name, known.server_address,
                    has_same_address && succession != Succession::kSameLock
                        ? ", on another host or device"
                        : "");
}

// An earlier boot of the machine looks the same as a paused clone of it, which
// can still perform the writes that it has admitted. `lun.is_released` reports
// a release that only the LUN's owner record holds.
bool is_undrained_reboot(const LunRow& known, const proto::Lun& lun) {
  return !known.is_released && !lun.is_released() && !known.awaits_adoption &&
         get_succession(describe_lun(LunId{lun.lun_id()}, known).host(),
                        lun.host()) == Succession::kReboot;
}

void record_former_address(LunRow& row) {
  std::string& addresses = row.former_addresses;
  addresses += row.server_address + '\n';
  while (std::ranges::count(addresses, '\n') > kMaxFormerAddressCount) {
    addresses.erase(0, addresses.find('\n') + 1);
  }
}

void assign_server(const Context& context, const proto::Lun& lun, LunRow& row) {
  if (context.rules_version >= 1 && !row.server_address.empty() &&
      row.server_address != lun.server_address()) {
    record_former_address(row);
  }
  row.server_name = lun.server_name();
  row.server_address = lun.server_address();
  row.machine_id = lun.host().machine_id();
  row.boot_id = lun.host().boot_id();
  row.lock_id = lun.host().lock_id();
  row.incarnation = context.log_index;
  row.is_released = false;
}

Result<void> check_incarnation(const State& state, LunId lun_id,
                               uint64_t incarnation) {
  const LunRow* lun = state.luns.find_row(lun_id);
  if (lun != nullptr && lun->incarnation == incarnation) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "incarnation={} is not the latest of lun_id={}",
                    incarnation, lun_id);
}

Result<void> check_same_lun(const LunRow& known,
                            const proto::RegisterLun& request) {
  const proto::Lun& lun = request.lun();
  const bool has_same_server = known.server_name == lun.server_name() &&
                               (!request.require_same_address() ||
                                known.server_address == lun.server_address());
  // A LUN can have moved after the backup. Its adoption names its server.
  if (known.uuid == lun.uuid() &&
      known.first_arena_offset == lun.first_arena_offset() &&
      known.arena_size == lun.arena_size() &&
      known.arena_count == lun.arena_count() &&
      (has_same_server || known.awaits_adoption ||
       can_fence_owner(known, lun))) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "lun_id={} differs from its registration: uuid={:016x} "
                    "first_arena_offset={} arena_size={} arena_count={} "
                    "server_name={} server_address={}",
                    lun.lun_id(), known.uuid, known.first_arena_offset,
                    known.arena_size, known.arena_count, known.server_name,
                    known.server_address);
}

// A LUN that has seen no log needs no adoption, unless a backup lists it.
Result<void> check_adopted(const State& state, uint64_t log_index,
                           const proto::RegisterLun& request) {
  const LunId lun_id{request.lun().lun_id()};
  const LunRow* known = state.luns.find_row(lun_id);
  const uint64_t lun_epoch = get_store_epoch(request.highest_seen_index());
  if (lun_epoch == get_store_epoch(log_index) ||
      (request.highest_seen_index() == 0 &&
       (known == nullptr || !known->awaits_adoption))) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "lun_id={} is in store epoch {} and the store in {}: it "
                    "stays closed until `arenafs backup adopt`",
                    lun_id, lun_epoch, get_store_epoch(log_index));
}

Result<void> change_server(Context& context, const proto::Lun& lun,
                           uint64_t attested_incarnation) {
  const LunId lun_id{lun.lun_id()};
  const LunRow& known = context.state.luns.get_row(lun_id);
  if (!known.is_released && known.incarnation != attested_incarnation) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} has started to serve LUN {} since the attestation: "
                      "incarnation={} attested_incarnation={}",
                      known.server_name, lun_id, known.incarnation,
                      attested_incarnation);
  }
  if (!known.is_released && context.rules_version >= 1) {
    quarantine_granted_arenas(context, lun_id, known.incarnation);
  }
  LunRow& row = context.state.luns.edit_row(lun_id);
  assign_server(context, lun, row);
  row.has_moved = true;
  // The paths register again, once the new server has a fence method.
  proto::Lun route = load_route(row);
  route.clear_paths();
  store_route(context.state, lun_id, route);
  return {};
}

Result<void> move_to_path(Context& context, LunId lun_id,
                          const std::string& server_name) {
  const LunRow& known = context.state.luns.get_row(lun_id);
  const proto::Lun route = load_route(known);
  const proto::LunPath* path = find_lun_path(route, server_name);
  if (path == nullptr) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} has registered no path to LUN {}", server_name,
                      lun_id);
  }
  if (known.server_name == server_name) return {};
  supersede_writer(context, lun_id);
  LunRow& row = context.state.luns.edit_row(lun_id);
  row.server_name = server_name;
  row.server_address = path->server_address();
  row.machine_id = row.boot_id = row.lock_id = 0;
  row.incarnation = context.log_index;
  // Nothing is written under this incarnation: the owner registers first.
  row.is_released = true;
  return {};
}

}  // namespace

Result<void> check_registration(const State& state, uint64_t log_index,
                                const proto::RegisterLun& request) {
  const proto::Lun& lun = request.lun();
  const LunId lun_id{lun.lun_id()};
  RETURN_IF_ERROR(check_description(lun));
  RETURN_IF_ERROR(check_own_path(lun));
  RETURN_IF_ERROR(check_not_removed(state, lun));
  if (request.highest_seen_index() >= log_index) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "lun_id={} has seen log index {}, but the log ends at {}: "
        "the metadata store has lost entries",
        lun_id, request.highest_seen_index(), log_index - 1);
  }
  RETURN_IF_ERROR(check_adopted(state, log_index, request));
  if (const LunRow* known = state.luns.find_row(lun_id)) {
    RETURN_IF_ERROR(check_same_host(*known, request));
    RETURN_IF_ERROR(check_same_lun(*known, request));
  }
  return {};
}

Result<proto::Lun> apply_register_lun(Context& context,
                                      const proto::RegisterLun& request) {
  State& state = context.state;
  RETURN_IF_ERROR(check_registration(state, context.log_index, request));
  const proto::Lun& lun = request.lun();
  const LunId lun_id{lun.lun_id()};
  if (state.luns.find_row(lun_id) == nullptr) {
    // A new LUN has never admitted the generations that are already fenced.
    state.luns.put_row(lun_id, {.uuid = lun.uuid(),
                                .first_arena_offset = lun.first_arena_offset(),
                                .arena_size = lun.arena_size(),
                                .arena_count = lun.arena_count(),
                                .server_name = lun.server_name(),
                                .confirmed_index = context.log_index});
    state.globals.capacity_bytes += lun.arena_size() * lun.arena_count();
  }
  const LunRow& known = state.luns.get_row(lun_id);
  bool is_standby = false;
  if (can_fence_owner(known, lun)) {
    is_standby = known.server_name != lun.server_name();
    if (!is_standby) supersede_writer(context, lun_id);
  } else if (context.rules_version >= 2 && is_undrained_reboot(known, lun)) {
    quarantine_granted_arenas(context, lun_id, known.incarnation);
  }
  proto::Lun route = load_route(state.luns.get_row(lun_id));
  if (lun.paths().empty()) {
    route.clear_paths();
  } else {
    put_path(route, lun.paths(0));
  }
  store_route(state, lun_id, route);
  LunRow& row = state.luns.edit_row(lun_id);
  if (!is_standby) assign_server(context, lun, row);
  row.awaits_adoption = false;
  return describe_lun(lun_id, row);
}

Result<void> apply_confirm_lun(Context& context,
                               const proto::ConfirmLun& request) {
  State& state = context.state;
  const LunId lun_id{request.lun_id()};
  RETURN_IF_ERROR(check_incarnation(state, lun_id, request.incarnation()));
  if (request.log_index() >= context.log_index) {
    return make_error(ErrorCode::kInvalidArgument,
                      "confirmed log_index={} is beyond the log",
                      request.log_index());
  }

  uint64_t& confirmed_index = state.luns.edit_row(lun_id).confirmed_index;
  confirmed_index = std::max(confirmed_index, request.log_index());
  const auto revoked = get_revoked_arenas(state, lun_id);
  for (const uint64_t address :
       std::vector<uint64_t>(revoked.begin(), revoked.end())) {
    if (state.grants.get_row(address).revocation_index <= confirmed_index) {
      close_grant(context, address);
    }
  }
  confirm_fences(context);
  return {};
}

Result<void> apply_release_lun(Context& context,
                               const proto::ReleaseLun& request) {
  const LunId lun_id{request.lun_id()};
  if (is_unfenced_writer(context.state, lun_id, request.incarnation())) {
    remove_unfenced_writer(context, lun_id, request.incarnation());
    return {};
  }
  if (has_quarantined_arena(context.state, lun_id, request.incarnation())) {
    reuse_quarantined_arenas(context, lun_id, request.incarnation());
    return {};
  }
  RETURN_IF_ERROR(
      check_incarnation(context.state, lun_id, request.incarnation()));
  context.state.luns.edit_row(lun_id).is_released = true;
  return {};
}

Result<void> apply_move_lun(Context& context, const proto::MoveLun& request) {
  const LunId lun_id{request.lun_id()};
  const LunRow* known = context.state.luns.find_row(lun_id);
  if (known == nullptr) {
    return make_error(ErrorCode::kNotFound, "the volume has no LUN {}", lun_id);
  }
  proto::Lun lun = describe_lun(lun_id, *known);
  lun.set_server_name(request.server_name());
  lun.set_server_address(request.server_address());
  *lun.mutable_host() = request.host();
  RETURN_IF_ERROR(check_description(lun));
  if (known->uuid != request.uuid()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} has attached other storage as LUN {}: expected "
                      "uuid={:016x}, actual uuid={:016x}",
                      request.server_name(), lun_id, known->uuid,
                      request.uuid());
  }
  if (!is_same_server(describe_lun(lun_id, *known), lun)) {
    RETURN_IF_ERROR(
        change_server(context, lun, request.attested_incarnation()));
  }
  if (request.reuses_withheld_space() && context.rules_version < 4) {
    reuse_quarantined_arenas(context, lun_id, std::nullopt);
  }
  return {};
}

Result<void> apply_change_lun_route(Context& context,
                                    const proto::ChangeLunRoute& request) {
  State& state = context.state;
  const LunId lun_id{request.lun_id()};
  if (state.luns.find_row(lun_id) == nullptr) {
    return make_error(ErrorCode::kNotFound, "the volume has no LUN {}", lun_id);
  }
  if (request.incarnation() != 0) {
    RETURN_IF_ERROR(check_incarnation(state, lun_id, request.incarnation()));
  }
  if (request.fences_unregistered_writers()) {
    return add_unregistered_writer(context, lun_id);
  }
  if (request.has_new_owner()) {
    return move_to_path(context, lun_id, request.new_owner());
  }
  if (request.has_new_preferred_owner()) {
    RETURN_IF_ERROR(
        move_to_path(context, lun_id, request.new_preferred_owner()));
  }
  const LunRow& row = state.luns.get_row(lun_id);
  proto::Lun route = load_route(row);
  if (request.has_new_preferred_owner()) prefer_path(route, row.server_name);
  if (request.removed_standby() != row.server_name) {
    erase_path(route, request.removed_standby());
  }
  for (proto::UnfencedWriter& writer : *route.mutable_unfenced_writers()) {
    if (request.has_new_preferred_owner()) writer.set_is_fence_requested(true);
    if (writer.path().server_name() == request.attested_off()) {
      writer.set_is_attested_off(true);
    }
  }
  store_route(state, lun_id, route);
  confirm_fences(context);
  return {};
}

}  // namespace arenafs::metadata
