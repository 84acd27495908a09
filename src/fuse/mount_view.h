#pragma once

#include "shared_tables/record_publisher.h"

namespace arenafs::fuse {

// The results that the kernel derives from this adapter's replies.
class MountView : public KernelView {
 public:
  shared_cache::InodeValue convert_inode(
      const shared_cache::DomainCredentials& credentials,
      const proto::Attributes& attributes,
      const proto::QueryResult& result) const override;
  std::optional<std::string> convert_listing(
      uint64_t inode_id, const proto::QueryResult& result) const override;
};

}  // namespace arenafs::fuse
