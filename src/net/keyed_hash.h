#pragma once

#include <initializer_list>
#include <string_view>

#include "net/credentials.h"

namespace arenafs {

// Returns the keyed BLAKE2b hash of `fields`. Field boundaries are hashed too.
Key compute_keyed_hash(const Key& key,
                       std::initializer_list<std::string_view> fields);

}  // namespace arenafs
