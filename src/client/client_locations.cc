// The client's operations that track where directories are.
#include "client/client.h"
#include "client/components.h"
#include "protocol/own_entry_cookie.h"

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
  CO_ASSIGN_OR_RETURN(const Operation operation,
                      components_->membership.begin_operation());
  proto::Query query;
  query.mutable_list_directory()->set_inode_id(to_integer(inode_id));
  query.mutable_list_directory()->set_after_cookie(kOwnEntryCookie);
  CO_ASSIGN_OR_RETURN(const SharedQueryResult result,
                      co_await components_->session.fetch(operation, query));
  if (result->entries().empty()) {
    co_return make_error(ErrorCode::kStaleInode, "inode_id={} was removed",
                         inode_id);
  }
  co_return DirectoryLocation{InodeId{result->parent_id()},
                              result->entries(0).name()};
}

}  // namespace arenafs
