// The keys and rows of the tables. get_fields() lists what a snapshot stores,
// in order: changing a list requires a new kSnapshotVersion.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <tuple>

#include "base/identifiers.h"
#include "metadata/tables/compact_name.h"

namespace arenafs::metadata {

// clang-tidy 14 mistakes the 0 in a defaulted <=> for a null pointer.
// NOLINTBEGIN(modernize-use-nullptr)

struct Time {
  int64_t seconds = 0;
  uint32_t nanoseconds = 0;

  static constexpr auto get_fields() {
    return std::tuple(&Time::seconds, &Time::nanoseconds);
  }
};

struct InodeRow {
  uint64_t size = 0;
  uint64_t mapped_bytes = 0;
  uint64_t data_version = 0;
  // A directory has none, and stores Attributes.acl_version here.
  uint64_t device_number = 0;
  Time access_time;
  Time modification_time;
  Time change_time;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t link_count = 0;
  uint16_t mode = 0;
  bool has_extended_attributes = false;
  // Reclaim has begun, so slices are missing and nobody may use the inode.
  bool is_reclaiming = false;

  static constexpr auto get_fields() {
    return std::tuple(
        &InodeRow::size, &InodeRow::mapped_bytes, &InodeRow::data_version,
        &InodeRow::device_number, &InodeRow::access_time,
        &InodeRow::modification_time, &InodeRow::change_time, &InodeRow::uid,
        &InodeRow::gid, &InodeRow::link_count, &InodeRow::mode,
        &InodeRow::has_extended_attributes, &InodeRow::is_reclaiming);
  }
};

struct EntryKey {
  InodeId parent_id{};
  // A keyed hash of the name, whose low bits distinguish collisions.
  uint64_t cookie = 0;

  auto operator<=>(const EntryKey&) const = default;
  static constexpr auto get_fields() {
    return std::tuple(&EntryKey::parent_id, &EntryKey::cookie);
  }
};

struct EntryRow {
  InodeId inode_id{};
  // The S_IFMT bits.
  uint16_t file_type = 0;
  CompactName name;

  static constexpr auto get_fields() {
    return std::tuple(&EntryRow::inode_id, &EntryRow::file_type,
                      &EntryRow::name);
  }
};

// The arithmetic is modulo 2^64.
struct Totals {
  uint64_t used_bytes = 0;
  // Every type of inode but directories.
  uint64_t file_count = 0;
  uint64_t directory_count = 0;
  // Files without links that were under a quota. The fields above omit them.
  uint64_t unlinked_bytes = 0;
  uint64_t unlinked_file_count = 0;

  uint64_t get_inode_count() const { return file_count + directory_count; }
  Totals operator-() const {
    return {-used_bytes, -file_count, -directory_count, -unlinked_bytes,
            -unlinked_file_count};
  }
  void operator+=(const Totals& other) {
    used_bytes += other.used_bytes;
    file_count += other.file_count;
    directory_count += other.directory_count;
    unlinked_bytes += other.unlinked_bytes;
    unlinked_file_count += other.unlinked_file_count;
  }
  bool operator==(const Totals&) const = default;
  static constexpr auto get_fields() {
    return std::tuple(&Totals::used_bytes, &Totals::file_count,
                      &Totals::directory_count);
  }
  static constexpr auto get_version_5_fields() {
    return std::tuple(&Totals::unlinked_bytes, &Totals::unlinked_file_count);
  }
};

// The latest deletions in a directory. See trash/removals.h.
struct RemovalRow {
  // The log index at which a recursive removal began. Zero if the last deletion
  // was part of none.
  uint64_t first_id = 0;
  // The highest among the removed inodes that were not temporary.
  InodeId newest_inode_id{};

  static constexpr auto get_fields() {
    return std::tuple(&RemovalRow::first_id, &RemovalRow::newest_inode_id);
  }
};

struct DirectoryRow {
  // Zero for the root.
  InodeId parent_id{};
  // Of the subtree, without the directory itself.
  Totals totals;
  RemovalRow removal;
  // Identifies the member and the thread of the last deletion.
  uint64_t last_remover_id = 0;

  static constexpr auto get_fields() {
    return std::tuple(&DirectoryRow::parent_id, &DirectoryRow::totals);
  }
  static constexpr auto get_version_9_fields() {
    return std::tuple(&DirectoryRow::removal, &DirectoryRow::last_remover_id);
  }
};

// At most one of the two is kNoQuotaLimit.
struct QuotaRow {
  uint64_t byte_limit = 0;
  uint64_t inode_limit = 0;

  static constexpr auto get_fields() {
    return std::tuple(&QuotaRow::byte_limit, &QuotaRow::inode_limit);
  }
};

struct AttributeKey {
  InodeId inode_id{};
  std::string name;

