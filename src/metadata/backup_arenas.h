// A move frees blocks to which backups still refer. If the removal of the LUN
// is cancelled, their arenas get no grant and no discard until those backups
// are superseded. See journal/bug-extent-users.md.
#pragma once

#include <cstdint>

#include "metadata/context.h"
#include "protocol/scrub.pb.h"

namespace arenafs::metadata {

// Withholds the arena that contains `address` for every earlier backup.
void withhold_backup_arena(Context& context, uint64_t address);

bool is_backup_arena(const State& state, uint64_t arena_address);

void apply_record_backup(Context& context, const proto::RecordBackup& request);
// Returns the arenas that no backup needs any more to use.
void release_backup_arenas(Context& context);
// Returns all arenas of a LUN that leaves the volume.
void release_backup_arenas(Context& context, LunId lun_id);

// Adds `byte_count`, modulo 2^64, to Indexes::backup_arena_bytes.
void add_backup_arena_bytes(Indexes& indexes, LunId lun_id,
                            uint64_t byte_count);

}  // namespace arenafs::metadata
