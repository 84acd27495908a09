#include "cli/trash_tree.h"

#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/identifiers.h"
#include "metadata/directories.h"

namespace arenafs {
namespace {

class TrashTreeReader {
 public:
  explicit TrashTreeReader(AdminClient& client) : client_(client) {}

  Result<TrashTree> read_tree(const std::string& volume_path) {
    tree_.nodes.push_back({.path = "/"});
    proto::Attributes root;
    root.set_inode_id(to_integer(kRootInodeId));
    add_live_directory(0, root);
    const std::vector<std::string> names =
        absl::StrSplit(volume_path, '/', absl::SkipEmpty());
    for (const std::string& name : names) {
      const size_t parent_index = tree_.top_index;
      tree_.top_index = provide_node(parent_index, name);
      RETURN_IF_ERROR(list_directories(parent_index, name));
    }
    RETURN_IF_ERROR(list_directories(SIZE_MAX, /*name=*/""));
    for (TrashNode& node : tree_.nodes)
      std::ranges::sort(node.entries, {}, &proto::TrashEntry::id);
    return std::move(tree_);
  }

 private:
  // Lists the pending directories of the nodes up to `last_index`.
  Result<void> list_directories(size_t last_index, const std::string& name) {
    constexpr int kMaxDirectoryCount = 512;
    proto::TrashRequest request;
    request.mutable_list()->set_name(name);
    auto& directory_ids = *request.mutable_list()->mutable_directory_ids();
    while (true) {
      while (directory_ids.size() < kMaxDirectoryCount &&
             !pending_ids_.empty() &&
             pending_ids_.begin()->first <= last_index) {
        directory_ids.Add(pending_ids_.extract(pending_ids_.begin()).mapped());
      }
      if (directory_ids.empty()) return {};
      ASSIGN_OR_RETURN(proto::TrashResponse page,
                       send_trash_request(client_, request));
      add_page(page);
      directory_ids.erase(directory_ids.begin(),
                          directory_ids.begin() + page.listed_count());
      *request.mutable_list()->mutable_cursor() = page.cursor();
    }
  }

  void add_page(proto::TrashResponse& page) {
    const auto& indexes = tree_.directory_indexes;
    for (const auto& subdirectory : page.subdirectories()) {
      add_live_directory(provide_node(indexes.at(subdirectory.parent_id()),
                                      subdirectory.name()),
                         subdirectory.attributes());
    }
    for (proto::TrashEntry& entry : *page.mutable_entries()) {
      const size_t index =
          entry.restored_inode_id() != 0
              ? indexes.at(entry.restored_inode_id())
              : provide_node(indexes.at(entry.parent_id()), entry.name());
      if (S_ISDIR(entry.attributes().mode()) &&
          !add_directory(index, entry.attributes().inode_id())) {
        continue;
      }
      tree_.nodes[index].entries.push_back(std::move(entry));
    }
  }

  void add_live_directory(size_t index, const proto::Attributes& attributes) {
    if (add_directory(index, attributes.inode_id()))
      tree_.nodes[index].live_directory = attributes;
  }

  // Returns false if an earlier page had the directory, which has moved since.
  bool add_directory(size_t index, uint64_t inode_id) {
    if (!tree_.directory_indexes.emplace(inode_id, index).second) return false;
    pending_ids_.emplace(index, inode_id);
    return true;
  }

  size_t provide_node(size_t parent_index, const std::string& name) {
    TrashNode& parent = tree_.nodes[parent_index];
    const auto [child, is_new] =
        parent.child_indexes.try_emplace(name, tree_.nodes.size());
    if (is_new) {
      tree_.nodes.push_back(
          {parent_index, name,
           metadata::truncate_path((parent_index == 0 ? "" : parent.path) +
                                   "/" + name)});
    }
    return child->second;
  }

  AdminClient& client_;
  TrashTree tree_;
  // The directories that no request has named yet, by node index.
  std::multimap<size_t, uint64_t> pending_ids_;
};

}  // namespace

Result<TrashTree> fetch_trash_tree(AdminClient& client,
                                   const std::string& volume_path) {
  return TrashTreeReader(client).read_tree(volume_path);
}

Result<std::optional<proto::Attributes>> fetch_subdirectory(
    AdminClient& client, uint64_t parent_id, const std::string& name) {
  proto::TrashRequest request;
  proto::TrashRequest::List& list = *request.mutable_list();
  list.add_directory_ids(parent_id);
  list.set_name(name);
  // Skips the entries of the trash.
  list.mutable_cursor()->set_cookie(1);
  ASSIGN_OR_RETURN(const proto::TrashResponse page,
                   send_trash_request(client, std::move(request)));
  if (page.subdirectories().empty()) return std::optional<proto::Attributes>();
  return std::optional(page.subdirectories(0).attributes());
}

Result<proto::TrashResponse> send_trash_request(AdminClient& client,
                                                proto::TrashRequest request) {
  proto::MetadataRequest envelope;
  *envelope.mutable_trash() = std::move(request);
  ASSIGN_OR_RETURN(proto::MetadataResponse response,
                   client.call_leader(envelope));
  return std::move(*response.mutable_trash());
}

}  // namespace arenafs