  auto operator<=>(const AttributeKey&) const = default;
  static constexpr auto get_fields() {
    return std::tuple(&AttributeKey::inode_id, &AttributeKey::name);
  }
};

struct SliceKey {
  InodeId inode_id{};
  uint64_t file_offset = 0;

  auto operator<=>(const SliceKey&) const = default;
  static constexpr auto get_fields() {
    return std::tuple(&SliceKey::inode_id, &SliceKey::file_offset);
  }
};

struct SliceRow {
  uint64_t extent_address = 0;
  uint32_t extent_offset = 0;
  uint32_t length = 0;

  static constexpr auto get_fields() {
    return std::tuple(&SliceRow::extent_address, &SliceRow::extent_offset,
                      &SliceRow::length);
  }
};

struct ExtentRow {
  uint64_t nonce = 0;
  uint64_t root_checksum = 0;
  // The number of slices.
  uint64_t reference_count = 0;
  uint32_t data_length = 0;
  // The total length of those slices, modulo 2^32. It only guides compaction.
  uint32_t referenced_length = 0;
  // The log index of the command that added it.
  uint64_t commit_index = 0;

  static constexpr auto get_fields() {
    return std::tuple(&ExtentRow::nonce, &ExtentRow::root_checksum,
                      &ExtentRow::reference_count, &ExtentRow::data_length,
                      &ExtentRow::referenced_length, &ExtentRow::commit_index);
  }
};

struct InodeLink {
  InodeId inode_id{};
  EntryKey entry;

  auto operator<=>(const InodeLink&) const = default;
  static constexpr auto get_fields() {
    return std::tuple(&InodeLink::inode_id, &InodeLink::entry);
  }
};

struct ExtentOwner {
  uint64_t extent_address = 0;
  SliceKey slice;

  auto operator<=>(const ExtentOwner&) const = default;
  static constexpr auto get_fields() {
    return std::tuple(&ExtentOwner::extent_address, &ExtentOwner::slice);
  }
};

// The row of a table that is a set of keys.
struct EmptyRow {
  static constexpr auto get_fields() { return std::tuple(); }
};

struct FindingKey {
  uint64_t extent_address = 0;
  uint32_t extent_offset = 0;

  auto operator<=>(const FindingKey&) const = default;
  static constexpr auto get_fields() {
    return std::tuple(&FindingKey::extent_address, &FindingKey::extent_offset);
  }
};

struct FindingRow {
  uint32_t length = 0;
  Time time;
  // A proto::DamageKind.
  uint32_t kind = 0;
  // The log index of the command that opened it.
  uint64_t report_index = 0;
  // From a scrubber. A reader's range can include undamaged blocks.
  bool is_confirmed = false;

  static constexpr auto get_fields() {
    return std::tuple(&FindingRow::length, &FindingRow::time, &FindingRow::kind,
                      &FindingRow::report_index, &FindingRow::is_confirmed);
  }
};

// The progress of the current pass on one LUN.
struct ScrubCursorRow {
  // The LUN offset at which the pass started and will end.
  uint64_t origin_offset = 0;
  // The distance from there, which wraps around at kLunOffsetLimit.
  uint64_t position = 0;
  // The pass has verified the LUN already, and does not wait for it again.
  bool is_repetition = false;

  static constexpr auto get_fields() {
    return std::tuple(&ScrubCursorRow::origin_offset,
                      &ScrubCursorRow::position);
  }
  static constexpr auto get_version_4_fields() {
    return std::tuple(&ScrubCursorRow::is_repetition);
  }
};

// The fields without a comment are those of proto::ScrubStatus.
struct ScrubRow {
  uint64_t bytes_per_second = 1'500'000'000;
  uint64_t interval_seconds = 600;
  uint64_t pass_id = 0;
  uint64_t completed_pass_id = 0;
  uint64_t completed_pass_count = 0;
  uint64_t total_bytes = 0;
  uint64_t verified_bytes = 0;
  uint64_t reclaimed_bytes = 0;
  Time start_time;
  Time end_time;
  // The end of the latest metadata check.
  Time check_time;
  // The time and the verified bytes at the last start, resumption or new cap.
  Time rate_start_time;
  uint64_t rate_start_bytes = 0;
  bool is_paused = false;
  bool is_check_pending = false;
  // The log index of the latest StartRound.
  uint64_t repetition_index = 0;
  // When the pass last advanced at a normal rate, and the bytes verified since.
  Time progress_time;
  uint64_t progress_bytes = 0;

