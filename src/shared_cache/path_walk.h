#pragma once

#include "shared_cache/table_reader.h"

namespace arenafs::shared_cache {

// Longer and deeper paths go to the kernel. A walk lives on the stack of an
// application's thread.
inline constexpr size_t kMaxPathLength = 1023;
inline constexpr size_t kMaxPathDepth = 48;

// The only name that a directory can resolve without listing it.
inline constexpr std::string_view kUnlistedName = ".snapshots";

// What a call needs to know about the last component of its path.
enum class WalkGoal : uint8_t {
  // Only its directory.
  kParent,
  // Also whether it exists.
  kEntry,
  kAccess,
  kStatus,
  kLinkTarget,
  kListing,
};

struct WalkOptions {
  WalkGoal goal{};
  bool follows_last_link = false;
};

enum class WalkOutcome {
  kFound,
  // ENOENT.
  kAbsent,
  // The table lacks `missing_key`, which the domain is permitted to read.
  kMissingRecord,
  // The walk continues at the absolute path get_remaining_path().
  kAbsoluteLink,
  // Only the kernel can answer. This includes every other error.
  kUnsupported,
};

// Resolves a path in a table, with the kernel's permission checks. The library
// answers calls with it, and the daemon finds the records to publish with it.
class PathWalk {
 public:
  struct Step {
    uint64_t inode_id;
    // Of the null-terminated name in `names_`.
    uint16_t name_offset;
  };

  // `path` is relative to the directory `start_inode_id`, even with a leading
  // slash. An empty one is that directory, and needs no permission.
  WalkOutcome resolve_path(const TableReader& reader, uint64_t start_inode_id,
                           std::string_view path, WalkOptions options);
  // Whether the daemon should be asked for `missing_key` after `outcome`.
  bool needs_record(WalkOutcome outcome, int64_t now_ns) const {
    return outcome == WalkOutcome::kMissingRecord && now_ns >= retry_time_ns_;
  }

  // After kFound, steps 0 to get_depth() lead from the start to the result,
  // without symbolic links. For kParent, the last one has no inode id.
  size_t get_depth() const { return depth_; }
  uint64_t get_inode_id(size_t index) const { return steps_[index].inode_id; }
  const char* get_name(size_t index) const {
    return &names_[steps_[index].name_offset];
  }
  std::string_view get_remaining_path() const {
    return {path_.data() + path_offset_, path_.size() - path_offset_};
  }

  RecordKey missing_key;
  // For kAccess, kStatus and kListing.
  InodeValue inode;
  // For kLinkTarget and kListing. Points into the table.
  std::string_view content;

 private:
  // These return false after they have set `outcome_`.
  bool read_record(const RecordKey& key, Record& record);
  bool read_inode(uint64_t inode_id);
  bool read_entry(const RecordKey& key, bool is_last, EntryValue& entry);
  bool prepend_path(std::string_view prefix);
  bool add_step(std::string_view name);
  bool enter_component(std::string_view name, bool is_last);
  bool follow_link();
  bool read_goal();
  bool stop_walk(WalkOutcome outcome) {
    outcome_ = outcome;
    return false;
  }

  const TableReader* reader_ = nullptr;
  WalkOptions options_;
  int64_t retry_time_ns_ = 0;
  WalkOutcome outcome_{};
  // The S_IFMT bits of the last step.
  uint32_t type_ = 0;
  size_t link_count_ = 0;
  size_t depth_ = 0;
  size_t names_size_ = 0;
  // The unresolved part of the path is the end of `path_`.
  size_t path_offset_ = 0;
  std::array<char, kMaxPathLength> path_;
  std::array<char, kMaxPathLength + 1> names_;
  std::array<Step, kMaxPathDepth + 1> steps_;
};

}  // namespace arenafs::shared_cache
