#pragma once

#include <optional>

#include "lun_fence/fencer.h"
#include "system/descriptor.h"

namespace arenafs::fence {

// Fences a block server on the same machine by ending its process.
//
// Each writer locks one random byte of the LUN, and only the holder of such a
// lock is signalled. A copy of a cluster therefore never ends a server of the
// original, and an exit is also detected in another PID namespace.
class ProcessFencer : public Fencer {
 public:
  ProcessFencer(std::string path, bool is_direct)
      : path_(std::move(path)), is_direct_(is_direct) {}

  // Refuses storage on which a write can outlive its process.
  Result<void> register_writer(proto::WriterIdentity& own,
                               uint64_t random_value) override;
  Result<void> fence_writer(const proto::WriterIdentity& own,
                            const proto::WriterIdentity& target) override;

 protected:
  // Takes the locks, and adds their fields to `own`.
  Result<void> lock_identity(proto::WriterIdentity& own, uint64_t random_value);

 private:
  Result<void> lock_name(const std::string& server_name);
  Result<void> end_writer(const proto::WriterIdentity& own,
                          const proto::WriterIdentity& target) const;

  const std::string path_;
  const bool is_direct_;
  // Holds the lock.
  std::optional<Descriptor> file_;
  std::optional<Descriptor> name_lock_;
};

}  // namespace arenafs::fence