  static constexpr auto get_fields() {
    return std::tuple(&ScrubRow::bytes_per_second, &ScrubRow::interval_seconds,
                      &ScrubRow::pass_id, &ScrubRow::completed_pass_id,
                      &ScrubRow::completed_pass_count, &ScrubRow::total_bytes,
                      &ScrubRow::verified_bytes, &ScrubRow::reclaimed_bytes,
                      &ScrubRow::start_time, &ScrubRow::end_time,
                      &ScrubRow::check_time, &ScrubRow::rate_start_time,
                      &ScrubRow::rate_start_bytes, &ScrubRow::is_paused,
                      &ScrubRow::is_check_pending);
  }
  static constexpr auto get_version_4_fields() {
    return std::tuple(&ScrubRow::repetition_index, &ScrubRow::progress_time,
                      &ScrubRow::progress_bytes);
  }
};

// Outlasts the bounded log of events, for alerts.
struct EventSummaryRow {
  uint64_t failed_close_count = 0;
  Time last_fence_time;
  Time last_failed_close_time;
  Time last_backup_time;
  // The stored events of each EventClass but the first.
  uint64_t lost_write_event_count = 0;
  uint64_t refused_write_event_count = 0;
  uint64_t failed_read_event_count = 0;
  // The log index of the latest checkpoint that a backup has opened.
  uint64_t last_backup_index = 0;
  // That of the latest one whose backup is recorded as complete.
  uint64_t completed_backup_index = 0;

  static constexpr auto get_fields() {
    return std::tuple(&EventSummaryRow::failed_close_count,
                      &EventSummaryRow::last_fence_time,
                      &EventSummaryRow::last_failed_close_time,
                      &EventSummaryRow::last_backup_time);
  }
  static constexpr auto get_version_4_fields() {
    return std::tuple(&EventSummaryRow::lost_write_event_count,
                      &EventSummaryRow::refused_write_event_count,
                      &EventSummaryRow::failed_read_event_count,
                      &EventSummaryRow::last_backup_index);
  }
  static constexpr auto get_version_9_fields() {
    return std::tuple(&EventSummaryRow::completed_backup_index);
  }
};

struct LunRow {
  uint64_t uuid = 0;
  uint64_t first_arena_offset = 0;
  uint64_t arena_size = 0;
  uint64_t arena_count = 0;
  std::string server_name;
  std::string server_address;
  uint64_t incarnation = 0;
  // The LUN enforces every fence and revocation up to this log index.
  uint64_t confirmed_index = 0;
  // The arenas from this index on were never granted and have no rows.
  uint64_t touched_arena_count = 0;
  // The footprints of its extents.
  uint64_t used_bytes = 0;
  GrantEpoch last_grant_epoch{};
  // The LUN has not registered since a restore.
  bool awaits_adoption = false;
  // The server of `incarnation` has stopped cleanly.
  bool is_released = false;
  bool has_moved = false;
  // The ServerHost of the server.
  uint64_t machine_id = 0;
  uint64_t boot_id = 0;
  uint64_t lock_id = 0;
  // Lun.former_addresses, each followed by a newline.
  std::string former_addresses;
  // See lun_routes.h.
  std::string route;
  bool is_draining = false;

  static constexpr auto get_fields() {
    return std::tuple(&LunRow::uuid, &LunRow::first_arena_offset,
                      &LunRow::arena_size, &LunRow::arena_count,
                      &LunRow::server_name, &LunRow::server_address,
                      &LunRow::incarnation, &LunRow::confirmed_index,
                      &LunRow::touched_arena_count, &LunRow::used_bytes,
                      &LunRow::last_grant_epoch, &LunRow::awaits_adoption,
                      &LunRow::is_released, &LunRow::has_moved);
  }
  static constexpr auto get_version_4_fields() {
    return std::tuple(&LunRow::machine_id, &LunRow::boot_id, &LunRow::lock_id,
                      &LunRow::former_addresses);
  }
  static constexpr auto get_version_7_fields() {
    return std::tuple(&LunRow::route);
  }
  static constexpr auto get_version_8_fields() {
    return std::tuple(&LunRow::is_draining);
  }
};

struct ArenaRow {
  // The bytes outside extents: in the free map or unused in a grant.
  uint64_t free_bytes = 0;
  GrantEpoch last_grant_epoch{};
  // Unless zero, the arena gets no new grant, because the block server of this
  // incarnation may still write to it. kMaxUint64 stands for several.
  uint64_t undrained_incarnation = 0;
  // Unless zero, the log index of the latest move that freed blocks of a
  // backup here. See backup_arenas.h.
  uint64_t move_index = 0;

  static constexpr auto get_fields() {
    return std::tuple(&ArenaRow::free_bytes, &ArenaRow::last_grant_epoch);
  }
  static constexpr auto get_version_4_fields() {
    return std::tuple(&ArenaRow::undrained_incarnation);
  }
  static constexpr auto get_version_9_fields() {
    return std::tuple(&ArenaRow::move_index);
  }
};

struct GrantRow {
  Generation generation{};
  GrantEpoch epoch{};
  // The log index of the revocation. Zero while the grant is open.
  uint64_t revocation_index = 0;
  // It only guides the choice of later grants.
  Time open_time;

