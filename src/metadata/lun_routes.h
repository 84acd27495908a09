// The paths and the unfenced writers of a LUN. See docs/failover.md.
#pragma once

#include "base/result.h"
#include "metadata/context.h"
#include "protocol/types.pb.h"

namespace arenafs::metadata {

// The result has only `paths` and `unfenced_writers`.
proto::Lun load_route(const LunRow& row);
void store_route(State& state, LunId lun_id, const proto::Lun& route);

// Adds or replaces the path of one server. Its `is_preferred` counts only with
// a new identity, so an administrator's choice outlasts a running server's.
void put_path(proto::Lun& route, const proto::LunPath& path);
void erase_path(proto::Lun& route, const std::string& server_name);
void prefer_path(proto::Lun& route, const std::string& server_name);

// Call it before the incarnation or the owner's path changes. If the owner has
// a path and has not released the LUN, it becomes an unfenced writer, and the
// granted arenas enter quarantine.
void supersede_writer(Context& context, LunId lun_id);
// Adds one unfenced writer for all servers that had no fence method, if arenas
// are in quarantine for them. kFailedPrecondition if the LUN still has none.
Result<void> add_unregistered_writer(Context& context, LunId lun_id);
bool is_unfenced_writer(const State& state, LunId lun_id, uint64_t incarnation);
// Records that no write of `incarnation` can land any more.
void remove_unfenced_writer(Context& context, LunId lun_id,
                            uint64_t incarnation);

// Returns the log index up to which every server that can write the LUN
// enforces the fences of members.
uint64_t get_enforced_index(const LunRow& row);

}  // namespace arenafs::metadata
