// Keeps the kernel's link count of a file with a name above zero.
//
// After a reply to UNLINK or RENAME, the kernel decrements its cached count,
// even if another reply has already reported the removal, or it has discarded
// those that reported another mount's link. At zero, link(2) gives ENOENT
// without a request. See journal/bug-link-gives-false-enoent.md.
#pragma once

#include "fuse/request.h"

namespace arenafs::fuse {

// Call it for each reply to a LOOKUP. `node` is zero unless it found a file.
void record_named_node(FileSystem& file_system,
                       const NodeTable::Location& location, fuse_ino_t node);

// Call it for the `attributes` of each reply. Returns whether the kernel can
// decrement their link count, so that it must cache one more.
bool observe_link_count(const Request& request,
                        const proto::Attributes& attributes);

// Makes the kernel cache nothing from the pending replies for `node`. stat(2)
// still returns their attributes.
Task<void> discard_pending_replies(FileSystem& file_system, fuse_ino_t node);

// Call it in a LOOKUP that has found `node`, with no suspension before
// observe_link_count(). Corrects the count if another mount has linked the file
// during the removal of what seemed to be its last name.
Task<void> verify_removal(Request request, fuse_ino_t node);

// An overlay revalidates the first name by which it has reached a file for each
// of the file's links, and gives ESTALE once that name is absent. For such a
// LOOKUP, whose true result is `found`, returns the entry of the file that had
// the name.
Task<std::optional<fuse_entry_param>> find_overlay_entry(
    Request request, const NodeTable::Location& location,
    const Result<proto::Attributes>& found);

// The removal or replacement of the name at `location`. Create it before the
// mutation.
class LinkRemoval {
 public:
  LinkRemoval(const Request& request, const NodeTable::Location& location);
  // Resumes `removal`, which has been applied.
  LinkRemoval(FileSystem& file_system, fuse_ino_t node,
              const RemovalTracker::Removal& removal);
  LinkRemoval(const LinkRemoval&) = delete;
  LinkRemoval& operator=(const LinkRemoval&) = delete;
  ~LinkRemoval();

  // Call it after the mutation, and before the reply.
  Task<void> refresh_link_count();
  // Call it after the reply.
  Task<void> wait_for_decrement();

 private:
  bool is_pending() const;

  FileSystem& file_system_;
  RemovalTracker& tracker_;
  // Zero if the kernel has no file at `location`.
  fuse_ino_t node_ = 0;
  RemovalTracker::Removal removal_;
  // Empty for a resumed removal.
  std::optional<NodeTable::Location> location_;
};

}  // namespace arenafs::fuse
