#include "cli/mount_entries.h"

#include <libmount.h>

#include <memory>

#include "config/local_file.h"

namespace arenafs {

Result<std::vector<MountEntry>> read_mount_entries(
    const std::string& process_id) {
  const std::string path = fmt::format("/proc/{}/mountinfo", process_id);
  const std::unique_ptr<libmnt_table, decltype(&mnt_unref_table)> table(
      mnt_new_table_from_file(path.c_str()), mnt_unref_table);
  const std::unique_ptr<libmnt_iter, decltype(&mnt_free_iter)> iterator(
      mnt_new_iter(MNT_ITER_FORWARD), mnt_free_iter);
  if (!table || !iterator) return make_errno_error("read", path);
  const auto copy_field = [](const char* text) {
    return std::string(text == nullptr ? "" : text);
  };
  std::vector<MountEntry> entries;
  for (libmnt_fs* row = nullptr;
       mnt_table_next_fs(table.get(), iterator.get(), &row) == 0;) {
    entries.push_back({.root = copy_field(mnt_fs_get_root(row)),
                       .mount_point = copy_field(mnt_fs_get_target(row)),
                       .type = copy_field(mnt_fs_get_fstype(row)),
                       .source = copy_field(mnt_fs_get_source(row)),
                       .device = mnt_fs_get_devno(row)});
  }
  return entries;
}

}  // namespace arenafs
