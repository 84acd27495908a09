// The daemon's side of kAttachCommand and kLoadCommand.
#pragma once

#include "fuse/request.h"
#include "shared_cache/file_control.h"

namespace arenafs::fuse {

// These reply to the ioctl, or return an error.
Task<Result<void>> attach_block_cache(Request request, OpenHandle& handle,
                                      shared_cache::AttachArgument argument);
Task<Result<void>> load_blocks(Request request, OpenHandle& handle,
                               shared_cache::LoadArgument argument);

}  // namespace arenafs::fuse
