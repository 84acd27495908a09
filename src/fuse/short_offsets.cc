#include "fuse/short_offsets.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <random>

#include "system/descriptor.h"

namespace arenafs::fuse {
namespace {

constexpr int kPrefixShift = 33;
constexpr uint64_t kFirstNumberedOffset = uint64_t{1} << 30;
constexpr uint64_t kNumberModulus = uint64_t{1} << 29;
// A directory with 16 million entries needs as many.
constexpr size_t kMaxCookieCount = 1 << 17;

}  // namespace

// An NFS client can keep a number from before a restart.
ShortOffsets::ShortOffsets() : next_number_(std::random_device()()) {}

uint64_t ShortOffsets::get_offset(uint64_t cookie, uint64_t next_cookie) {
  const uint64_t prefix = cookie >> kPrefixShift;
  if (is_short(prefix) && prefix != next_cookie >> kPrefixShift) return prefix;
  const uint64_t offset = kFirstNumberedOffset + next_number_ % kNumberModulus;
  const auto [position, is_new] = offsets_.try_emplace(cookie, offset);
  if (!is_new) return position->second;
  ++next_number_;
  cookies_.push_back(cookie);
  if (cookies_.size() > kMaxCookieCount) {
    offsets_.erase(cookies_.front());
    cookies_.pop_front();
  }
  return offset;
}

std::optional<uint64_t> ShortOffsets::find_cookie(uint64_t offset) const {
  if (offset < kFirstNumberedOffset) return ((offset + 1) << kPrefixShift) - 1;
  const uint64_t first_number = next_number_ - cookies_.size();
  const uint64_t index = (offset - first_number) % kNumberModulus;
  if (index >= cookies_.size()) return std::nullopt;
  return cookies_[index];
}

bool can_be_32_bit_process(pid_t thread_id) {
  const std::string path = fmt::format("/proc/{}/auxv", thread_id);
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  // The vector starts with a small type and a nonzero value, of one word each.
  uint64_t first_bytes = 0;
  return read(file.get(), &first_bytes, sizeof(first_bytes)) <= 0 ||
         first_bytes > UINT32_MAX;
}

}  // namespace arenafs::fuse
