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
  explicit ProcessFencer(std::string path) : path_(std::move(path)) {}

  Result<void> register_writer(proto::WriterIdentity& own,
                               uint64_t random_value) override;
  Result<void> fence_writer(const proto::WriterIdentity& own,
                            const proto::WriterIdentity& target) override;

 private:
  Result<void> lock_name(const std::string& server_name);
  Result<void> end_writer(const proto::WriterIdentity& own,
                          const proto::WriterIdentity& target) const;

  const std::string path_;
  // Holds the lock.
  std::optional<Descriptor> file_;
  std::optional<Descriptor> name_lock_;
};

}  // namespace arenafs::fence
