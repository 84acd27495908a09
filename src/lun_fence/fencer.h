#pragma once

#include "base/result.h"
#include "lun_fence/identity.pb.h"

namespace arenafs::fence {

// One fence method, with the contract of LunFence. The calls block, and never
// overlap.
class Fencer {
 public:
  virtual ~Fencer() = default;

  // `own` describes this process. Adds the fields of the method.
  virtual Result<void> register_writer(proto::WriterIdentity& own,
                                       uint64_t random_value) = 0;
  virtual Result<void> fence_writer(const proto::WriterIdentity& own,
                                    const proto::WriterIdentity& target) = 0;
  // Only reservations can lose a registration.
  virtual Result<void> check_registration(
      const proto::WriterIdentity& /*own*/) {
    return {};
  }
};

}  // namespace arenafs::fence
