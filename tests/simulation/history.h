#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "tests/simulation/content.h"
#include "tests/simulation/violation_log.h"

namespace arenafs {

// Ticks order the events of one run in real time.
inline constexpr uint64_t kNoTick = UINT64_MAX;

// One call of the Client interface.
struct Call {
  // The caller's generation at the start.
  Generation generation{};
  uint64_t start_tick = 0;
  uint64_t end_tick = kNoTick;
};

// One call of Client::write().
struct Write {
  bool is_committed() const { return committed_length == length; }

  Call call;
  uint32_t id = 0;
  InodeId inode_id{};
  uint64_t length = 0;
  bool is_append = false;
  // Unknown for an append until it returns or commits.
  std::optional<uint64_t> offset;
  // The preceding write through the same handle.
  const Write* previous = nullptr;
  bool is_rejected = false;
  uint64_t committed_length = 0;
  uint64_t last_log_index = 0;
};

// Something that a client can read atomically.
struct ObjectKey {
  enum class Kind { kEntry, kOwner, kLinkCount, kExtendedAttribute, kData };

  auto operator<=>(const ObjectKey&) const = default;

  Kind kind;
  InodeId inode_id{};
  // For kEntry.
  std::string name;
};

// One value of an object. The initial value is zero and empty.
struct Version {
  uint64_t number = 0;
  Content content;
  uint64_t log_index = 0;
  uint64_t apply_tick = 0;
  // For kData: the generation that made the change, which sees it early.
  Generation author{};
  const Write* write = nullptr;
  // A state between two slices of one commit. Only the author sees it.
  bool is_intermediate = false;
};

struct Observation {
  using Predicate = std::function<bool(const Version&)>;

  Call call;
  ObjectKey key;
  std::string description;
  Predicate matches;
  // Replaces `matches` if the caller had writes to the file that were never
  // committed, so that no version shows what it saw.
  Predicate matches_with_lost_writes;
};

// Checks linearizability (P2, I8), with the log as the order of the mutations.
// A command is revealed by its acknowledgement, by any read of one of its
// values, or with any later command on one of its objects. A read must return a
// version that was applied before the read ended, and that is no older than any
// version that was revealed before the read started.
class History {
 public:
  uint64_t get_next_tick() { return ++tick_; }

  // Returns an invalid reference after the next add_version() on `key`.
  const Version& get_latest_version(const ObjectKey& key);
  void add_version(const ObjectKey& key, Version version);

  // Call these three when the call ends, or for a write when it starts.
  void add_observation(Observation observation);
  void add_acknowledgement(uint64_t log_index);
  void add_write(const Write& write);

  // Call it once, when the fate of every write is known.
  void check_observations(ViolationLog& violations);

 private:
  struct Object {
    std::vector<Version> versions{1};
    std::vector<const Write*> writes;
  };
  struct Command {
    uint64_t reveal_tick = kNoTick;
    // The log indexes of the versions that it replaced.
    std::vector<uint64_t> dependencies;
  };
  struct Acknowledgement {
    uint64_t tick;
    uint64_t log_index;
  };

  void reveal_command(uint64_t log_index, uint64_t tick);
  size_t find_oldest_allowed_version(const Object& object, const Call& call);
  void check_observation(const Observation& observation,
                         ViolationLog& violations);

  uint64_t tick_ = 0;
  std::map<ObjectKey, Object> objects_;
  std::map<uint64_t, Command> commands_;
  std::vector<Observation> observations_;
  std::vector<Acknowledgement> acknowledgements_;
};

}  // namespace arenafs
