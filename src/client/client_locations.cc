// The client's operations that track where directories are.
#include "client/client.h"
#include "client/components.h"

namespace arenafs {

void Client::set_entry_observer(EntryObserver& observer) {
  components_->session.set_entry_observer(observer);
}

bool Client::is_entry_leased(InodeId parent_id, const std::string& name,
                             InodeId inode_id) {
  return components_->session.find_entry(to_integer(parent_id), name) ==
         inode_id;
}

Task<Result<DirectoryLocation>> Client::locate_directory(InodeId inode_id) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const DirectoryPage own_page,
                        co_await list_directory(inode_id, UINT64_MAX));
    if (own_page.parent_id == inode_id) {
      co_return make_error(ErrorCode::kStaleInode, "inode_id={} was removed",
                           inode_id);
    }
    for (uint64_t cookie = 0;;) {
      Result<DirectoryPage> page =
          co_await list_directory(own_page.parent_id, cookie);
      if (page.has_error(ErrorCode::kStaleInode)) break;
      if (page.has_error()) co_return page.get_error();
      if (page.get_value().entries.empty()) break;
      for (const proto::DirectoryEntry& entry : page.get_value().entries) {
        if (InodeId{entry.inode_id()} == inode_id) {
          co_return DirectoryLocation{own_page.parent_id, entry.name()};
        }
        cookie = entry.cookie();
      }
    }
  }
}

}  // namespace arenafs
