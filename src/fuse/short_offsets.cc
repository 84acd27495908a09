#include "fuse/short_offsets.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include "system/descriptor.h"

namespace arenafs::fuse {

uint64_t ShortOffsets::get_offset(uint64_t cookie) {
  const auto [position, is_new] = offsets_.try_emplace(cookie, cookies_.size());
  if (is_new) cookies_.push_back(cookie);
  return position->second;
}

std::optional<uint64_t> ShortOffsets::find_cookie(uint64_t offset) const {
  if (offset >= cookies_.size()) return std::nullopt;
  return cookies_[offset];
}

bool is_32_bit_process(pid_t thread_id) {
  const std::string path = fmt::format("/proc/{}/auxv", thread_id);
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  // The vector starts with a small type and a nonzero value, of one word each.
  uint64_t first_bytes = 0;
  return read(file.get(), &first_bytes, sizeof(first_bytes)) > 0 &&
         first_bytes > UINT32_MAX;
}

}  // namespace arenafs::fuse
