#include "metadata/events.h"

#include <string>

#include "metadata/directories.h"
#include "metadata/inodes.h"
#include "protocol/admin.pb.h"

namespace arenafs::metadata {
namespace {

// Cuts between UTF-8 sequences, because Protobuf rejects a partial one.
std::string truncate_cause(std::string_view cause) {
  if (cause.size() <= kMaxEventCauseLength) return std::string(cause);
  size_t length = kMaxEventCauseLength;
  while (length > 0 && (cause[length] & 0xc0) == 0x80) --length;
  return std::string(cause.substr(0, length));
}

uint64_t append_event(Context& context, Generation generation,
                      std::string_view cause, proto::Event event) {
  State& state = context.state;
  store_time(context.time, *event.mutable_time());
  event.set_member_name(state.members.get_row(generation).name);
  event.set_generation(to_integer(generation));
  event.set_cause(truncate_cause(cause));
  const uint64_t event_id = ++state.globals.last_event_id;
  state.events.put_row(event_id, event.SerializeAsString());
  if (event_id > kMaxEventCount) {
    state.events.erase_row(event_id - kMaxEventCount);
  }
  return event_id;
}

}  // namespace

uint64_t record_fence(Context& context, Generation generation,
                      std::string_view cause) {
  context.state.globals.event_summary.last_fence_time = context.time;
  proto::Event event;
  event.set_kind(proto::Event::FENCE);
  return append_event(context, generation, cause, std::move(event));
}

void record_failed_close(Context& context, Generation generation,
                         InodeId inode_id, std::string_view cause) {
  std::string path =
      find_path(context.state, inode_id)
          .value_or(fmt::format("(unlinked inode {})", inode_id));
  if (path.size() > kMaxEventPathLength) {
    path.replace(0, path.size() - kMaxEventPathLength, "...");
  }
  EventSummaryRow& summary = context.state.globals.event_summary;
  ++summary.failed_close_count;
  summary.last_failed_close_time = context.time;
  proto::Event event;
  event.set_kind(proto::Event::FAILED_CLOSE);
  event.set_path(std::move(path));
  append_event(context, generation, cause, std::move(event));
}

void record_confirmation(Context& context, uint64_t event_id) {
  const std::string* serialized = context.state.events.find_row(event_id);
  if (serialized == nullptr) return;
  proto::Event event;
  CHECK(event.ParseFromString(*serialized));
  store_time(context.time, *event.mutable_confirmation_time());
  context.state.events.put_row(event_id, event.SerializeAsString());
}

}  // namespace arenafs::metadata
