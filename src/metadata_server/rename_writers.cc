#include "metadata_server/rename_writers.h"

#include "base/counter.h"
#include "metadata/directories.h"
#include "metadata_server/leader_term.h"
#include "metadata_server/lease_releases.h"

namespace arenafs::metadata_server {
namespace {

constexpr Duration kRenewalPollInterval = 50ms;

bool has_failed_close(const LeaderTerm& term, InodeId inode_id,
                      LeaseEpoch epoch) {
  const auto entry = term.failed_close_epochs.find(inode_id);
  return entry != term.failed_close_epochs.end() && entry->second == epoch;
}

}  // namespace

std::vector<InodeId> list_leased_replacements(const LeaderTerm& term,
                                              const proto::Mutation& request) {
  const proto::Rename& rename = request.rename();
  if (!request.has_rename() || rename.no_replace()) return {};
  const auto state = term.state.get_state();
  const auto find_inode = [&](uint64_t parent_id, const std::string& name) {
    const auto slot = metadata::find_entry(*state, InodeId{parent_id}, name);
    return slot.has_error() ? InodeId{} : slot.get_value().inode_id;
  };
  const InodeId target_id =
      find_inode(rename.target_parent_id(), rename.target_name());
  if (target_id == InodeId{}) return {};
  std::vector<InodeId> inode_ids;
  for (const InodeId inode_id :
       {find_inode(rename.source_parent_id(), rename.source_name()),
        rename.exchange() ? target_id : InodeId{}}) {
    const auto* lease = state->write_leases.find_row(inode_id);
    if (lease != nullptr &&
        lease->generation != Generation{request.generation()}) {
      inode_ids.push_back(inode_id);
    }
  }
  return inode_ids;
}

void record_failed_close(LeaderTerm& term, const proto::Mutation& request) {
  const proto::ReportFailedClose& report = request.report_failed_close();
  if (!request.has_report_failed_close() ||
      report.kind() == proto::ReportFailedClose::FAILED_READ) {
    return;
  }
  const InodeId inode_id{report.inode_id()};
  const auto lease = term.state.find_write_lease(inode_id);
  if (lease && lease->generation == Generation{request.generation()})
    term.failed_close_epochs[inode_id] = lease->epoch;
}

Task<bool> wait_for_rename_writers(LeaderTerm& term, proto::Mutation& request,
                                   TimePoint deadline) {
  const std::vector<InodeId> inode_ids =
      list_leased_replacements(term, request);
  if (inode_ids.empty()) co_return false;
  COUNT_EVENT("metadata_server.rename_delayed");
  const TimePoint start_time = term.runtime.get_time();
  const auto has_silent_writer = [&](InodeId inode_id) {
    const auto lease = term.state.find_write_lease(inode_id);
    return lease &&
           (term.fences.get_renewal_time(lease->generation) < start_time ||
            has_failed_close(term, inode_id, lease->epoch));
  };
  co_await request_lease_releases(term, inode_ids);
  while (term.is_active() &&
         std::ranges::any_of(inode_ids, has_silent_writer)) {
    if (term.runtime.get_time() >= deadline) {
      request.set_has_silent_writer(true);
      co_return std::ranges::any_of(inode_ids, [&](InodeId inode_id) {
        if (!has_silent_writer(inode_id)) return false;
        const auto lease = term.state.find_write_lease(inode_id);
        return has_failed_close(term, inode_id, lease->epoch) ||
               term.fences.is_expired(lease->generation,
                                      term.runtime.get_time());
      });
    }
    co_await term.runtime.sleep_for(kRenewalPollInterval);
  }
  co_return false;
}

}  // namespace arenafs::metadata_server
