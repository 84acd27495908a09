#pragma once

#include <optional>
#include <string>

#include "metadata/acl.h"
#include "metadata/state.h"

namespace arenafs::metadata {

// Returns the extended attributes of an inode, ordered by name.
IteratorRange<Table<AttributeKey, std::string>::Map::const_iterator>
get_extended_attributes(const State& state, InodeId inode_id);

// Erases all of them and returns their number. Leaves the inode's row alone.
size_t erase_extended_attributes(State& state, InodeId inode_id);

// Stores an attribute or, without `value`, removes it. `inode` is the mutable
// row of `key.inode_id`.
void store_extended_attribute(State& state, InodeRow& inode,
                              const AttributeKey& key,
                              std::optional<std::string> value);

// Gives an inode without attributes those of another.
void copy_extended_attributes(State& state, InodeId source_id,
                              InodeId target_id);

// Removes security.capability, as every change of a file's data must.
void erase_file_capabilities(State& state, InodeId inode_id, InodeRow& inode);

// Returns the ACL that is stored under `key`, if any.
std::optional<Acl> find_acl(const State& state, const AttributeKey& key);

}  // namespace arenafs::metadata
