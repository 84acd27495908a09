#pragma once

#include <cstdint>
#include <type_traits>

namespace arenafs {

// Distinct types prevent transposed arguments. Zero is never a valid inode,
// generation or epoch.

// Never reused.
enum class InodeId : uint64_t {};
// One membership of one node: the log index of its Join command.
enum class Generation : uint64_t {};
// The log index of the command that opened a grant.
enum class GrantEpoch : uint64_t {};
// The log index of the command that assigned a write lease.
enum class LeaseEpoch : uint64_t {};
// The position of a LUN in the address space, below kMaxLunCount.
enum class LunId : uint32_t {};

inline constexpr InodeId kRootInodeId{1};

template <typename Enum>
requires std::is_enum_v<Enum>
constexpr std::underlying_type_t<Enum> to_integer(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

// Lets fmt print every enumeration of this namespace as its integer.
template <typename Enum>
requires std::is_enum_v<Enum>
constexpr std::underlying_type_t<Enum> format_as(Enum value) {
  return to_integer(value);
}

// An address names one byte of the array: the LUN in the upper 12 bits and the
// byte offset within it in the lower 52. An arena or an extent is identified by
// the address of its first byte. No arena starts at offset 0.
inline constexpr int kLunOffsetBits = 52;
inline constexpr uint64_t kLunOffsetLimit = uint64_t{1} << kLunOffsetBits;
inline constexpr uint32_t kMaxLunCount = 1U << (64 - kLunOffsetBits);

constexpr uint64_t make_address(LunId lun_id, uint64_t offset) {
  return (uint64_t{to_integer(lun_id)} << kLunOffsetBits) | offset;
}
constexpr LunId get_lun_id(uint64_t address) {
  return static_cast<LunId>(address >> kLunOffsetBits);
}
constexpr uint64_t get_lun_offset(uint64_t address) {
  return address & (kLunOffsetLimit - 1);
}

}  // namespace arenafs
