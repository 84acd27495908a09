#include "metadata/child_usage.h"

#include <absl/container/btree_map.h>
#include <sys/stat.h>

#include "metadata/directories.h"
#include "metadata/directory_totals.h"
#include "metadata/quotas.h"

namespace arenafs::metadata {
namespace {

// Takes about 1 ms with cold caches.
constexpr size_t kEntriesPerPage = 1024;

// One of a file's names in its charged directory counts.
bool is_charged_link(const State& state, InodeId inode_id,
                     const InodeRow& inode, const EntryKey& key) {
  return S_ISDIR(inode.mode) || inode.link_count == 1 ||
         (find_charged_directory(state, inode_id) == key.parent_id &&
          get_links(state, inode_id, key.parent_id).begin()->first.entry ==
              key);
}

}  // namespace

Result<proto::ChildUsage> list_child_usage(
    const State& state, const proto::QuotaRequest::ListChildren& request) {
  const InodeId parent_id{request.inode_id()};
  RETURN_IF_ERROR(find_directory(state, parent_id));
  proto::ChildUsage page;
  absl::btree_map<uint32_t, proto::ChildUsage::User> users;
  size_t entry_count = 0;
  for (const auto& [key, entry] : state.entries.get_range(
           {parent_id, request.first_cookie()}, {parent_id, kMaxUint64})) {
    if (entry_count++ == kEntriesPerPage) {
      page.set_next_cookie(key.cookie);
      break;
    }
    if (S_ISDIR(entry.file_type)) {
      proto::DirectoryUsage& usage = *page.add_directories();
      ASSIGN_OR_RETURN(usage, get_directory_usage(state, entry.inode_id));
      usage.set_path(std::string(entry.name.get_text()));
    }
    if (!request.with_users()) continue;
    const InodeRow& inode = state.inodes.get_row(entry.inode_id);
    if (!is_charged_link(state, entry.inode_id, inode, key)) continue;
    proto::ChildUsage::User& user = users[inode.uid];
    user.set_uid(inode.uid);
    if (S_ISDIR(inode.mode)) {
      user.set_directory_count(user.directory_count() + 1);
    } else {
      user.set_file_count(user.file_count() + 1);
      user.set_used_bytes(user.used_bytes() + inode.mapped_bytes);
    }
  }
  for (auto& [uid, user] : users) *page.add_users() = std::move(user);
  return page;
}

}  // namespace arenafs::metadata
