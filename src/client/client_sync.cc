// The commit of all the client's files.
#include "client/client.h"
#include "client/components.h"

namespace arenafs {
namespace {

Task<Result<void>> commit_file(ClientComponents& client,
                               std::shared_ptr<OpenInode> inode) {
  CO_ASSIGN_OR_RETURN(Operation operation, client.membership.begin_operation());
  co_return co_await inode->writer->flush(operation, /*release=*/false);
}

}  // namespace

Task<Result<void>> Client::commit_all_writes() {
  ClientComponents& client = *components_;
  std::vector<Task<Result<void>>> commits;
  for (const auto& inode : client.inodes.list_written_inodes()) {
    if (inode->writer->get_pending_attributes()) {
      commits.push_back(commit_file(client, inode));
    }
  }
  const std::vector<Result<void>> results =
      co_await collect_all(client.runtime, std::move(commits));
  if (std::optional<Error> loss = client.losses.take_last_cause()) {
    co_return *loss;
  }
  for (const Result<void>& result : results) {
    if (result.has_error()) co_return result;
  }
  co_return {};
}

}  // namespace arenafs
