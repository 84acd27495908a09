// The values of fuse_file_info::fh, which the kernel keeps across a takeover.
// One is the address of its handle, and a tag of the daemon that has opened it.
// A process serves one mount.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

namespace arenafs::fuse {

struct OpenHandle;

struct HandleIds {
  static constexpr int kAddressBitCount = 48;

  uint64_t make_id(const OpenHandle& handle) const {
    return uint64_t{tag} << kAddressBitCount |
           reinterpret_cast<uint64_t>(&handle);
  }
  OpenHandle& get_handle(uint64_t id) const {
    if (id >> kAddressBitCount != tag) return *inherited_handles.at(id);
    return *reinterpret_cast<OpenHandle*>(id ^ uint64_t{tag}
                                                   << kAddressBitCount);
  }

  // Both are constant while requests are served.
  uint16_t tag = 0;
  absl::flat_hash_map<uint64_t, OpenHandle*> inherited_handles;
};

inline HandleIds handle_ids;

}  // namespace arenafs::fuse
