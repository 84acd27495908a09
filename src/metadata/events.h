// The bounded log of events for the operator.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "metadata/context.h"

namespace arenafs::metadata {

inline constexpr size_t kMaxEventCount = 4096;
// Longer causes and paths are truncated.
inline constexpr size_t kMaxEventCauseLength = 512;
inline constexpr size_t kMaxEventPathLength = 4096;

// Both require a known `generation`. Returns the id of the event.
uint64_t record_fence(Context& context, Generation generation,
                      std::string_view cause);
void record_failed_close(Context& context, Generation generation,
                         InodeId inode_id, std::string_view cause);

// Sets the confirmation time, unless the event has been discarded.
void record_confirmation(Context& context, uint64_t event_id);

}  // namespace arenafs::metadata