  static constexpr auto get_fields() {
    return std::tuple(&GrantRow::generation, &GrantRow::epoch,
                      &GrantRow::revocation_index, &GrantRow::open_time);
  }
};

struct MemberRow {
  std::string name;
  uint32_t role = 0;
  uint64_t process_id = 0;
  uint64_t join_id = 0;
  // The process from which this one took the name.
  uint64_t replaced_process_id = 0;
  // Lower sequences have no retry records.
  uint64_t first_pending_sequence = 0;
  // Lower sequences without a retry record are refused.
  uint64_t barrier_sequence = 0;
  uint64_t retry_record_count = 0;
  // The log index of the fence. Zero while the member is live.
  uint64_t fence_index = 0;
  uint64_t fence_event_id = 0;
  bool has_left = false;
  bool is_released = false;
  bool is_confirmed = false;
  // The name may not join again. Only in its latest generation.
  bool is_name_retired = false;

  static constexpr auto get_fields() {
    return std::tuple(
        &MemberRow::name, &MemberRow::role, &MemberRow::process_id,
        &MemberRow::join_id, &MemberRow::replaced_process_id,
        &MemberRow::first_pending_sequence, &MemberRow::barrier_sequence,
        &MemberRow::retry_record_count, &MemberRow::fence_index,
        &MemberRow::fence_event_id, &MemberRow::has_left,
        &MemberRow::is_released, &MemberRow::is_confirmed,
        &MemberRow::is_name_retired);
  }
};

struct RetryKey {
  Generation generation{};
  uint64_t sequence = 0;

  auto operator<=>(const RetryKey&) const = default;
  static constexpr auto get_fields() {
    return std::tuple(&RetryKey::generation, &RetryKey::sequence);
  }
};

struct WriteLeaseRow {
  Generation generation{};
  LeaseEpoch epoch{};
  // See Attributes.time_update_ns.
  int64_t time_update_ns = 0;
  // The applied bytes of an unfinished commit. See commit_steps.h.
  uint64_t partial_commit_length = 0;

  static constexpr auto get_fields() {
    return std::tuple(&WriteLeaseRow::generation, &WriteLeaseRow::epoch);
  }
  static constexpr auto get_version_5_fields() {
    return std::tuple(&WriteLeaseRow::time_update_ns,
                      &WriteLeaseRow::partial_commit_length);
  }
};

struct LockKey {
  InodeId inode_id{};
  Generation generation{};
  uint64_t owner = 0;
  bool is_flock = false;
  uint64_t first_offset = 0;

  auto operator<=>(const LockKey&) const = default;
  static constexpr auto get_fields() {
    return std::tuple(&LockKey::inode_id, &LockKey::generation, &LockKey::owner,
                      &LockKey::is_flock, &LockKey::first_offset);
  }
};

struct LockRow {
  uint64_t last_offset = 0;
  uint32_t pid = 0;
  bool is_exclusive = false;
  uint64_t pid_namespace_id = 0;

  static constexpr auto get_fields() {
    return std::tuple(&LockRow::last_offset, &LockRow::pid,
                      &LockRow::is_exclusive);
  }
  static constexpr auto get_version_5_fields() {
    return std::tuple(&LockRow::pid_namespace_id);
  }
};

// The values that exist once.
struct Globals {
  uint64_t applied_index = 0;
  // Empty before the first command.
  std::string name_hash_key;
  InodeId last_inode_id{};
  uint64_t last_event_id = 0;
  uint64_t last_fence_index = 0;
  uint64_t confirmed_fence_count = 0;
  uint64_t capacity_bytes = 0;
  // The footprints of all extents.
  uint64_t used_bytes = 0;
  ScrubRow scrub;
  EventSummaryRow event_summary;
  // From the latest RecordLeaseDurations.
  uint64_t membership_lease_ns = 0;
  uint64_t cache_lease_ns = 0;

  static constexpr auto get_fields() {
    return std::tuple(&Globals::applied_index, &Globals::name_hash_key,
                      &Globals::last_inode_id, &Globals::last_event_id,
                      &Globals::last_fence_index,
                      &Globals::confirmed_fence_count, &Globals::capacity_bytes,
                      &Globals::used_bytes, &Globals::scrub,
                      &Globals::event_summary);
  }
  static constexpr auto get_version_4_fields() {
    return std::tuple(&Globals::membership_lease_ns, &Globals::cache_lease_ns);
  }
};

// NOLINTEND(modernize-use-nullptr)

}  // namespace arenafs::metadata
