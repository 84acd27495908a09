#include "fuse/cached_replies.h"

#include "base/counter.h"
#include "client/session/session.h"
#include "client/session/snapshot_inodes.h"

namespace arenafs::fuse {
namespace {

// Returns null unless a query for the inode would be a hit in the cache.
SharedQueryResult find_leased_inode(Client& client, fuse_ino_t node) {
  if (client.get_membership().begin_operation().has_error()) return nullptr;
  return client.get_session().find_leased_result(
      make_inode_query(get_inode_id(node)));
}

void send_reply(FileSystem& file_system, absl::FunctionRef<void()> send) {
  COUNT_EVENT("fuse.cached_reply");
  file_system.runtime.get_event_loop().call_unlocked(CallDuration::kShort,
                                                     send);
}

}  // namespace

bool try_reply_origin_attributes(Request request, fuse_ino_t node) {
  FileSystem& file_system = request.get_file_system();
  const pid_t thread_id = request.get_context().pid;
  if (!file_system.origins.is_uninspected_origin(node) ||
      file_system.owners.is_updater(thread_id) ||
      is_snapshot_inode(get_inode_id(node))) {
    return false;
  }
  const SharedQueryResult cached = find_leased_inode(file_system.client, node);
  if (!cached) return false;
  const proto::Attributes& attributes = cached->attributes();
  file_system.kernel_inodes.observe_attributes(node, attributes);
  if (!file_system.kernel_inodes.is_refreshed(node) ||
      !file_system.directories.is_settled(node) ||
      file_system.entry_cache.observe_directory(attributes)) {
    return false;
  }
  file_system.timeouts.observe_request(thread_id);
  file_system.lookups.end_lookups(thread_id);
  file_system.directories.end_attempt(thread_id, node);
  file_system.origins.count_request(node);
  file_system.kernel_inodes.record_path_reply(node);
  const struct stat status = request.make_entry(attributes).attr;
  send_reply(file_system, [&] {
    fuse_reply_attr(request.get(), &status, /*attr_timeout=*/0.0);
  });
  return true;
}

bool try_reply_absent_acl(Request request, fuse_ino_t node) {
  FileSystem& file_system = request.get_file_system();
  if (file_system.attribute_cache.is_cached(node)) return false;
  const SharedQueryResult cached = find_leased_inode(file_system.client, node);
  if (!cached || cached->attributes().has_extended_attributes() ||
      file_system.kernel_inodes.can_use_mask_as_mode(
          node, cached->attributes().mode())) {
    return false;
  }
  // Keeps the kernel from caching the result.
  file_system.pages.invalidate_attributes(node);
  file_system.kernel_inodes.exchange_acl_flag(node, false);
  send_reply(file_system, [&] { fuse_reply_err(request.get(), ENODATA); });
  return true;
}

}  // namespace arenafs::fuse
