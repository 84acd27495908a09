#include "raft/format_identity.h"

#include "base/counter.h"
#include "base/store_epoch.h"

namespace arenafs::raft {

Task<Result<void>> FormatIdentity::load_from_log(LogStore& log_store,
                                                 const CoreState& state) {
  if (state.log.get_terms().get_base().index != 0) co_return {};
  const uint64_t last_index = state.configurations.get_committed_index();
  for (uint64_t index = 0; get_id() == 0 && index < last_index;) {
    wire::EntryBatch batch;
    batch.mutable_previous()->set_index(index);
    CO_RETURN_IF_ERROR(co_await log_store.read_entries(last_index, batch));
    for (const wire::Entry& entry : batch.entries()) {
      if (id_ == 0) id_ = application_.read_format_id(entry.command());
    }
    index = get_last_index(batch);
  }
  co_return {};
}

uint64_t FormatIdentity::get_id() {
  if (const uint64_t id = application_.get_format_id()) id_ = id;
  return id_;
}

Result<void> FormatIdentity::check_request(const CoreState& state,
                                           const std::string& sender_name,
                                           const wire::Request& request) {
  if (request.format_id() == 0 || get_id() == 0 || request.format_id() == id_)
    return {};
  // A restore replaces a store that was formatted without its LUNs, and has
  // therefore never served.
  if (state.get_configuration().witnesses().empty() &&
      get_store_epoch(request.term()) >
          get_store_epoch(state.log.get_last().term)) {
    return {};
  }
  COUNT_EVENT("raft.other_format_refused");
  return make_error(
      ErrorCode::kNotPermitted,
      "the directories of {} and {} come from different runs of "
      "`arenafs format`: restart the replica that has the earlier "
      "one with an empty directory",
      sender_name, state.name);
}

bool FormatIdentity::is_response_usable(const wire::Request& request,
                                        const wire::Response& response) {
  return request.format_id() == 0 || response.format_id() != 0 ||
         get_store_epoch(response.term()) <= get_store_epoch(request.term());
}

}  // namespace arenafs::raft
