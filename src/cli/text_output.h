// The forms in which commands print values for people.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cli/command.h"

namespace arenafs {

// Returns four significant digits and a decimal unit, such as "1.5 GB".
std::string format_byte_count(uint64_t byte_count);

// Returns the name in this machine's user database, or else the number.
std::string get_user_name(uint32_t uid);

// Returns "file", "directory", "symlink" or "special".
const char* get_type_name(uint32_t mode);

// Returns the fields `keys` of each of `rows` in aligned columns under a
// heading. The columns from `first_numeric_index` on are aligned to the right.
// A null is printed as "-".
std::string format_table(const Json& rows, const std::vector<std::string>& keys,
                         size_t first_numeric_index = SIZE_MAX);

}  // namespace arenafs
