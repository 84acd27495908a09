// The benchmark's files:
//   /member-bench/files/dN/frame.INDEX.exr populated, with the uid INDEX
//   /member-bench/file-count               a symlink to their number
//   /member-bench/MEMBER/                  the output of one member
//   /member-bench/PREFIX-polled/           the directory of `poll`
#pragma once

#include <string>
#include <vector>

#include "client/client.h"

namespace arenafs::member_bench {

inline constexpr uint64_t kFilesPerDirectory = 1000;

struct FileTree {
  InodeId root_id{};
  InodeId files_id{};
  // Zero until `populate` has completed.
  uint64_t file_count = 0;
  std::vector<InodeId> directory_ids;
};

std::string get_directory_name(uint64_t directory_index);
std::string get_file_name(uint64_t file_index);
proto::Create make_file_request(InodeId parent_id, std::string name,
                                uint32_t uid);
proto::Remove make_remove_request(InodeId parent_id, std::string name);

// Returns the directory `name`, which it creates if necessary.
Task<Result<InodeId>> open_directory(Client& client, InodeId parent_id,
                                     std::string name);
Task<Result<std::vector<proto::DirectoryEntry>>> list_entries(
    Client& client, InodeId directory_id);
Task<Result<void>> remove_entries(Client& client, InodeId directory_id);

// Creates the top directories if necessary.
Task<Result<FileTree>> load_file_tree(Client& client);
Task<Result<void>> store_file_count(Client& client, const FileTree& tree,
                                    uint64_t file_count);

}  // namespace arenafs::member_bench
