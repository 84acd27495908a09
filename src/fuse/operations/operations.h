#pragma once

#include <fuse_lowlevel.h>

#include "fuse/request.h"

// Each add_ function fills in the callbacks of one source file. The session's
// user data must be a FileSystem.
namespace arenafs::fuse {

void add_name_operations(fuse_lowlevel_ops& operations);
void add_attribute_operations(fuse_lowlevel_ops& operations);
void add_extended_attribute_operations(fuse_lowlevel_ops& operations);
void add_directory_operations(fuse_lowlevel_ops& operations);
void add_open_operations(fuse_lowlevel_ops& operations);
void add_data_operations(fuse_lowlevel_ops& operations);
void add_ioctl_operations(fuse_lowlevel_ops& operations);
void add_lock_operations(fuse_lowlevel_ops& operations);

// Returns the request that creates an inode for the caller of `request`.
Task<Result<proto::Create>> make_create(Request request, fuse_ino_t parent,
                                        std::string name, mode_t mode);

// Returns kNoAttribute if the inode has no attribute `name`.
Task<Result<std::string>> read_extended_attribute(Client& client,
                                                  InodeId inode_id,
                                                  std::string_view name);

}  // namespace arenafs::fuse
