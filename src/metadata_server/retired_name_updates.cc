#include "metadata_server/retired_name_updates.h"

#include "metadata/members.h"
#include "net/channel.h"
#include "protocol/block.pb.h"
#include "protocol/limits.h"
#include "raft/configuration.h"

namespace arenafs::metadata_server {
namespace {

constexpr Duration kUpdateInterval = 200ms;

using Names = std::set<std::string>;

struct WitnessProgress {
  // Initially empty. A list from an earlier term can then remain on the LUNs,
  // which at worst keeps an allowed name retired after a restore.
  Names stored_names;
  bool is_call_pending = false;
};

Task<void> store_names(std::shared_ptr<LeaderTerm> term,
                       Credentials credentials, std::string address,
                       proto::BlockRequest request,
                       std::shared_ptr<WitnessProgress> progress) {
  Channel channel(term->runtime, credentials, std::move(address));
  const auto reply = co_await channel.call<proto::BlockResponse>(
      ServiceId::kBlock, request,
      term->runtime.get_time() + term->timers.operation_timeout);
  progress->is_call_pending = false;
  if (reply.has_error()) co_return;
  const auto& names = request.store_retired_names().names();
  progress->stored_names = Names(names.begin(), names.end());
  term->stored_retired_names = progress->stored_names;
}

}  // namespace

Task<void> run_retired_name_updates(std::shared_ptr<LeaderTerm> term,
                                    Credentials credentials,
                                    AddressOverrides addresses) {
  std::map<std::string, std::shared_ptr<WitnessProgress>> witnesses;
  while (term->is_active()) {
    const Names names = metadata::list_retired_names(*term->state.get_state());
    for (const raft::GroupMember& witness : raft::list_witnesses(
             term->replica.get_configuration(), /*is_raise=*/true)) {
      std::shared_ptr<WitnessProgress>& progress = witnesses[witness.name];
      if (progress == nullptr) progress = std::make_shared<WitnessProgress>();
      addresses.forget_addresses(witness.name, witness.former_addresses);
      const std::string address =
          addresses.resolve_address(witness.name, witness.address);
      if (progress->is_call_pending || progress->stored_names == names ||
          !term->replica.is_log_verified()) {
        continue;
      }
      proto::BlockRequest request;
      proto::RetiredNames& list = *request.mutable_store_retired_names();
      list.set_log_index(term->state.get_applied_index());
      for (const std::string& name : names) list.add_names(name);
      progress->is_call_pending = true;
      term->runtime.spawn(store_names(term, credentials, address,
                                      std::move(request), progress));
    }
    co_await term->runtime.sleep_for(kUpdateInterval);
  }
}

}  // namespace arenafs::metadata_server
