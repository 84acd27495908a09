#include "fuse/open_file_table.h"

#include "client/session/session.h"

namespace arenafs::fuse {

OpenFileTable::OpenFileTable(Runtime& runtime, Client& client)
    : runtime_(runtime), client_(client) {
  client_.get_session().add_cache_mirror(*this);
}

void OpenFileTable::begin_query(File& file) const {
  file = {.is_changed = false, .lapse_count = lapse_count_};
}

void OpenFileTable::end_query(File& file, const proto::Attributes& attributes) {
  const SharedQueryResult leased = client_.get_session().find_leased_result(
      make_inode_query(InodeId{attributes.inode_id()}));
  // Another size includes pending writes, which can be dropped.
  file.is_leased = leased && leased->attributes().size() == attributes.size();
  file.is_unlinked = attributes.link_count() == 0;
  file.size = attributes.size();
}

bool OpenFileTable::is_unchanged(const File& file) const {
  return !file.is_changed && runtime_.get_time() < lease_expiry_ &&
         (file.is_leased ||
          (file.is_unlinked && file.lapse_count == lapse_count_));
}

void OpenFileTable::record_change(InodeId inode_id) {
  if (const auto entry = files_.find(inode_id); entry != files_.end())
    entry->second.is_changed = true;
}

void OpenFileTable::drop_key(InodeId inode_id, const std::string& name) {
  if (name.empty()) record_change(inode_id);
}

void OpenFileTable::drop_all_keys() {
  for (auto& [inode_id, file] : files_) file.is_changed = true;
}

void OpenFileTable::set_lease_expiry(TimePoint expiry) {
  if (runtime_.get_time() >= lease_expiry_) ++lapse_count_;
  lease_expiry_ = expiry;
}

}  // namespace arenafs::fuse
