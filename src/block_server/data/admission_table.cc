#include "block_server/data/admission_table.h"

#include <absl/container/flat_hash_set.h>

#include "base/counter.h"

namespace arenafs::block {
namespace {

template <typename Map>
absl::flat_hash_set<typename Map::key_type> get_keys(const Map& entries) {
  absl::flat_hash_set<typename Map::key_type> keys;
  for (const auto& entry : entries) keys.insert(entry.first);
  return keys;
}

Error make_catch_up_error(uint64_t required_index, uint64_t log_index) {
  return make_error(ErrorCode::kUnavailable,
                    "the request needs log_index={} and the LUN is at {}",
                    required_index, log_index);
}

}  // namespace

AdmissionTable::Admission::Admission(AdmissionTable& table,
                                     std::shared_ptr<Usage> member_usage,
                                     std::shared_ptr<Usage> grant_usage)
    : table_(table),
      member_usage_(std::move(member_usage)),
      grant_usage_(std::move(grant_usage)) {
  ++member_usage_->request_count;
  if (grant_usage_ != nullptr) ++grant_usage_->request_count;
}

AdmissionTable::Admission::~Admission() {
  if (member_usage_ != nullptr) table_.end_request(*member_usage_);
  if (grant_usage_ != nullptr) table_.end_request(*grant_usage_);
}

void AdmissionTable::end_request(Usage& usage) {
  if (--usage.request_count > 0 || !usage.last_valid_index) return;
  const auto draining = draining_counts_.find(*usage.last_valid_index);
  if (--draining->second > 0) return;
  draining_counts_.erase(draining);
  drained_.notify_all();
}

template <typename Map>
void AdmissionTable::remove_entry(Map& entries, typename Map::key_type key) {
  const auto entry = entries.find(key);
  if (entry == entries.end()) return;
  Usage& usage = *entry->second.usage;
  if (usage.request_count > 0) {
    COUNT_EVENT("block.drain_waited");
    usage.last_valid_index = log_index_;
    ++draining_counts_[log_index_];
  }
  entries.erase(entry);
}

// Entries that stay keep their counts. The order of removal has no effect.
void AdmissionTable::remove_unlisted_entries(const proto::LunChanges& changes) {
  auto generations = get_keys(members_);
  for (const auto& member : changes.live_members()) {
    generations.erase(Generation{member.generation()});
  }
  for (const Generation generation : generations) {
    remove_entry(members_, generation);
  }
  auto epochs = get_keys(grants_);
  for (const proto::Grant& grant : changes.opened_grants()) {
    epochs.erase(GrantEpoch{grant.epoch()});
  }
  for (const GrantEpoch epoch : epochs) remove_entry(grants_, epoch);
}

void AdmissionTable::apply_changes(const proto::LunChanges& changes) {
  CHECK(changes.log_index() >= log_index_);
  if (changes.is_complete()) remove_unlisted_entries(changes);
  for (const auto& member : changes.live_members()) {
    members_[Generation{member.generation()}].name = member.name();
  }
  for (const proto::Grant& opened : changes.opened_grants()) {
    Grant& grant = grants_[GrantEpoch{opened.epoch()}];
    grant.generation = Generation{opened.generation()};
    for (const proto::Range& range : opened.ranges()) {
      grant.ranges.insert(range.address(), range.length());
    }
  }
  for (const uint64_t generation : changes.fenced_generations()) {
    remove_entry(members_, Generation{generation});
  }
  for (const uint64_t epoch : changes.revoked_grant_epochs()) {
    remove_entry(grants_, GrantEpoch{epoch});
  }
  if (!changes.fenced_generations().empty()) {
    // The generation's count covers the requests under its grants.
    absl::erase_if(grants_, [this](const auto& grant) {
      return !members_.contains(grant.second.generation);
    });
  }
  log_index_ = changes.log_index();
}

uint64_t AdmissionTable::get_drained_index() const {
  return draining_counts_.empty() ? log_index_
                                  : draining_counts_.begin()->first;
}

Result<AdmissionTable::Admission> AdmissionTable::admit_request(
    const Claim& claim) {
  if (to_integer(claim.generation) > log_index_) {
    return make_catch_up_error(to_integer(claim.generation), log_index_);
  }
  const auto member = members_.find(claim.generation);
  if (member == members_.end()) {
    return make_error(ErrorCode::kFenced, "generation={} is fenced",
                      claim.generation);
  }
  if (member->second.name != claim.member_name) {
    return make_error(ErrorCode::kAccessDenied,
                      "generation={} does not belong to {}", claim.generation,
                      claim.member_name);
  }
  if (!claim.write) return Admission(*this, member->second.usage, nullptr);

  const WriteTarget& write = *claim.write;
  if (to_integer(write.epoch) > log_index_) {
    return make_catch_up_error(to_integer(write.epoch), log_index_);
  }
  const auto grant = grants_.find(write.epoch);
  if (grant == grants_.end() || grant->second.generation != claim.generation ||
      !grant->second.ranges.contains(write.address, write.length)) {
    return make_error(
        ErrorCode::kStaleGrant,
        "generation={} has no open grant_epoch={} for address={:#x} length={}",
        claim.generation, write.epoch, write.address, write.length);
  }
  return Admission(*this, member->second.usage, grant->second.usage);
}

}  // namespace arenafs::block
