#include "client/session/own_mutations.h"

#include <functional>

namespace arenafs {
namespace {

class UpdateBuilder {
 public:
  explicit UpdateBuilder(MetadataCache& cache) : cache_(cache) {}

  // Attributes that were cached will be read again.
  void change_inode(uint64_t inode_id) {
    if (drop_inode(inode_id))
      add_key(*update_.mutable_prefetched_keys(), inode_id, "");
  }
  void add_entry(uint64_t parent_id, const std::string& name) {
    remove_entry(parent_id, name);
    add_key(*update_.mutable_prefetched_keys(), parent_id, name);
  }
  void remove_entry(uint64_t parent_id, const std::string& name) {
    change_inode(parent_id);
    const std::optional<InodeId> inode_id = cache_.find_entry(parent_id, name);
    if (!inode_id) return;
    add_key(*update_.mutable_dropped_keys(), parent_id, name);
    drop_inode(to_integer(*inode_id));
  }
  bool drop_inode(uint64_t inode_id) {
    if (!cache_.has_attributes(inode_id)) return false;
    add_key(*update_.mutable_dropped_keys(), inode_id, "");
    return true;
  }
  proto::CacheUpdate take_update() { return std::move(update_); }

 private:
  static void add_key(google::protobuf::RepeatedPtrField<proto::CacheKey>& keys,
                      uint64_t inode_id, const std::string& name) {
    for (const proto::CacheKey& key : keys) {
      if (key.inode_id() == inode_id && key.name() == name) return;
    }
    proto::CacheKey& key = *keys.Add();
    key.set_inode_id(inode_id);
    key.set_name(name);
  }

  MetadataCache& cache_;
  proto::CacheUpdate update_;
};

}  // namespace

proto::CacheUpdate plan_cache_update(const proto::Mutation& mutation,
                                     MetadataCache& cache) {
  UpdateBuilder builder(cache);
  if (mutation.has_create() && !mutation.create().is_unnamed()) {
    builder.add_entry(mutation.create().parent_id(), mutation.create().name());
  } else if (mutation.has_link()) {
    builder.drop_inode(mutation.link().inode_id());
    builder.add_entry(mutation.link().parent_id(), mutation.link().name());
  } else if (mutation.has_remove()) {
    builder.remove_entry(mutation.remove().parent_id(),
                         mutation.remove().name());
  } else if (mutation.has_rename()) {
    const proto::Rename& rename = mutation.rename();
    builder.remove_entry(rename.source_parent_id(), rename.source_name());
    builder.add_entry(rename.target_parent_id(), rename.target_name());
  } else if (mutation.has_set_attributes()) {
    builder.change_inode(mutation.set_attributes().inode_id());
  } else if (mutation.has_set_extended_attribute()) {
    builder.change_inode(mutation.set_extended_attribute().inode_id());
  } else if (mutation.commit().has_modification_time()) {
    builder.change_inode(mutation.commit().inode_id());
  }
  return builder.take_update();
}

bool DroppedKeyTable::is_cacheable(uint64_t inode_id, std::string_view name,
                                   uint64_t start_clock) const {
  const Slot& slot = slots_[get_slot_index(inode_id, name)];
  return slot.pending_count == 0 && slot.end_clock <= start_clock;
}

void DroppedKeyTable::record_recall(const proto::CacheKey& key,
                                    uint64_t notice_sequence) {
  slots_[get_slot_index(key.inode_id(), key.name())].recall_sequence =
      notice_sequence;
}

bool DroppedKeyTable::is_recalled_after(uint64_t inode_id,
                                        std::string_view name,
                                        uint64_t notice_sequence) const {
  return slots_[get_slot_index(inode_id, name)].recall_sequence >
         notice_sequence;
}

void DroppedKeyTable::clear_recalls() {
  for (Slot& slot : slots_) slot.recall_sequence = 0;
}

void DroppedKeyTable::begin_mutation(const proto::CacheUpdate& update) {
  for (const proto::CacheKey& key : update.dropped_keys()) {
    ++slots_[get_slot_index(key.inode_id(), key.name())].pending_count;
  }
}

void DroppedKeyTable::end_mutation(const proto::CacheUpdate& update) {
  for (const proto::CacheKey& key : update.dropped_keys()) {
    --slots_[get_slot_index(key.inode_id(), key.name())].pending_count;
  }
}

void DroppedKeyTable::reject_earlier_results(const proto::CacheUpdate& update) {
  ++clock_;
  for (const proto::CacheKey& key : update.dropped_keys()) {
    slots_[get_slot_index(key.inode_id(), key.name())].end_clock = clock_;
  }
}

// absl::Hash differs between processes, and a simulation must be repeatable.
size_t DroppedKeyTable::get_slot_index(uint64_t inode_id,
                                       std::string_view name) {
  return (inode_id + std::hash<std::string_view>()(name)) % kSlotCount;
}

}  // namespace arenafs
