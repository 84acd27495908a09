#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/units.h"
#include "metadata/space.h"
#include "protocol/lun.pb.h"

namespace arenafs::metadata_server {

// A fence by a reservation relies on the storage: on an array that keeps its
// reservations, and that has ended the writes of a dead host. So
// the arenas that such a writer could write stay in quarantine after its fence,
// until it reports its own drain, kDuration has passed, or space is short.
//
// In the state, the writer stays in `unfenced_writers` with `is_attested_off`.
// Only this term knows of its fence, so the next leader orders it again.
class QuarantineExtensions {
 public:
  // Twice the longest usual command timeout of SCSI and NVMe hosts.
  static constexpr Duration kDuration = 120s;
  // A writer waits this long for other space.
  static constexpr Duration kShortageTimeout = 500ms;

  // A new leader repeats a fence after about 2 s.
  static constexpr Duration kInheritanceTimeout = 20s;

  struct Plan {
    // They let the fences of members be confirmed.
    std::vector<proto::ChangeLunRoute> attestations;
    // The incarnations whose quarantine ends, each with its LUN id.
    std::vector<std::pair<uint32_t, uint64_t>> releases;
  };

  // Call it at the start of the term. For kInheritanceTimeout, list_luns() also
  // has each LUN that can have had an extension under the earlier leader.
  void inherit_extensions(const metadata::State& state, TimePoint now);
  // Has no effect unless `incarnation` is an unfenced writer of `lun`.
  void record_fence(const proto::Lun& lun, uint64_t incarnation, TimePoint now);
  // Restarts kDuration if the writer of `path` reports an undrained request.
  void record_heartbeat(const std::string& server_name,
                        const proto::WatchPaths::Path& path, TimePoint now);
  // For `lun move --reuse-space`: no current unfenced writer of `lun` keeps its
  // arenas beyond its fence.
  void waive_extensions(const proto::Lun& lun);

  // Removes the writers whose fence has succeeded from `unfenced_writers`.
  void remove_fenced_writers(proto::Lun& lun) const;
  // Returns the LUNs that have an extension.
  metadata::LunSet list_luns() const;

  // `luns` are all those that have a route. Forgets the released writers.
  Plan plan_changes(const std::vector<proto::Lun>& luns, bool is_space_short,
                    TimePoint now);

 private:
  // A LUN id and an incarnation.
  using Key = std::pair<uint32_t, uint64_t>;

  struct Extension {
    std::string server_name;
    std::string identity;
    TimePoint expiry;
  };

  bool can_attest_server(const proto::Lun& lun,
                         const std::string& server_name) const;

  std::map<Key, Extension> extensions_;
  std::set<Key> waived_keys_;
  std::set<Key> inherited_keys_;
  TimePoint inheritance_expiry_{};
};

}  // namespace arenafs::metadata_server
