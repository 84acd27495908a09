#include "metadata/events.h"

#include <algorithm>
#include <array>
#include <map>
#include <string>

#include "metadata/directories.h"
#include "metadata/inodes.h"
#include "metadata/path_cache.h"

namespace arenafs::metadata {
namespace {

constexpr int kClassShift = 62;
constexpr uint64_t kMaxEventId = (uint64_t{1} << kClassShift) - 1;
// A page ends with the event that reaches this size.
constexpr size_t kPageSize = 1024 * 1024;

// Cuts between UTF-8 sequences, because Protobuf rejects a partial one.
std::string truncate_cause(std::string_view cause) {
  if (cause.size() <= kMaxEventCauseLength) return std::string(cause);
  size_t length = kMaxEventCauseLength;
  while (length > 0 && (cause[length] & 0xc0) == 0x80) --length;
  return std::string(cause.substr(0, length));
}

uint64_t make_key(EventClass event_class, uint64_t event_id) {
  return static_cast<uint64_t>(event_class) << kClassShift | event_id;
}

proto::Event parse_event(const std::string& serialized) {
  proto::Event event;
  CHECK(event.ParseFromString(serialized));
  return event;
}

bool is_from_command(const Context& context, const std::string& serialized) {
  const proto::Timestamp time = parse_event(serialized).time();
  return time.seconds() == context.time.seconds &&
         time.nanoseconds() == context.time.nanoseconds;
}

// Counts an event that is about to be stored, or discards the oldest instead.
void reserve_event(Context& context, EventClass event_class) {
  State& state = context.state;
  EventSummaryRow& summary = state.globals.event_summary;
  uint64_t fence_count =
      state.events.get_rows().size() - summary.lost_write_event_count -
      summary.refused_write_event_count - summary.failed_read_event_count;
  const std::array counts = {&fence_count, &summary.lost_write_event_count,
                             &summary.refused_write_event_count,
                             &summary.failed_read_event_count};
  uint64_t& count = *counts.at(static_cast<size_t>(event_class));
  const size_t limit = event_class == EventClass::kLostWrite
                           ? kMaxLostWriteEventCount
                           : kMaxEventCount;
  const auto range = state.events.get_range(make_key(event_class, 0),
                                            make_key(event_class, kMaxEventId));
  if (count < limit || range.empty() ||
      is_from_command(context, range.begin()->second)) {
    ++count;
    return;
  }
  const uint64_t oldest_key = range.begin()->first;
  state.events.erase_row(oldest_key);
}

uint64_t append_event(Context& context, EventClass event_class,
                      Generation generation, std::string_view cause,
                      proto::Event event) {
  State& state = context.state;
  store_time(context.time, *event.mutable_time());
  event.set_member_name(state.members.get_row(generation).name);
  event.set_generation(to_integer(generation));
  event.set_cause(truncate_cause(cause));
  const uint64_t event_id = ++state.globals.last_event_id;
  if (context.rules_version >= 1) {
    reserve_event(context, event_class);
  } else {
    event_class = EventClass::kFence;
    if (event_id > kMaxEventCount) {
      state.events.erase_row(event_id - kMaxEventCount);
    }
  }
  state.events.put_row(make_key(event_class, event_id),
                       event.SerializeAsString());
  return event_id;
}

// Returns the key of the first event of the class that `request` selects.
uint64_t find_first_key(const State& state, EventClass event_class,
                        const proto::ListEvents& request) {
  const uint64_t first_key =
      make_key(event_class, std::min(request.first_event_id(), kMaxEventId));
  if (request.max_count_per_class() == 0) return first_key;
  const auto range =
      state.events.get_range(first_key, make_key(event_class, kMaxEventId));
  if (range.empty()) return first_key;
  auto row = range.end();
  for (uint32_t count = 0;
       count < request.max_count_per_class() && row != range.begin(); ++count) {
    --row;
  }
  return row->first;
}

void append_file_event(Context& context, PathCache& paths,
                       Generation generation, InodeId inode_id,
                       std::string_view cause, EventClass event_class) {
  proto::Event event;
  if (event_class == EventClass::kFailedRead) {
    event.set_kind(proto::Event::FAILED_READ);
  } else {
    EventSummaryRow& summary = context.state.globals.event_summary;
    ++summary.failed_close_count;
    summary.last_failed_close_time = context.time;
    event.set_kind(proto::Event::FAILED_CLOSE);
  }
  event.set_path(paths.find_truncated_path(inode_id).value_or(
      fmt::format("(unlinked inode {})", inode_id)));
  append_event(context, event_class, generation, cause, std::move(event));
}

}  // namespace

uint64_t record_fence(Context& context, Generation generation,
                      std::string_view cause) {
  context.state.globals.event_summary.last_fence_time = context.time;
  proto::Event event;
  event.set_kind(proto::Event::FENCE);
  return append_event(context, EventClass::kFence, generation, cause,
                      std::move(event));
}

void record_failed_close(Context& context, Generation generation,
                         InodeId inode_id, std::string_view cause,
                         EventClass event_class) {
  PathCache paths(context.state);
  append_file_event(context, paths, generation, inode_id, cause, event_class);
}

void record_failed_closes(Context& context, Generation generation,
                          std::span<const InodeId> inode_ids,
                          std::string_view cause) {
  PathCache paths(context.state);
  for (const InodeId inode_id : inode_ids) {
    append_file_event(context, paths, generation, inode_id, cause,
                      EventClass::kLostWrite);
  }
}

void record_confirmation(Context& context, uint64_t event_id) {
  const std::string* serialized = context.state.events.find_row(event_id);
  if (serialized == nullptr) return;
  proto::Event event = parse_event(*serialized);
  store_time(context.time, *event.mutable_confirmation_time());
  context.state.events.put_row(event_id, event.SerializeAsString());
}

proto::EventList list_events(const State& state,
                             const proto::ListEvents& request) {
  // Maps the id of each class's next event to its key.
  std::map<uint64_t, uint64_t> next_keys;
  const auto add_next_key = [&](uint64_t first_key) {
    const auto range =
        state.events.get_range(first_key, first_key | kMaxEventId);
    if (range.empty()) return;
    next_keys.emplace(range.begin()->first & kMaxEventId, range.begin()->first);
  };
  for (const EventClass event_class :
       {EventClass::kFence, EventClass::kLostWrite, EventClass::kRefusedWrite,
        EventClass::kFailedRead}) {
    add_next_key(find_first_key(state, event_class, request));
  }
  proto::EventList list;
  for (size_t size = 0; !next_keys.empty() && size < kPageSize;) {
    const uint64_t key = next_keys.extract(next_keys.begin()).mapped();
    const std::string& serialized = state.events.get_row(key);
    *list.add_events() = parse_event(serialized);
    size += serialized.size();
    add_next_key(key + 1);
  }
  if (!next_keys.empty()) list.set_next_event_id(next_keys.begin()->first);
  list.set_discarded_count(state.globals.last_event_id -
                           state.events.get_rows().size());
  return list;
}

}  // namespace arenafs::metadata
