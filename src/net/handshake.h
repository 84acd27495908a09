#pragma once

#include <string>

#include "net/credentials.h"
#include "net/frame_reader.h"
#include "runtime/runtime.h"

// Mutual authentication by challenge and response; see handshake.proto. Both
// functions return kUnauthenticated if the sides differ in key, volume or wire
// version. To bound their duration, close `stream`, which `reader` reads.
namespace arenafs {

Task<Result<void>> authenticate_server(Runtime& runtime, Stream& stream,
                                       FrameReader& reader,
                                       const Credentials& credentials);

Task<Result<Principal>> authenticate_caller(Runtime& runtime, Stream& stream,
                                            FrameReader& reader,
                                            const Key& cluster_key,
                                            const std::string& volume_id);

}  // namespace arenafs
