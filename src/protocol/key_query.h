#pragma once

#include "protocol/metadata.pb.h"

namespace arenafs {

// Returns the query whose result `key` stands for.
inline proto::Query make_key_query(const proto::CacheKey& key) {
  proto::Query query;
  if (key.name().empty()) {
    query.mutable_get_inode()->set_inode_id(key.inode_id());
  } else {
    query.mutable_lookup()->set_parent_id(key.inode_id());
    query.mutable_lookup()->set_name(key.name());
  }
  return query;
}

}  // namespace arenafs
