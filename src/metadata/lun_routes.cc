#include "metadata/lun_routes.h"

#include <algorithm>

#include "metadata/members.h"
#include "metadata/quarantined_arenas.h"
#include "protocol/lun_paths.h"

namespace arenafs::metadata {
namespace {

bool has_unfenced_writer(const proto::Lun& route, uint64_t incarnation) {
  return std::ranges::count(route.unfenced_writers(), incarnation,
                            &proto::UnfencedWriter::incarnation) > 0;
}

// An arena that no other writer of `route` can write waits only for the fence
// of `incarnation`. Otherwise one host that never returns would keep the arenas
// of every later move.
void quarantine_writer_arenas(Context& context, LunId lun_id,
                              const proto::Lun& route, uint64_t incarnation) {
  State& state = context.state;
  std::vector<uint64_t> exclusive_addresses;
  for (const auto& [address, grant] : state.grants.get_rows()) {
    if (context.rules_version < 6 || get_lun_id(address) != lun_id) continue;
    uint64_t& undrained = state.arenas.edit_row(address).undrained_incarnation;
    if (undrained == 0) exclusive_addresses.push_back(address);
    if (has_unfenced_writer(route, undrained)) undrained = kUnfencedWriters;
  }
  quarantine_granted_arenas(context, lun_id, kUnfencedWriters);
  for (const uint64_t address : exclusive_addresses)
    state.arenas.edit_row(address).undrained_incarnation = incarnation;
}

}  // namespace

proto::Lun load_route(const LunRow& row) {
  proto::Lun route;
  if (!route.ParseFromString(row.route)) route.Clear();
  return route;
}

void store_route(State& state, LunId lun_id, const proto::Lun& route) {
  state.luns.edit_row(lun_id).route = route.SerializeAsString();
}

void put_path(proto::Lun& route, const proto::LunPath& path) {
  const proto::LunPath* known = find_lun_path(route, path.server_name());
  if (known != nullptr && known->identity() == path.identity()) return;
  erase_path(route, path.server_name());
  *route.add_paths() = path;
  if (path.is_preferred()) prefer_path(route, path.server_name());
}

void erase_path(proto::Lun& route, const std::string& server_name) {
  auto& paths = *route.mutable_paths();
  const auto path = std::find_if(
      paths.begin(), paths.end(),
      [&](const auto& other) { return other.server_name() == server_name; });
  if (path != paths.end()) paths.erase(path);
}

void prefer_path(proto::Lun& route, const std::string& server_name) {
  for (proto::LunPath& path : *route.mutable_paths()) {
    path.set_is_preferred(path.server_name() == server_name);
  }
}

void supersede_writer(Context& context, LunId lun_id) {
  const LunRow& row = context.state.luns.get_row(lun_id);
  proto::Lun route = load_route(row);
  const proto::LunPath* path = find_lun_path(route, row.server_name);
  if (path == nullptr || row.is_released) return;
  proto::UnfencedWriter& writer = *route.add_unfenced_writers();
  writer.set_incarnation(row.incarnation);
  *writer.mutable_path() = *path;
  writer.set_confirmed_index(row.confirmed_index);
  quarantine_writer_arenas(context, lun_id, route, row.incarnation);
  store_route(context.state, lun_id, route);
}

Result<void> add_unregistered_writer(Context& context, LunId lun_id) {
  State& state = context.state;
  proto::Lun route = load_route(state.luns.get_row(lun_id));
  std::vector<uint64_t> addresses;
  for (const uint64_t address : state.indexes.quarantined_arena_addresses) {
    const uint64_t undrained =
        state.arenas.get_row(address).undrained_incarnation;
    if (get_lun_id(address) == lun_id && undrained != kUnfencedWriters &&
        (context.rules_version < 6 || !has_unfenced_writer(route, undrained))) {
      addresses.push_back(address);
    }
  }
  if (addresses.empty()) return {};
  if (route.paths().empty()) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "LUN {} has no fence method, so nothing excludes a pending write of an "
        "earlier server. Set its key `fence` and restart its block server",
        lun_id);
  }
  for (const uint64_t address : addresses) {
    state.arenas.edit_row(address).undrained_incarnation = kUnfencedWriters;
  }
  proto::UnfencedWriter& writer = *route.add_unfenced_writers();
  writer.set_incarnation(context.log_index);
  writer.set_is_attested_off(true);
  store_route(state, lun_id, route);
  return {};
}

bool is_unfenced_writer(const State& state, LunId lun_id,
                        uint64_t incarnation) {
  const LunRow* row = state.luns.find_row(lun_id);
  return row != nullptr && has_unfenced_writer(load_route(*row), incarnation);
}

void remove_unfenced_writer(Context& context, LunId lun_id,
                            uint64_t incarnation) {
  proto::Lun route = load_route(context.state.luns.get_row(lun_id));
  auto& writers = *route.mutable_unfenced_writers();
  writers.erase(std::remove_if(writers.begin(), writers.end(),
                               [&](const auto& writer) {
                                 return writer.incarnation() == incarnation;
                               }),
                writers.end());
  store_route(context.state, lun_id, route);
  if (context.rules_version >= 6)
    reuse_quarantined_arenas(context, lun_id, incarnation);
  if (writers.empty()) {
    reuse_quarantined_arenas(context, lun_id, kUnfencedWriters);
  }
  confirm_fences(context);
}

uint64_t get_enforced_index(const LunRow& row) {
  uint64_t index = row.confirmed_index;
  const proto::Lun route = load_route(row);
  for (const proto::UnfencedWriter& writer : route.unfenced_writers()) {
    if (writer.is_attested_off()) continue;
    index = std::min(index, writer.confirmed_index());
  }
  return index;
}

}  // namespace arenafs::metadata
