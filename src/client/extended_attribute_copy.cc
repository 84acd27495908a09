#include "client/extended_attribute_copy.h"

namespace arenafs {

Task<Result<ExtendedAttributeMap>> read_attribute_map(
    Client& client, const proto::Attributes& inode) {
  ExtendedAttributeMap map;
  if (!inode.has_extended_attributes()) co_return std::move(map);
  CO_ASSIGN_OR_RETURN(
      const auto attributes,
      co_await client.get_extended_attributes(InodeId{inode.inode_id()}));
  for (const proto::ExtendedAttribute& attribute : attributes)
    map.emplace(attribute.name(), attribute.value());
  co_return std::move(map);
}

Task<Result<bool>> replace_extended_attributes(
    Client& client, const proto::Attributes& inode,
    const ExtendedAttributeMap& expected) {
  CO_ASSIGN_OR_RETURN(const ExtendedAttributeMap existing,
                      co_await read_attribute_map(client, inode));
  proto::SetExtendedAttribute update;
  update.set_inode_id(inode.inode_id());
  for (const auto& [name, value] : existing) {
    if (expected.contains(name)) continue;
    update.set_name(name);
    CO_RETURN_IF_ERROR(co_await client.set_extended_attribute(update));
  }
  for (const auto& [name, value] : expected) {
    if (existing.contains(name) && existing.at(name) == value) continue;
    update.set_name(name);
    update.set_value(value);
    CO_RETURN_IF_ERROR(co_await client.set_extended_attribute(update));
  }
  co_return existing != expected;
}

}  // namespace arenafs
