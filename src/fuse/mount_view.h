#pragma once

#include "fuse/file_system.h"
#include "shared_tables/record_publisher.h"

namespace arenafs::fuse {

// The results that the kernel derives from this adapter's replies.
class MountView : public KernelView {
 public:
  explicit MountView(FileSystem& file_system) : file_system_(file_system) {}

  shared_cache::InodeValue convert_inode(
      const shared_cache::DomainCredentials& credentials,
      const proto::Attributes& attributes,
      const proto::QueryResult& result) const override;
  bool needs_kernel_status(const proto::Attributes& attributes) const override;
  std::optional<std::string> convert_listing(
      uint64_t inode_id, const proto::QueryResult& result) const override;

 private:
  FileSystem& file_system_;
};

}  // namespace arenafs::fuse
