#include "fuse/file_handles.h"

#include "fuse/lost_races.h"

namespace arenafs::fuse {

Task<Result<void>> look_up_handle(Request request, fuse_ino_t node,
                                  bool is_parent) {
  FileSystem& file_system = request.get_file_system();
  const pid_t thread_id = request.get_context().pid;
  // The daemon opens nodes only to update what the kernel has.
  if (is_own_thread(thread_id)) {
    co_return make_error(ErrorCode::kNotFound, "node={} was evicted", node);
  }
  InodeId inode_id = get_inode_id(node);
  if (is_parent) {
    CO_ASSIGN_OR_RETURN(const DirectoryPage page,
                        co_await file_system.client.list_directory(
                            inode_id, /*after_cookie=*/0));
    inode_id = page.parent_id;
  }
  CO_ASSIGN_OR_RETURN(
      const proto::Attributes attributes,
      convert_stale_to_absent(
          co_await file_system.client.get_attributes(inode_id)));
  const bool is_directory = S_ISDIR(attributes.mode());
  if (attributes.link_count() == 0 || (!is_directory && is_alias(node))) {
    co_return make_error(ErrorCode::kNotFound, "node={} has no name", node);
  }
  co_await file_system.buffered_io.prepare_attributes(attributes, thread_id);
  fuse_entry_param entry = request.make_entry(attributes);
  entry.ino = is_parent ? file_system.nodes.get_any_node(inode_id) : node;
  if (is_directory) {
    file_system.origins.report_file_handle();
    file_system.nodes.add_unnamed_lookup(entry.ino);
  }
  file_system.kernel_inodes.add_lookup(entry.ino, attributes);
  CO_RETURN_IF_ERROR(co_await request.update_entry(entry.ino, attributes));
  co_await request.reply(fuse_reply_entry, &entry);
  co_return {};
}

}  // namespace arenafs::fuse
