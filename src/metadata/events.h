// The bounded log of events for the operator.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "metadata/context.h"
#include "protocol/admin.pb.h"

namespace arenafs::metadata {

// An event displaces only one of its own class. The value forms the highest two
// bits of the event's key.
enum class EventClass : uint8_t {
  // Also every event of rules_version 0.
  kFence,
  kLostWrite,
  kRefusedWrite,
  kFailedRead,
};

// Per class. No event displaces one of its own command, so a restore lists
// every file.
inline constexpr size_t kMaxEventCount = 4096;
inline constexpr size_t kMaxLostWriteEventCount = 65536;
// Longer causes are truncated.
inline constexpr size_t kMaxEventCauseLength = 512;

// Both require a known `generation`. Returns the id of the event.
uint64_t record_fence(Context& context, Generation generation,
                      std::string_view cause);
void record_failed_close(Context& context, Generation generation,
                         InodeId inode_id, std::string_view cause,
                         EventClass event_class = EventClass::kLostWrite);

// The same for many files, with one walk over their directories.
void record_failed_closes(Context& context, Generation generation,
                          std::span<const InodeId> inode_ids,
                          std::string_view cause);

// Sets the confirmation time, unless the event has been discarded.
void record_confirmation(Context& context, uint64_t event_id);

proto::EventList list_events(const State& state,
                             const proto::ListEvents& request);

}  // namespace arenafs::metadata
