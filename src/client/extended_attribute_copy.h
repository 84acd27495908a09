#pragma once

#include <map>
#include <string>

#include "client/client.h"

namespace arenafs {

// Maps names to values.
using ExtendedAttributeMap = std::map<std::string, std::string>;

Task<Result<ExtendedAttributeMap>> read_attribute_map(
    Client& client, const proto::Attributes& inode);

// Gives `inode` exactly the extended attributes `expected`, and so also removes
// inherited ACLs. Returns whether it has changed any.
Task<Result<bool>> replace_extended_attributes(
    Client& client, const proto::Attributes& inode,
    const ExtendedAttributeMap& expected);

}  // namespace arenafs
