#pragma once

#include "base/result.h"
#include "lun_fence/identity.pb.h"
#include "system/descriptor.h"

namespace arenafs::fence {

// Returns the fields that describe this process and its host.
Result<proto::WriterIdentity> identify_process(const std::string& server_name);

// Whether the process id of `target` is valid for `own`.
bool is_process_visible(const proto::WriterIdentity& own,
                        const proto::WriterIdentity& target);

// Returns a pidfd of `target`, and never of a later process with its id.
// kNotFound if it has exited. Requires is_process_visible().
Result<Descriptor> open_process(const proto::WriterIdentity& target);

// Whether `target` is a visible process that has exited, or ran in an earlier
// boot of this machine, which cannot have a clone.
bool has_process_ended(const proto::WriterIdentity& own,
                       const proto::WriterIdentity& target);

}  // namespace arenafs::fence
