#include "metadata/extended_attributes.h"

#include <utility>

namespace arenafs::metadata {
namespace {

// Every supported namespace sorts below this name.
constexpr const char* kNameUpperBound = "~";

}  // namespace

IteratorRange<Table<AttributeKey, std::string>::Map::const_iterator>
get_extended_attributes(const State& state, InodeId inode_id) {
  return state.extended_attributes.get_range({inode_id},
                                             {inode_id, kNameUpperBound});
}

size_t erase_extended_attributes(State& state, InodeId inode_id) {
  return state.extended_attributes.erase_range({inode_id},
                                               {inode_id, kNameUpperBound});
}

void store_extended_attribute(State& state, InodeRow& inode,
                              const AttributeKey& key,
                              std::optional<std::string> value) {
  if (value) {
    state.extended_attributes.put_row(key, std::move(*value));
  } else {
    state.extended_attributes.erase_row(key);
  }
  inode.has_extended_attributes =
      !get_extended_attributes(state, key.inode_id).empty();
}

void copy_extended_attributes(State& state, InodeId source_id,
                              InodeId target_id) {
  std::vector<std::pair<std::string, std::string>> attributes;
  for (const auto& [key, value] : get_extended_attributes(state, source_id))
    attributes.emplace_back(key.name, value);
  for (auto& [name, value] : attributes) {
    store_extended_attribute(state, state.inodes.edit_row(target_id),
                             {target_id, name}, std::move(value));
  }
}

void erase_file_capabilities(State& state, InodeId inode_id, InodeRow& inode) {
  if (!inode.has_extended_attributes) return;
  store_extended_attribute(state, inode, {inode_id, "security.capability"},
                           std::nullopt);
}

std::optional<Acl> find_acl(const State& state, const AttributeKey& key) {
  const std::string* value = state.extended_attributes.find_row(key);
  if (value == nullptr) return std::nullopt;
  return Acl::parse_value(*value).get_value();
}

}  // namespace arenafs::metadata
