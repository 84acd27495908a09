#include "tests/member_bench/file_tree.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <sys/stat.h>

namespace arenafs::member_bench {
namespace {

constexpr const char* kFileCountName = "file-count";

}  // namespace

std::string get_directory_name(uint64_t directory_index) {
  return absl::StrCat("d", directory_index);
}

std::string get_file_name(uint64_t file_index) {
  return absl::StrCat("frame.", absl::Dec(file_index, absl::kZeroPad9), ".exr");
}

proto::Create make_file_request(InodeId parent_id, std::string name,
                                uint32_t uid) {
  proto::Create request;
  request.set_parent_id(to_integer(parent_id));
  request.set_name(std::move(name));
  request.set_mode(S_IFREG | 0644);
  request.set_uid(uid);
  return request;
}

proto::Remove make_remove_request(InodeId parent_id, std::string name) {
  proto::Remove request;
  request.set_parent_id(to_integer(parent_id));
  request.set_name(std::move(name));
  return request;
}

Task<Result<InodeId>> open_directory(Client& client, InodeId parent_id,
                                     std::string name) {
  proto::Create request = make_file_request(parent_id, name, /*uid=*/0);
  request.set_mode(S_IFDIR | 0755);
  Result<proto::Attributes> result = co_await client.create_node(request);
  if (result.has_error(ErrorCode::kAlreadyExists)) {
    result = co_await client.look_up(parent_id, name);
  }
  if (result.has_error()) co_return result.get_error();
  co_return InodeId{result.get_value().inode_id()};
}

Task<Result<std::vector<proto::DirectoryEntry>>> list_entries(
    Client& client, InodeId directory_id) {
  std::vector<proto::DirectoryEntry> entries;
  while (true) {
    const uint64_t cookie = entries.empty() ? 0 : entries.back().cookie();
    CO_ASSIGN_OR_RETURN(const DirectoryPage page,
                        co_await client.list_directory(directory_id, cookie));
    if (page.entries.empty()) co_return std::move(entries);
    entries.insert(entries.end(), page.entries.begin(), page.entries.end());
  }
}

Task<Result<void>> remove_entries(Client& client, InodeId directory_id) {
  CO_ASSIGN_OR_RETURN(const std::vector<proto::DirectoryEntry> entries,
                      co_await list_entries(client, directory_id));
  for (const proto::DirectoryEntry& entry : entries) {
    CO_RETURN_IF_ERROR(co_await client.remove_entry(
        make_remove_request(directory_id, entry.name())));
  }
  co_return {};
}

Task<Result<FileTree>> load_file_tree(Client& client) {
  FileTree tree;
  CO_ASSIGN_OR_RETURN(tree.root_id, co_await open_directory(
                                        client, kRootInodeId, "member-bench"));
  CO_ASSIGN_OR_RETURN(tree.files_id,
                      co_await open_directory(client, tree.root_id, "files"));
  const Result<proto::Attributes> link =
      co_await client.look_up(tree.root_id, kFileCountName);
  if (link.has_error(ErrorCode::kNotFound)) co_return std::move(tree);
  if (link.has_error()) co_return link.get_error();
  const InodeId link_id{link.get_value().inode_id()};
  CO_ASSIGN_OR_RETURN(const std::string target,
                      co_await client.read_symlink(link_id));
  CO_ASSIGN_OR_RETURN(const std::vector<proto::DirectoryEntry> entries,
                      co_await list_entries(client, tree.files_id));

  bool is_valid = absl::SimpleAtoi(target, &tree.file_count) &&
                  tree.file_count <= entries.size() * kFilesPerDirectory;
  tree.directory_ids.resize(entries.size());
  for (const proto::DirectoryEntry& entry : entries) {
    uint64_t index = 0;
    is_valid = is_valid && absl::SimpleAtoi(entry.name().substr(1), &index) &&
               index < entries.size();
    if (is_valid) tree.directory_ids[index] = InodeId{entry.inode_id()};
  }
  if (!is_valid) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "/member-bench/files does not match {}={}",
                         kFileCountName, target);
  }
  co_return std::move(tree);
}

Task<Result<void>> store_file_count(Client& client, const FileTree& tree,
                                    uint64_t file_count) {
  if (tree.file_count > 0) {
    CO_RETURN_IF_ERROR(co_await client.remove_entry(
        make_remove_request(tree.root_id, kFileCountName)));
  }
  proto::Create request =
      make_file_request(tree.root_id, kFileCountName, /*uid=*/0);
  request.set_mode(S_IFLNK | 0777);
  request.set_symlink_target(std::to_string(file_count));
  CO_RETURN_IF_ERROR(co_await client.create_node(request));
  co_return {};
}

}  // namespace arenafs::member_bench
