#pragma once

#include <cstdio>

namespace arenafs::preload {

// fseeko(3) of a read-only stream, without libc's read of the buffer from the
// kernel. Returns false if libc must get the call.
bool seek_input_stream(FILE* stream, off_t offset, int whence);

}  // namespace arenafs::preload
