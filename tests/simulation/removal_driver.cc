#include "tests/simulation/removal_driver.h"

#include "base/counter.h"
#include "client/extent_mover.h"
#include "tests/simulation/recorded_client.h"
#include "tests/simulation/scrub_checks.h"

namespace arenafs {
namespace {

constexpr int64_t kMaxConcurrentMoveCount = 2;

}  // namespace

RemovalDriver::RemovalDriver(Cluster& cluster)
    : cluster_(cluster),
      random_(cluster.get_simulation().get_random().get_next()) {
  schedule_operation();
}

void RemovalDriver::schedule_operation() {
  cluster_.get_simulation().schedule_after(random_.get_between(0s, 600ms),
                                           [this] {
                                             if (is_stopped_) return;
                                             start_operation();
                                             schedule_operation();
                                           });
}

void RemovalDriver::start_operation() {
  if (random_.get_bool(0.3)) send_backup_step(random_.get_bool());
  const std::vector<LunId> draining_ids = list_luns(/*is_draining=*/true);
  if (draining_ids.empty() || random_.get_bool(0.05)) {
    const std::vector<LunId> active_ids = list_luns(/*is_draining=*/false);
    if (active_ids.empty()) return;
    return send_step(proto::RemoveLuns::DRAIN,
                     random_.pick_element(active_ids));
  }
  const LunId lun_id = random_.pick_element(draining_ids);
  const std::vector<Node*> clients = cluster_.get_nodes(Role::kMount);
  Node& node = *random_.pick_element(clients);
  if (random_.get_bool(0.2)) {
    send_step(proto::RemoveLuns::CANCEL, lun_id);
  } else if (random_.get_bool(0.3)) {
    send_step(proto::RemoveLuns::FINISH, lun_id);
  } else if (node.is_running() &&
             move_marker_.use_count() <= kMaxConcurrentMoveCount) {
    cluster_.get_simulation().start_task(
        *node.process, move_extents(node.client->get_client(), lun_id));
  }
}

void RemovalDriver::send_step(proto::RemoveLuns::Step step, LunId lun_id) {
  proto::MetadataRequest request;
  proto::RemoveLuns& removal =
      *request.mutable_maintenance()->mutable_remove_luns();
  removal.set_step(step);
  removal.add_lun_ids(to_integer(lun_id));
  cluster_.send_admin_request(std::move(request));
}

void RemovalDriver::send_backup_step(bool is_complete) {
  proto::MetadataRequest request;
  if (is_complete) {
    request.mutable_record_backup();
  } else {
    request.mutable_scrub()->mutable_open_checkpoint()->set_is_backup(true);
  }
  cluster_.send_admin_request(std::move(request));
}

std::vector<LunId> RemovalDriver::list_luns(bool is_draining) const {
  std::vector<LunId> lun_ids;
  for (const auto& [lun_id, lun] :
       get_reference_tables(cluster_).luns.get_rows()) {
    if (lun.is_draining == is_draining) lun_ids.push_back(lun_id);
  }
  return lun_ids;
}

Task<Result<void>> RemovalDriver::move_extents(Client& client, LunId lun_id) {
  const std::shared_ptr<bool> marker = move_marker_;
  MoveSummary summary;
  const auto skip_wait = [](uint64_t) -> Task<void> { co_return; };
  co_return co_await move_lun_extents(client, lun_id, Cluster::kProgressTimeout,
                                      skip_wait, summary);
}

bool RemovalDriver::finish_run() {
  is_stopped_ = true;
  // The requests in progress end within this time.
  cluster_.get_simulation().advance_clock(5s);
  if (!get_reference_tables(cluster_).removed_luns.get_rows().empty())
    COUNT_EVENT("simulation.run_with_removed_lun");
  return cluster_.poll_until([&] {
    const std::vector<LunId> lun_ids = list_luns(/*is_draining=*/true);
    for (const LunId lun_id : lun_ids)
      send_step(proto::RemoveLuns::CANCEL, lun_id);
    const bool has_withheld_arena =
        !get_reference_tables(cluster_).indexes.backup_arenas.empty();
    if (has_withheld_arena) send_backup_step(random_.get_bool());
    return lun_ids.empty() && !has_withheld_arena &&
           move_marker_.use_count() == 1;
  });
}

}  // namespace arenafs
