// How a process obtains its domain's memory from a mount daemon, and has
// records added to it. See docs/preload.md.
//
// Each request is a getxattr(2) of a directory, so the kernel shows the daemon
// the calling thread, and that it can reach that directory. The name is a
// prefix and two hexadecimal numbers.
#pragma once

#include <charconv>

#include "shared_cache/file_control.h"
#include "shared_cache/layout.h"
#include "shared_cache/path_walk.h"

namespace arenafs::shared_cache {

// The digit is the version of this file and of layout.h.
//
// On the root of a mount, with DescriptorTransfer::socket_id. The value is an
// Attachment.
inline constexpr std::string_view kAttachPrefix = "system.arenafs.attach3";
// On the start of a walk, with Attachment::token and the index of a
// FillRequest. The daemon publishes the records of that walk.
inline constexpr std::string_view kFillPrefix = "system.arenafs.fill3";

using RequestArguments = std::array<uint64_t, 2>;
using RequestName = std::array<char, 64>;

inline RequestName make_request_name(std::string_view prefix,
                                     const RequestArguments& arguments) {
  RequestName name{};
  char* end = name.data() + prefix.copy(name.data(), prefix.size());
  for (const uint64_t argument : arguments) {
    *end++ = '.';
    end = std::to_chars(end, &name.back(), argument, 16).ptr;
  }
  return name;
}

struct Attachment {
  // Of the Table and of the DomainMailbox.
  DescriptorTransfer transfer;
  // A secret of the domain's processes.
  uint64_t token = 0;
  // The mount's st_dev.
  uint64_t device = 0;
};

struct FillRequest {
  WalkGoal goal{};
  uint8_t follows_last_link = 0;
  uint16_t path_length = 0;
  std::array<char, kMaxPathLength> path;
};

// Every process of the domain can write it. A request that another one
// overwrites only sends its call to the kernel.
struct DomainMailbox {
  static constexpr size_t kRequestCount = 128;

  CallCounters counters;
  std::atomic<uint32_t> request_count;
  std::array<FillRequest, kRequestCount> requests;
};

}  // namespace arenafs::shared_cache
