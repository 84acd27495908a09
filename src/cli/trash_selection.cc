#include "cli/trash_selection.h"

#include <absl/container/flat_hash_set.h>
#include <sys/stat.h>

#include <algorithm>
#include <span>

#include "cli/text_output.h"

namespace arenafs {
namespace {

using enum TrashRestoreMode;
using Item = TrashSelection::Item;

bool is_directory(const proto::TrashEntry& entry) {
  return S_ISDIR(entry.attributes().mode());
}

// Only a restore replaces a file without being a member.
bool is_replaced_by_restore(const proto::TrashEntry& entry) {
  return entry.cause() == proto::TrashEntry::REPLACED &&
         entry.member_name().empty() && !entry.is_undone();
}

// Returns the newest entry of `node` that satisfies `predicate`, or null.
const proto::TrashEntry* find_newest_entry(const TrashNode& node,
                                           const auto& predicate) {
  const auto entry =
      std::find_if(node.entries.rbegin(), node.entries.rend(), predicate);
  return entry == node.entries.rend() ? nullptr : &*entry;
}

class TrashSelector {
 public:
  TrashSelector(const TrashTree& tree, const TrashRestoreOptions& options)
      : tree_(tree), options_(options) {}

  Result<TrashSelection> select_entries() {
    for (const TrashNode& node : tree_.nodes) add_live_directory(node);
    const Item newest = find_newest_item();
    if (newest.entry == nullptr) {
      return make_error(ErrorCode::kNotFound,
                        "the trash has no selected entry at or below {}: see "
                        "`arenafs trash list`",
                        format_json(tree_.nodes[tree_.top_index].path));
    }
    selection_.is_one_entry =
        options_.names_one_entry ||
        (newest.node_index == tree_.top_index && !is_directory(*newest.entry));
    if (!selection_.is_one_entry) {
      select_tree();
    } else if (options_.mode != kUndoReplacements ||
               is_replaced_by_restore(*newest.entry)) {
      add_item(newest.node_index, *newest.entry);
    }
    return std::move(selection_);
  }

 private:
  bool is_restorable(const proto::TrashEntry& entry) const {
    return !entry.is_restored() && options_.filter(entry);
  }

  Item find_newest_item() const {
    Item newest;
    for (size_t index = tree_.top_index; index < tree_.nodes.size(); ++index) {
      const proto::TrashEntry* entry = find_newest_entry(
          tree_.nodes[index],
          std::bind_front(&TrashSelector::is_restorable, this));
      if (entry && (!newest.entry || entry->id() > newest.entry->id()))
        newest = {index, entry};
    }
    return newest;
  }

  // An unfinished restore of it continues.
  void add_live_directory(const TrashNode& node) {
    if (!node.live_directory) return;
    directory_ids_.insert(node.live_directory->inode_id());
    for (const proto::TrashEntry& entry : node.entries) {
      if (entry.restored_inode_id() == node.live_directory->inode_id())
        directory_ids_.insert(entry.attributes().inode_id());
    }
  }

  bool has_selected_parent(const proto::TrashEntry& entry) const {
    return options_.includes_earlier_deletions ||
           directory_ids_.contains(entry.parent_id());
  }

  void select_tree() {
    for (std::vector<size_t> stack = {tree_.top_index}; !stack.empty();) {
      const size_t index = stack.back();
      stack.pop_back();
      select_node(index);
      const size_t sibling_count = stack.size();
      for (const auto& [name, child_index] : tree_.nodes[index].child_indexes)
        stack.push_back(child_index);
      std::ranges::reverse(std::span(stack).subspan(sibling_count));
    }
  }

  void select_node(size_t index) {
    const TrashNode& node = tree_.nodes[index];
    const bool is_top = index == tree_.top_index;
    const proto::TrashEntry* entry =
        find_newest_entry(node, [&](const proto::TrashEntry& candidate) {
          return candidate.restored_inode_id() != 0 ||
                 (options_.filter(candidate) &&
                  (is_top || has_selected_parent(candidate)));
        });
    if (entry && entry->restored_inode_id() != 0) return;
    if (options_.mode == kUndoReplacements) {
      if (entry && !entry->is_superseded() && is_replaced_by_restore(*entry))
        add_item(index, *entry);
      return;
    }
    // A restore has chosen another version.
    if (entry && entry->is_superseded() && (!is_top || node.live_directory))
      return;
    if (entry == nullptr || (!is_top && is_omitted(*entry))) {
      const auto is_pending = [&](const proto::TrashEntry& candidate) {
        return is_restorable(candidate) && !candidate.is_superseded();
      };
      if (entry || std::ranges::any_of(node.entries, is_pending))
        selection_.omitted_indexes.push_back(index);
      return;
    }
    if (is_directory(*entry))
      directory_ids_.insert(entry->attributes().inode_id());
    if (!entry->is_restored() &&
        (options_.mode == kKeepFiles || !is_replaced_by_restore(*entry))) {
      add_item(index, *entry);
    }
  }

  bool is_omitted(const proto::TrashEntry& entry) const {
    if (entry.is_temporary()) return true;
    if (options_.includes_earlier_deletions) return false;
    // A rename has taken the later version of an overwritten file away.
    return entry.precedes_removal() ||
           (entry.cause() != proto::TrashEntry::REMOVED &&
            !entry.is_name_in_use());
  }

  void add_item(size_t index, const proto::TrashEntry& entry) {
    const proto::TrashEntry* successor = find_newest_entry(
        tree_.nodes[index], [&](const proto::TrashEntry& other) {
          return &other != &entry && other.restored_inode_id() == 0 &&
                 (other.parent_id() == entry.parent_id() ||
                  has_selected_parent(other));
        });
    selection_.items.push_back(
        {index, &entry, successor == nullptr ? 0 : successor->id()});
  }

  const TrashTree& tree_;
  const TrashRestoreOptions& options_;
  // The live directories, and the deleted ones whose contents return.
  absl::flat_hash_set<uint64_t> directory_ids_;
  TrashSelection selection_;
};

}  // namespace

Result<TrashSelection> select_trash_entries(
    const TrashTree& tree, const TrashRestoreOptions& options) {
  return TrashSelector(tree, options).select_entries();
}

}  // namespace arenafs
