// Conversions for the messages of a takeover.
#pragma once

#include "base/lru_cache.h"
#include "base/result.h"
#include "base/units.h"
#include "client/takeover/client_state.pb.h"

namespace arenafs {

inline int64_t save_time(TimePoint time) {
  return time.time_since_epoch().count();
}
inline TimePoint load_time(int64_t time) { return TimePoint(Duration(time)); }

inline void save_error(const Error& error, proto::StoredError* message) {
  message->set_code(static_cast<uint32_t>(error.code));
  message->set_message(error.message);
}
inline Error load_error(const proto::StoredError& message) {
  return {static_cast<ErrorCode>(message.code()), message.message()};
}

// Calls `visit` with each key and value, the least recently used first. The
// order of `cache` is the same afterwards.
template <typename Key, typename Value>
void visit_items(LruCache<Key, Value>& cache, const auto& visit) {
  if (cache.find_oldest_key() == nullptr) return;
  const Key first_key = *cache.find_oldest_key();
  do {
    const Key key = *cache.find_oldest_key();
    visit(key, *cache.find(key));
  } while (*cache.find_oldest_key() != first_key);
}

}  // namespace arenafs
