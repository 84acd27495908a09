#include "tests/simulation/file_system_model.h"

#include <sys/stat.h>

namespace arenafs {
namespace {

ObjectKey make_entry_key(uint64_t parent_id, const std::string& name) {
  return {ObjectKey::Kind::kEntry, InodeId{parent_id}, name};
}

}  // namespace

Write& FileSystemModel::add_write(Write write) {
  write.id = writes_.size() + 1;
  history_.add_write(writes_.emplace_back(write));
  return writes_.back();
}

const Write* FileSystemModel::find_write(uint32_t id) const {
  return id == 0 || id > writes_.size() ? nullptr : &writes_[id - 1];
}

TaggedMutation& FileSystemModel::add_mutation(Call call) {
  mutations_.push_back({call, static_cast<uint32_t>(mutations_.size() + 1)});
  return mutations_.back();
}

bool FileSystemModel::tag_link(const proto::Link& link, uint32_t tag) {
  return tags_by_link_.emplace(link.SerializeAsString(), tag).second;
}

uint64_t FileSystemModel::get_number(const ObjectKey& key) {
  return history_.get_latest_version(key).number;
}

void FileSystemModel::set_number(const ObjectKey& key, uint64_t number) {
  history_.add_version(key, {.number = number, .log_index = log_index_});
}

Content FileSystemModel::get_content(InodeId inode_id) {
  return history_.get_latest_version({Kind::kData, inode_id}).content;
}

void FileSystemModel::set_content(InodeId inode_id, Content content,
                                  const Write* write) {
  history_.add_version({Kind::kData, inode_id}, {.content = std::move(content),
                                                 .log_index = log_index_,
                                                 .author = generation_,
                                                 .write = write});
}

void FileSystemModel::add_links(uint64_t inode_id, int count) {
  if (!is_regular_file(InodeId{inode_id})) return;
  const ObjectKey key{Kind::kLinkCount, InodeId{inode_id}};
  set_number(key, get_number(key) + count);
}

void FileSystemModel::replace_entry(const ObjectKey& key, uint64_t inode_id) {
  add_links(get_number(key), -1);
  set_number(key, inode_id);
}

void FileSystemModel::expect_entry(const ObjectKey& key, bool is_present) {
  if ((get_number(key) != 0) == is_present) return;
  violations_.report(
      "I6: log_index={} succeeded although name={} has is_present={}",
      log_index_, key.name, !is_present);
}

const Call* FileSystemModel::resolve_tag(uint32_t tag) {
  if (tag == 0) return nullptr;
  TaggedMutation& mutation = mutations_.at(tag - 1);
  if (mutation.log_index != 0) {
    violations_.report("I6: tag={} took effect at log_index={} and at {}", tag,
                       mutation.log_index, log_index_);
  } else if (mutation.is_cancelled) {
    violations_.report(
        "P2: tag={} took effect at log_index={}, after its call had failed and "
        "generation={} had resumed",
        tag, log_index_, mutation.call.generation);
  }
  mutation.log_index = log_index_;
  return &mutation.call;
}

void FileSystemModel::check_write_order(InodeId inode_id, const Call& call) {
  uint64_t& latest_start_tick = latest_start_ticks_[inode_id];
  if (call.end_tick < latest_start_tick) {
    violations_.report(
        "P1: log_index={} commits a write to inode_id={} after a change that "
        "started when the write had ended",
        log_index_, inode_id);
  }
  latest_start_tick = std::max(latest_start_tick, call.start_tick);
}

void FileSystemModel::apply_create(const proto::Create& create,
                                   uint64_t inode_id) {
  resolve_tag(create.uid());
  const ObjectKey key = make_entry_key(create.parent_id(), create.name());
  expect_entry(key, false);
  if (S_ISREG(create.mode())) regular_files_.insert(InodeId{inode_id});
  set_number(key, inode_id);
  set_number({Kind::kOwner, InodeId{inode_id}}, create.uid());
  add_links(inode_id, 1);
}

void FileSystemModel::apply_link(const proto::Link& link) {
  resolve_tag(tags_by_link_.at(link.SerializeAsString()));
  const ObjectKey key = make_entry_key(link.parent_id(), link.name());
  expect_entry(key, false);
  set_number(key, link.inode_id());
  add_links(link.inode_id(), 1);
}

void FileSystemModel::apply_remove(const proto::Remove& remove) {
  resolve_tag(remove.uid());
  const ObjectKey key = make_entry_key(remove.parent_id(), remove.name());
  expect_entry(key, true);
  replace_entry(key, 0);
}

void FileSystemModel::apply_rename(const proto::Rename& rename) {
  resolve_tag(rename.uid());
  const ObjectKey source =
      make_entry_key(rename.source_parent_id(), rename.source_name());
  const ObjectKey target =
      make_entry_key(rename.target_parent_id(), rename.target_name());
  expect_entry(source, true);
  const uint64_t source_id = get_number(source);
  const uint64_t target_id = get_number(target);
  if (source_id == target_id) return;
  if (rename.exchange() || rename.no_replace()) {
    expect_entry(target, rename.exchange());
    set_number(source, target_id);
    set_number(target, source_id);
  } else {
    set_number(source, 0);
    replace_entry(target, source_id);
  }
}

void FileSystemModel::apply_set_attributes(
    const proto::SetAttributes& request) {
  const InodeId inode_id{request.inode_id()};
  const Call* call = resolve_tag(request.uid());
  if (request.has_uid()) set_number({Kind::kOwner, inode_id}, request.uid());
  if (!request.has_size()) return;
  // A call that has ended by now has an unknown outcome, and no order.
  if (call != nullptr && call->end_tick == kNoTick) {
    check_write_order(inode_id, *call);
  }
  Content content = get_content(inode_id);
  content.resize(request.size());
  array_.set_references(inode_id, content);
  set_content(inode_id, std::move(content), nullptr);
}

const Write* FileSystemModel::commit_run(InodeId inode_id, uint64_t offset,
                                         const Run& run, uint64_t file_size) {
  if (find_write(run.write_id) == nullptr) {
    violations_.report("P4: log_index={} commits bytes of no write",
                       log_index_);
    return nullptr;
  }
  Write& write = writes_[run.write_id - 1];
  if (!write.offset) write.offset = offset;
  const auto expect = [&](bool condition, std::string_view requirement) {
    if (condition) return;
    violations_.report(
        "P1: log_index={} commits write_id={} to inode_id={} at offset={}, but "
        "{}",
        log_index_, write.id, inode_id, offset, requirement);
  };
  expect(write.inode_id == inode_id && write.call.generation == generation_,
         "it belongs to another file or generation");
  expect(!write.is_rejected, "its call failed");
  expect(run.write_offset == write.committed_length,
         "its bytes are repeated or out of order");
  expect(offset == *write.offset + run.write_offset, "it had another offset");
  expect(!write.is_append || offset == file_size,
         "an append belongs at the end of the file");
  expect(write.previous == nullptr || write.previous->is_committed(),
         "an earlier write of its handle is missing");
  check_write_order(inode_id, write.call);
  write.committed_length += run.length;
  write.last_log_index = log_index_;
  return &write;
}

void FileSystemModel::apply_commit(const proto::Commit& commit,
                                   const proto::MutationResult& result) {
  const InodeId inode_id{commit.inode_id()};
  const bool is_compaction = !commit.replaced_slices().empty();
  const Content old_content = get_content(inode_id);
  Content content = old_content;
  std::map<uint64_t, Content> extents;
  const auto& skipped = result.skipped_slice_indexes();
  for (uint32_t index = 0; const proto::Slice& slice : commit.slices()) {
    if (std::binary_search(skipped.begin(), skipped.end(), index++)) continue;
    uint64_t offset = slice.file_offset();
    if (!slice.has_extent()) {
      const uint64_t length =
          content.get_slice(offset, slice.length()).get_size();
      if (length == 0) continue;
      content.overwrite(offset, Content(Run{.length = length}));
      if (!is_compaction) set_content(inode_id, content, nullptr);
      continue;
    }
    const auto [extent, is_new] = extents.try_emplace(slice.extent().address());
    if (is_new)
      extent->second = array_.commit_extent(generation_, slice.extent());
    const Content data =
        extent->second.get_slice(slice.extent_offset(), slice.length());
    for (const Run& run : data.get_runs()) {
      const uint64_t file_size = content.get_size();
      content.overwrite(offset, Content(run));
      if (!is_compaction) {
        set_content(inode_id, content,
                    commit_run(inode_id, offset, run, file_size));
      }
      offset += run.length;
    }
  }
  if (commit.minimum_size() > content.get_size() || is_compaction) {
    content.resize(std::max(content.get_size(), commit.minimum_size()));
    set_content(inode_id, content, nullptr);
  }
  if (is_compaction && !content.has_same_bytes(old_content)) {
    violations_.report("P1: the compaction at log_index={} changed inode_id={}",
                       log_index_, inode_id);
  }
  array_.set_references(inode_id, content);
}

void FileSystemModel::apply_copy(const proto::CopyRange& copy,
                                 uint64_t length) {
  if (length == 0) return;
  const InodeId target_id{copy.target_id()};
  Content content = get_content(target_id);
  content.overwrite(copy.target_offset(),
                    get_content(InodeId{copy.source_id()})
                        .get_slice(copy.source_offset(), length));
  array_.set_references(target_id, content);
  set_content(target_id, std::move(content), nullptr);
}

void FileSystemModel::apply_mutation(uint64_t log_index,
                                     const proto::Mutation& mutation,
                                     const proto::MutationResult& result) {
  log_index_ = log_index;
  generation_ = Generation{mutation.generation()};
  if (mutation.has_create()) {
    apply_create(mutation.create(), result.attributes().inode_id());
  } else if (mutation.has_link()) {
    apply_link(mutation.link());
  } else if (mutation.has_remove()) {
    apply_remove(mutation.remove());
  } else if (mutation.has_rename()) {
    apply_rename(mutation.rename());
  } else if (mutation.has_set_attributes()) {
    apply_set_attributes(mutation.set_attributes());
  } else if (mutation.has_set_extended_attribute()) {
    const auto& request = mutation.set_extended_attribute();
    const uint32_t tag = std::stoul(request.value());
    resolve_tag(tag);
    set_number({Kind::kExtendedAttribute, InodeId{request.inode_id()}}, tag);
  } else if (mutation.has_commit()) {
    if (!mutation.commit().is_close_report()) {
      apply_commit(mutation.commit(), result);
    }
    if (result.has_applied_update())
      apply_set_attributes(mutation.commit().attribute_update());
  } else if (mutation.has_copy_range()) {
    apply_copy(mutation.copy_range(), result.copied_length());
  }
}

void FileSystemModel::add_trashed_copy(uint64_t log_index, InodeId inode_id,
                                       InodeId copy_id) {
  log_index_ = log_index;
  generation_ = {};
  regular_files_.insert(copy_id);
  for (const Kind kind : {Kind::kOwner, Kind::kExtendedAttribute})
    set_number({kind, copy_id}, get_number({kind, inode_id}));
  set_content(copy_id, get_content(inode_id), nullptr);
  array_.set_references(copy_id, get_content(inode_id));
}

void FileSystemModel::apply_restore(
    uint64_t log_index, const proto::TrashCommand::Restore& restore) {
  log_index_ = log_index;
  const ObjectKey key = make_entry_key(restore.parent_id(), restore.name());
  if (get_number(key) == restore.inode_id()) return;
  if (!restore.replaces_file()) expect_entry(key, false);
  replace_entry(key, restore.inode_id());
  add_links(restore.inode_id(), 1);
}

void FileSystemModel::apply_reclaim(InodeId inode_id) {
  if (get_number({Kind::kLinkCount, inode_id}) == 0) {
    array_.set_references(inode_id, {});
  }
}

}  // namespace arenafs
