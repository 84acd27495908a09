#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "history/history.pb.h"

namespace arenafs::history {

inline bool has_succeeded(const Call& call) {
  return call.end_ns() != 0 && call.error() == 0;
}

// Returns whether `call` started and may or may not have taken effect.
bool has_unknown_outcome(const Call& call);
bool has_unknown_outcome(const Record& record);

// Returns the calls of `record` that started, in order.
std::vector<const Call*> get_calls(const Record& record);

// Returns one line, with times in seconds since `origin_ns`.
std::string format_record(const Record& record, int64_t origin_ns);

// Both throw std::runtime_error if the file is inaccessible or malformed.
void append_record(const std::filesystem::path& path, const Record& record);
// Appends the last copy of each record. Ignores an incomplete final copy.
void read_records(const std::filesystem::path& path,
                  std::vector<Record>& records);

}  // namespace arenafs::history
