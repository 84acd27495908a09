#pragma once

#include <google/protobuf/message.h>

#include "simulation/random.h"

namespace arenafs::fuzz {

// Sets, clears, copies or moves a few random fields, at any depth.
void mutate_message(google::protobuf::Message& message, Random& random);

}  // namespace arenafs::fuzz
