#include "metadata_server/array/retired_name_updates.h"

#include "metadata/members.h"
#include "metadata_server/array/array_watermark_store.h"
#include "net/channel.h"
#include "protocol/block.pb.h"
#include "protocol/limits.h"

namespace arenafs::metadata_server {
namespace {

constexpr Duration kUpdateInterval = 200ms;

using Names = std::set<std::string>;

// The list since its last change in this term.
struct ListVersion {
  Names names;
  uint64_t log_index;
  std::set<std::string> acknowledging_servers;
};

struct Updates {
  // Null at first: the LUNs can hold any list of an earlier term.
  std::shared_ptr<ListVersion> version;
  // By server name, and by its address or that of its relay.
  std::set<std::pair<std::string, std::string>> pending_calls;
};

Task<void> store_names(std::shared_ptr<LeaderTerm> term,
                       Credentials credentials, std::string server_name,
                       std::string address, bool is_relayed,
                       std::shared_ptr<Updates> updates,
                       std::shared_ptr<ListVersion> version) {
  proto::BlockRequest request;
  proto::RetiredNames& list = *request.mutable_store_retired_names();
  list.set_log_index(version->log_index);
  for (const std::string& name : version->names) list.add_names(name);
  Channel channel(term->runtime, credentials, address);
  const TimePoint deadline =
      term->runtime.get_time() + term->timers.operation_timeout;
  Task<Result<Reply<proto::BlockResponse>>> call =
      is_relayed ? ArrayWatermarkStore::call_relay(channel, server_name,
                                                   request, deadline)
                 : channel.call<proto::BlockResponse>(ServiceId::kBlock,
                                                      request, deadline);
  const auto reply = co_await call;
  updates->pending_calls.erase({server_name, address});
  if (reply.has_error() || version != updates->version) co_return;
  version->acknowledging_servers.insert(server_name);
  term->stored_retired_names = version->names;
}

}  // namespace

Task<void> run_retired_name_updates(std::shared_ptr<LeaderTerm> term,
                                    Credentials credentials) {
  const auto updates = std::make_shared<Updates>();
  std::shared_ptr<ListVersion>& version = updates->version;
  while (term->is_active()) {
    Names names = metadata::list_retired_names(*term->state.get_state());
    if (version == nullptr || version->names != names) {
      version = std::make_shared<ListVersion>(
          ListVersion{std::move(names), term->state.get_applied_index()});
      term->stored_retired_names.reset();
    }
    for (const auto& [name, address] :
         term->watermark_store.get_directory().list_addresses()) {
      if (version->acknowledging_servers.contains(name)) continue;
      const std::string relay_address =
          term->watermark_store.find_relay_address(name);
      const bool is_relayed = !relay_address.empty();
      const std::string& target = is_relayed ? relay_address : address;
      if (!updates->pending_calls.emplace(name, target).second) continue;
      term->runtime.spawn(store_names(term, credentials, name, target,
                                      is_relayed, updates, version));
    }
    co_await term->runtime.sleep_for(kUpdateInterval);
  }
}

}  // namespace arenafs::metadata_server
