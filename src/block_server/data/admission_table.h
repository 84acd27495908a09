#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/identifiers.h"
#include "base/range_set.h"
#include "base/result.h"
#include "protocol/metadata.pb.h"
#include "runtime/synchronization.h"

namespace arenafs::block {

// The range that a write targets, and the grant under which it was sent.
struct WriteTarget {
  GrantEpoch epoch;
  uint64_t address;
  uint64_t length;
};

// The identity and the rights that a request claims.
struct Claim {
  std::string_view member_name;
  Generation generation;
  // Absent for reads and flushes.
  std::optional<WriteTarget> write;
};

// The live generations and open grants of one LUN at one log index, and the
// requests in flight under each of them.
class AdmissionTable {
  // The requests in flight under one generation or one grant.
  struct Usage {
    uint64_t request_count = 0;
    // After the removal: the last log index at which the table held the entry.
    std::optional<uint64_t> last_valid_index;
  };

 public:
  // Counts a request as in flight until its destruction. Must not outlive the
  // table.
  class [[nodiscard]] Admission {
   public:
    Admission(Admission&&) noexcept = default;
    ~Admission();

   private:
    friend class AdmissionTable;
    Admission(AdmissionTable& table, std::shared_ptr<Usage> member_usage,
              std::shared_ptr<Usage> grant_usage);

    AdmissionTable& table_;
    std::shared_ptr<Usage> member_usage_;
    std::shared_ptr<Usage> grant_usage_;
  };

  // `drained` is notified when the end of a request may have advanced
  // get_drained_index().
  explicit AdmissionTable(Condition& drained) : drained_(drained) {}

  // Requires changes.log_index() >= get_log_index().
  void apply_changes(const proto::LunChanges& changes);

  uint64_t get_log_index() const { return log_index_; }
  // Returns the highest index up to which every fenced generation and revoked
  // grant has no request in flight.
  uint64_t get_drained_index() const;

  // Checks `claim` and counts the request in one step.
  //
  // Errors:
  //   kUnavailable:  the generation or the epoch is beyond get_log_index().
  //   kFenced:       the generation is not live.
  //   kAccessDenied: it belongs to another member.
  //   kStaleGrant:   the write is outside an open grant of the generation.
  Result<Admission> admit_request(const Claim& claim);

 private:
  struct Member {
    std::string name;
    std::shared_ptr<Usage> usage = std::make_shared<Usage>();
  };
  struct Grant {
    Generation generation{};
    RangeSet ranges;
    std::shared_ptr<Usage> usage = std::make_shared<Usage>();
  };

  void remove_unlisted_entries(const proto::LunChanges& changes);
  // Removes the entry `key`, if it exists, and starts to drain its requests.
  template <typename Map>
  void remove_entry(Map& entries, typename Map::key_type key);
  void end_request(Usage& usage);

  Condition& drained_;
  uint64_t log_index_ = 0;
  absl::flat_hash_map<Generation, Member> members_;
  absl::flat_hash_map<GrantEpoch, Grant> grants_;
  // The number of removed entries with requests in flight, by last_valid_index.
  std::map<uint64_t, uint64_t> draining_counts_;
};

}  // namespace arenafs::block
