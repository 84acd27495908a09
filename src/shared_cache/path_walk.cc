#include "shared_cache/path_walk.h"

#include <unistd.h>

#include <algorithm>
#include <climits>

#include "shared_cache/listing_cursor.h"

namespace arenafs::shared_cache {
namespace {

// Far below the kernel's limit, which also counts the links outside the mount.
constexpr size_t kMaxLinkCount = 8;

}  // namespace

WalkOutcome PathWalk::resolve_path(const TableReader& reader,
                                   uint64_t start_inode_id,
                                   std::string_view path, WalkOptions options) {
  reader_ = &reader;
  options_ = options;
  content = {};
  type_ = S_IFDIR;
  link_count_ = depth_ = names_size_ = 0;
  path_offset_ = path_.size();
  steps_[0] = {start_inode_id, 0};
  if (!prepend_path(path)) return outcome_;
  while (path_offset_ < path_.size()) {
    // Even a trailing slash requires a directory.
    if (type_ != S_IFDIR) return WalkOutcome::kUnsupported;
    const std::string_view rest = get_remaining_path();
    const size_t length = std::min(rest.find('/'), rest.size());
    path_offset_ += std::max<size_t>(length, 1);
    if (length > 0 &&
        !enter_component({rest.data(), length}, length == rest.size())) {
      return outcome_;
    }
  }
  return read_goal() ? WalkOutcome::kFound : outcome_;
}

bool PathWalk::read_record(const RecordKey& key, Record& record) {
  const std::optional<Record> found = reader_->find_record(key);
  if (found && found->retry_time_ns == 0) {
    record = *found;
    return true;
  }
  missing_key = key;
  retry_time_ns_ = found ? found->retry_time_ns : 0;
  return stop_walk(WalkOutcome::kMissingRecord);
}

bool PathWalk::read_inode(uint64_t inode_id) {
  Record record;
  if (!read_record({RecordKind::kInode, inode_id}, record)) return false;
  inode = record.copy_value<InodeValue>();
  return true;
}

bool PathWalk::read_entry(const RecordKey& key, bool is_last,
                          EntryValue& entry) {
  Record record;
  if (read_record(key, record)) {
    entry = record.copy_value<EntryValue>();
    return true;
  }
  const std::optional<Record> listing =
      reader_->find_record({RecordKind::kListing, key.inode_id});
  if (!listing || listing->retry_time_ns != 0 || key.name == kUnlistedName)
    return false;
  ListingCursor cursor(listing->value);
  if (!cursor.find_name(key.name)) return true;
  entry = cursor.entry;
  // Otherwise the walk needs the inode, which the lookup of its name fetches
  // together with those of the next names.
  return is_last && options_.goal == WalkGoal::kEntry && entry.type != S_IFLNK;
}

bool PathWalk::prepend_path(std::string_view prefix) {
  if (prefix.size() > path_offset_) return stop_walk(WalkOutcome::kUnsupported);
  path_offset_ -= prefix.size();
  std::copy(prefix.begin(), prefix.end(), path_.begin() + path_offset_);
  return true;
}

bool PathWalk::add_step(std::string_view name) {
  if (depth_ == kMaxPathDepth || name.size() > NAME_MAX ||
      names_size_ + name.size() >= names_.size()) {
    return stop_walk(WalkOutcome::kUnsupported);
  }
  steps_[++depth_] = {0, static_cast<uint16_t>(names_size_)};
  *std::copy(name.begin(), name.end(), names_.begin() + names_size_) = '\0';
  names_size_ += name.size() + 1;
  return true;
}

bool PathWalk::enter_component(std::string_view name, bool is_last) {
  const uint64_t parent_id = steps_[depth_].inode_id;
  if (!read_inode(parent_id)) return false;
  if ((inode.access & X_OK) == 0) return stop_walk(WalkOutcome::kUnsupported);
  if (name == ".") return true;
  if (name == "..") {
    if (depth_ == 0) return stop_walk(WalkOutcome::kUnsupported);
    --depth_;
    return true;
  }
  if (!add_step(name)) return false;
  if (is_last && options_.goal == WalkGoal::kParent) return true;

  EntryValue entry;
  if (!read_entry({RecordKind::kEntry, parent_id, name}, is_last, entry))
    return false;
  if (entry.inode_id == 0) return stop_walk(WalkOutcome::kAbsent);
  steps_[depth_].inode_id = entry.inode_id;
  type_ = entry.type;
  if (type_ != S_IFLNK || (is_last && !options_.follows_last_link)) return true;
  return follow_link();
}

bool PathWalk::follow_link() {
  // fs.protected_symlinks applies in a sticky directory.
  if (++link_count_ > kMaxLinkCount || (inode.status.st_mode & S_ISVTX) != 0) {
    return stop_walk(WalkOutcome::kUnsupported);
  }
  Record target;
  if (!read_record({RecordKind::kLinkTarget, steps_[depth_].inode_id},
                   target) ||
      !prepend_path(target.value)) {
    return false;
  }
  --depth_;
  type_ = S_IFDIR;
  if (target.value.empty()) return stop_walk(WalkOutcome::kUnsupported);
  return path_[path_offset_] != '/' || stop_walk(WalkOutcome::kAbsoluteLink);
}

bool PathWalk::read_goal() {
  const uint64_t inode_id = steps_[depth_].inode_id;
  RecordKind content_kind = RecordKind::kLinkTarget;
  switch (options_.goal) {
    case WalkGoal::kParent:
    case WalkGoal::kEntry:
      return true;
    case WalkGoal::kAccess:
      return read_inode(inode_id);
    case WalkGoal::kStatus:
      return read_inode(inode_id) &&
             (inode.has_status != 0 || stop_walk(WalkOutcome::kUnsupported));
    case WalkGoal::kLinkTarget:
      // No target is empty, so empty content stands for EINVAL.
      if (type_ != S_IFLNK) return true;
      break;
    case WalkGoal::kListing:
      if (type_ != S_IFDIR) return stop_walk(WalkOutcome::kUnsupported);
      if (!read_inode(inode_id)) return false;
      // The kernel lists not even "." in a removed directory.
      if ((inode.access & (R_OK | X_OK)) != (R_OK | X_OK) ||
          inode.status.st_nlink == 0) {
        return stop_walk(WalkOutcome::kUnsupported);
      }
      content_kind = RecordKind::kListing;
      break;
    default:
      return stop_walk(WalkOutcome::kUnsupported);
  }
  Record record;
  if (!read_record({content_kind, inode_id}, record)) return false;
  content = record.value;
  return true;
}

}  // namespace arenafs::shared_cache
