#include "metadata_server/array/quarantine_extensions.h"

#include <algorithm>

#include "metadata/lun_routes.h"

namespace arenafs::metadata_server {

void QuarantineExtensions::inherit_extensions(const metadata::State& state,
                                              TimePoint now) {
  inheritance_expiry_ = now + kInheritanceTimeout;
  for (const auto& [lun_id, row] : state.luns.get_rows()) {
    const proto::Lun route = metadata::load_route(row);
    for (const proto::UnfencedWriter& writer : route.unfenced_writers()) {
      if (writer.is_attested_off() && !writer.path().is_fence_destructive())
        inherited_keys_.emplace(to_integer(lun_id), writer.incarnation());
    }
  }
}

void QuarantineExtensions::record_fence(const proto::Lun& lun,
                                        uint64_t incarnation, TimePoint now) {
  for (const proto::UnfencedWriter& writer : lun.unfenced_writers()) {
    if (writer.incarnation() != incarnation) continue;
    extensions_.try_emplace(
        {lun.lun_id(), incarnation},
        Extension{writer.path().server_name(), writer.path().identity(),
                  now + kDuration});
  }
}

void QuarantineExtensions::record_heartbeat(const std::string& server_name,
                                            const proto::WatchPaths::Path& path,
                                            TimePoint now) {
  if (!path.has_undrained_request()) return;
  for (auto& [key, extension] : extensions_) {
    if (key.first == path.lun_id() && extension.server_name == server_name &&
        extension.identity == path.identity()) {
      extension.expiry = now + kDuration;
    }
  }
}

void QuarantineExtensions::waive_extensions(const proto::Lun& lun) {
  for (const proto::UnfencedWriter& writer : lun.unfenced_writers())
    waived_keys_.emplace(lun.lun_id(), writer.incarnation());
}

void QuarantineExtensions::remove_fenced_writers(proto::Lun& lun) const {
  auto& writers = *lun.mutable_unfenced_writers();
  const auto is_fenced = [&](const proto::UnfencedWriter& writer) {
    return extensions_.contains({lun.lun_id(), writer.incarnation()});
  };
  writers.erase(std::remove_if(writers.begin(), writers.end(), is_fenced),
                writers.end());
}

metadata::LunSet QuarantineExtensions::list_luns() const {
  metadata::LunSet luns;
  for (const auto& [key, extension] : extensions_) luns.set(key.first);
  for (const Key& key : inherited_keys_) luns.set(key.first);
  return luns;
}

// An attestation applies to every unfenced writer with that name.
bool QuarantineExtensions::can_attest_server(
    const proto::Lun& lun, const std::string& server_name) const {
  return std::ranges::all_of(
      lun.unfenced_writers(), [&](const proto::UnfencedWriter& writer) {
        return writer.path().server_name() != server_name ||
               writer.is_attested_off() ||
               extensions_.contains({lun.lun_id(), writer.incarnation()});
      });
}

QuarantineExtensions::Plan QuarantineExtensions::plan_changes(
    const std::vector<proto::Lun>& luns, bool is_space_short, TimePoint now) {
  Plan plan;
  std::set<Key> current_keys;
  for (const proto::Lun& lun : luns) {
    for (const proto::UnfencedWriter& writer : lun.unfenced_writers()) {
      const Key key{lun.lun_id(), writer.incarnation()};
      current_keys.insert(key);
      const auto extension = extensions_.find(key);
      if (extension == extensions_.end()) continue;
      const std::string& server_name = writer.path().server_name();
      if (is_space_short || waived_keys_.contains(key) ||
          now >= extension->second.expiry) {
        plan.releases.push_back(key);
      } else if (!writer.is_attested_off() &&
                 can_attest_server(lun, server_name)) {
        proto::ChangeLunRoute& change = plan.attestations.emplace_back();
        change.set_lun_id(lun.lun_id());
        // Each new unfenced writer changes the incarnation.
        change.set_incarnation(lun.incarnation());
        change.set_attested_off(server_name);
      }
    }
  }
  std::erase_if(extensions_, [&](const auto& entry) {
    return !current_keys.contains(entry.first);
  });
  std::erase_if(waived_keys_,
                [&](const Key& key) { return !current_keys.contains(key); });
  std::erase_if(inherited_keys_, [&](const Key& key) {
    return now >= inheritance_expiry_ || !current_keys.contains(key);
  });
  return plan;
}

}  // namespace arenafs::metadata_server
