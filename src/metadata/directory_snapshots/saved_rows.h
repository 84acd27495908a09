// Saves the rows that a directory snapshot contains before they change, and
// prunes those of deleted snapshots. A saved slice holds one reference to its
// extent. See journal/directory-snapshots.md.
#pragma once

#include "metadata/context.h"
#include "metadata/state.h"

namespace arenafs::metadata {

// The number of rows that one command prunes.
inline constexpr size_t kPruneRowLimit = 2048;

// Sets the observers of the live tables, so that no command can change a row
// without saving it.
void observe_live_tables(State& state);

// Passes each row of a deleted snapshot to the root's previous snapshot, or
// erases it if that one does not need it. Then erases the snapshot's own row.
void prune_saved_rows(Context& context, size_t max_row_count);

IteratorRange<Table<SavedExtentOwner, EmptyRow>::Map::const_iterator>
get_saved_extent_owners(const State& state, uint64_t extent_address);

}  // namespace arenafs::metadata
