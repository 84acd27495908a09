#include "tests/simulation/trash_driver.h"

#include <sys/stat.h>

#include <iterator>

#include "metadata/state.h"
#include "tests/simulation/scrub_checks.h"

namespace arenafs {

TrashDriver::TrashDriver(Cluster& cluster)
    : cluster_(cluster),
      random_(cluster.get_simulation().get_random().get_next()) {
  schedule_restore();
}

void TrashDriver::schedule_restore() {
  cluster_.get_simulation().schedule_after(random_.get_between(0s, 300ms),
                                           [this] {
                                             if (is_stopped_) return;
                                             request_restore();
                                             schedule_restore();
                                           });
}

void TrashDriver::request_restore() {
  const metadata::State& state = get_reference_tables(cluster_);
  const auto& entries = state.trash_entries.get_rows();
  if (entries.empty()) return;
  // The restore of the newest entry races with the reclaim of its file.
  const auto& [id, row] = *std::next(
      entries.begin(), random_.get_bool() ? entries.size() - 1
                                          : random_.get_below(entries.size()));
  if (!S_ISREG(state.inodes.get_row(row.inode_id).mode)) return;
  proto::MetadataRequest request;
  proto::TrashCommand::Restore& restore =
      *request.mutable_trash()->mutable_command()->mutable_restore();
  restore.set_id(to_integer(id));
  restore.set_inode_id(to_integer(row.inode_id));
  restore.set_parent_id(to_integer(row.parent_id));
  restore.set_name(row.name);
  restore.set_replaces_file(random_.get_bool());
  cluster_.send_admin_request(std::move(request));
}

}  // namespace arenafs
