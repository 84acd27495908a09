#include "history/model.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <utility>

namespace arenafs::history {
namespace {

using Step = Cursor::Step;

constexpr uint64_t kAllResults = UINT64_MAX;

Cursor get_cursor_after_open(const Operation& operation, InodeId inode) {
  if (!operation.transfer) return {Step::kDone};
  return {.step = Step::kTransfer, .inode = inode};
}

uint32_t get_created_mode(const Record& record) {
  if (record.kind() == Record::SYMLINK) return S_IFLNK | ACCESSPERMS;
  return (record.kind() == Record::MKDIR ? S_IFDIR : S_IFREG) | record.mode();
}

// Collects the results of an observation that match an inode.
class ResultMask {
 public:
  // The results after the 63rd share the last bit.
  void add_result(bool matches) {
    if (!matches) mask_ &= ~(uint64_t{1} << std::min(count_, 63));
    ++count_;
  }
  uint64_t get_mask() const { return mask_; }

 private:
  uint64_t mask_ = kAllResults;
  int count_ = 0;
};

}  // namespace

const Inode* Tree::find_inode(InodeId id) const {
  const auto inode = std::ranges::lower_bound(inodes, id, {}, &Inode::id);
  return inode != inodes.end() && inode->id == id ? &*inode : nullptr;
}

Inode& Tree::get_inode(InodeId id) {
  return *std::ranges::lower_bound(inodes, id, {}, &Inode::id);
}

InodeId Tree::look_up(InodeId directory, int name) const {
  if (name == kNoName) return directory;
  const Inode* inode = find_inode(directory);
  return inode == nullptr ? kAbsent : inode->entries[name];
}

InodeId Tree::resolve_path(Path path) const {
  return look_up(look_up(kGroupDirectory, path.parent), path.name);
}

uint64_t Tree::count_links(InodeId id) const {
  uint64_t count = 0;
  for (const Inode& inode : inodes) {
    count += std::ranges::count(inode.entries, id);
  }
  return count;
}

// Evaluates the next step of one cursor.
class Model::Evaluation {
 public:
  Evaluation(const Model& model, const Tree& tree, OperationIndex index,
             const Cursor& cursor)
      : operations_(model.operations_),
        tree_(tree),
        operation_(operations_[index]),
        record_(*operation_.record),
        cursor_(cursor) {}

  Successors get_successors() {
    switch (cursor_.step) {
      case Step::kResolveParent:
        resolve_parent();
        break;
      case Step::kResolveTargetParent:
        resolve_target_parent();
        break;
      case Step::kLookUp:
        look_up_name();
        break;
      case Step::kMutate:
        check_mutation();
        break;
      case Step::kObserve:
        observe_inode();
        break;
      case Step::kTransfer:
        transfer_data();
        break;
      case Step::kDone:
        break;
    }
    return successors_;
  }

 private:
  bool can_succeed() const {
    return operation_.call.is_optional || record_.call().error() == 0;
  }
  void continue_with(Cursor cursor) { successors_.reads.push_back(cursor); }
  // An optional call need not finish, so its results are irrelevant.
  void finish_with(int error) {
    if (!operation_.call.is_optional && record_.call().error() == error) {
      continue_with({Step::kDone});
    }
  }
  void allow_mutation() { successors_.can_mutate = can_succeed(); }

  void resolve_parent() {
    const InodeId parent =
        tree_.look_up(kGroupDirectory, operation_.path.parent);
    if (parent == kAbsent) return finish_with(ENOENT);
    continue_with({record_.kind() == Record::RENAME ? Step::kResolveTargetParent
                                                    : Step::kLookUp,
                   parent});
  }

  void resolve_target_parent() {
    Cursor next = cursor_;
    next.target_parent =
        tree_.look_up(kGroupDirectory, operation_.target_path.parent);
    if (next.target_parent == kAbsent) return finish_with(ENOENT);
    next.step =
        record_.kind() == Record::RENAME ? Step::kLookUp : Step::kMutate;
    continue_with(next);
  }

  InodeId look_up_source() const {
    return tree_.look_up(cursor_.parent, operation_.path.name);
  }
  InodeId look_up_target() const {
    return tree_.look_up(cursor_.target_parent, operation_.target_path.name);
  }

  bool is_empty(InodeId id) const {
    return tree_.find_inode(id)->entries == Inode().entries;
  }

  bool has_inode_number(InodeId id, uint64_t inode_number) const {
    if (id == kGroupDirectory || inode_number == 0) return true;
    const uint64_t created_number = operations_[id].record->inode_number();
    return created_number == 0 || created_number == inode_number;
  }

  void look_up_name() {
    const InodeId id = look_up_source();
    const Record::Kind kind = record_.kind();
    const bool is_exclusive =
        kind == Record::MKDIR || kind == Record::SYMLINK || record_.exclusive();
    if (id == kAbsent) {
      if ((is_exclusive || record_.create()) &&
          tree_.is_linked(cursor_.parent)) {
        return allow_mutation();
      }
      return finish_with(ENOENT);
    }
    if (is_exclusive) return finish_with(EEXIST);
    if (has_inode_number(id, record_.inode_number())) use_inode(id);
  }

  void use_inode(InodeId id) {
    const bool is_symlink = S_ISLNK(tree_.find_inode(id)->mode);
    switch (record_.kind()) {
      case Record::RMDIR:
      case Record::UNLINK:
        return is_empty(id) ? allow_mutation() : finish_with(ENOTEMPTY);
      case Record::RENAME:
        return continue_with(
            {Step::kMutate, cursor_.parent, cursor_.target_parent});
      case Record::LINK:
        return continue_with({.step = Step::kResolveTargetParent, .inode = id});
      case Record::CHMOD:
        // Every symbolic link dangles.
        if (is_symlink) return finish_with(ENOENT);
        return continue_with({.step = Step::kMutate, .inode = id});
      case Record::READLINK:
        if (!is_symlink) return finish_with(EINVAL);
        if (operations_[id].record->id() == record_.symlink_id())
          finish_with(0);
        return;
      case Record::READ:
      case Record::WRITE:
        if (is_symlink) return finish_with(ELOOP);
        if (record_.truncate()) {
          return continue_with({.step = Step::kMutate, .inode = id});
        }
        return finish_open(id);
      default:
        if (can_succeed()) continue_with({.step = Step::kObserve, .inode = id});
    }
  }

  void finish_open(InodeId id) {
    if (!operation_.call.is_optional && can_succeed()) {
      continue_with(get_cursor_after_open(operation_, id));
    }
  }

  void check_mutation() {
    if (record_.kind() == Record::RENAME) return check_rename();
    if (record_.kind() == Record::LINK) return check_link();
    // A change that nobody can observe is equivalent to a read.
    if (cursor_.inode == kDiscarded) return finish_open(kDiscarded);
    allow_mutation();
  }

  void check_rename() {
    const InodeId source = look_up_source();
    const InodeId target = look_up_target();
    if (source == kAbsent || !tree_.is_linked(cursor_.target_parent)) {
      return finish_with(ENOENT);
    }
    if (source == target) return finish_with(0);
    if (target == kAbsent || is_empty(target)) return allow_mutation();
    // POSIX allows both.
    finish_with(ENOTEMPTY);
    finish_with(EEXIST);
  }

  void check_link() {
    const bool is_removed = !tree_.is_linked(cursor_.inode) ||
                            !tree_.is_linked(cursor_.target_parent);
    if (is_removed) finish_with(ENOENT);
    if (look_up_target() != kAbsent) return finish_with(EEXIST);
    if (!is_removed) allow_mutation();
  }

  void transfer_data() {
    if (record_.kind() == Record::READ) return observe_inode();
    if (cursor_.inode != kDiscarded) {
      successors_.can_mutate = true;
    } else if (!operation_.transfer->is_optional) {
      continue_with({Step::kDone});
    }
  }

  void observe_inode() {
    const Inode& inode = *tree_.find_inode(cursor_.inode);
    ResultMask results;
    if (record_.kind() == Record::STAT) match_attributes(inode, results);
    if (record_.kind() == Record::LIST) match_entries(inode, results);
    if (record_.kind() == Record::READ) match_chunks(inode, results);
    Cursor next = cursor_;
    next.matched_results |= results.get_mask();
    continue_with(next.matched_results == kAllResults ? Cursor{Step::kDone}
                                                      : next);
  }

  void match_attributes(const Inode& inode, ResultMask& results) const {
    results.add_result(inode.mode == record_.mode());
    if (S_ISDIR(inode.mode)) return;
    results.add_result(!operation_.has_exact_link_count ||
                       tree_.count_links(inode.id) == record_.link_count());
    results.add_result(operation_.chunk_count >= inode.chunks.size() &&
                       operation_.chunk_count - inode.chunks.size() <=
                           operation_.uncommitted_chunk_count);
  }

  void match_entries(const Inode& inode, ResultMask& results) const {
    for (const Record::Entry& entry : record_.entries()) {
      const int name = find_name_index(entry.name());
      results.add_result(
          name != kNoName && inode.entries[name] != kAbsent &&
          has_inode_number(inode.entries[name], entry.inode_number()));
    }
    for (size_t name = 0; name < kNames.size(); ++name) {
      results.add_result(inode.entries[name] == kAbsent ||
                         std::ranges::count(record_.entries(), kNames[name],
                                            &Record::Entry::name) > 0);
    }
  }

  void match_chunks(const Inode& inode, ResultMask& results) const {
    // The end of the file.
    results.add_result(inode.chunks.size() <= operation_.chunk_count);
    for (const ObservedChunk& chunk : operation_.committed_chunks) {
      results.add_result(chunk.chunk_index < inode.chunks.size() &&
                         inode.chunks[chunk.chunk_index] == chunk.writer);
    }
  }

  const std::span<const Operation> operations_;
  const Tree& tree_;
  const Operation& operation_;
  const Record& record_;
  const Cursor& cursor_;
  Successors successors_;
};

Successors Model::get_successors(const Tree& tree, OperationIndex index,
                                 const Cursor& cursor) const {
  return Evaluation(*this, tree, index, cursor).get_successors();
}

Cursor Model::apply_mutation(Tree& tree, OperationIndex index,
                             const Cursor& cursor) const {
  const Operation& operation = operations_[index];
  const Record& record = *operation.record;
  const auto get_source_entry = [&]() -> InodeId& {
    return tree.get_inode(cursor.parent).entries[operation.path.name];
  };
  const auto get_target_entry = [&]() -> InodeId& {
    return tree.get_inode(cursor.target_parent)
        .entries[operation.target_path.name];
  };
  if (cursor.step == Step::kTransfer) {
    auto& chunks = tree.get_inode(cursor.inode).chunks;
    if (record.append() || chunks.empty()) {
      chunks.push_back(index);
    } else {
      chunks.front() = index;
    }
  } else if (record.kind() == Record::UNLINK ||
             record.kind() == Record::RMDIR) {
    get_source_entry() = kAbsent;
  } else if (cursor.step == Step::kLookUp) {
    get_source_entry() = index;
    tree.inodes.insert(
        std::ranges::lower_bound(tree.inodes, index, {}, &Inode::id),
        Inode{index, get_created_mode(record)});
    return get_cursor_after_open(operation, index);
  } else if (record.kind() == Record::RENAME) {
    get_target_entry() = std::exchange(get_source_entry(), kAbsent);
  } else if (record.kind() == Record::LINK) {
    get_target_entry() = cursor.inode;
  } else if (record.kind() == Record::CHMOD) {
    tree.get_inode(cursor.inode).mode = S_IFREG | record.mode();
  } else {
    tree.get_inode(cursor.inode).chunks.clear();
    return get_cursor_after_open(operation, cursor.inode);
  }
  return {Step::kDone};
}

std::string Model::describe_path(const Tree& tree, Path path) const {
  const Inode* inode = tree.find_inode(tree.resolve_path(path));
  if (inode == nullptr) return "absent";
  std::vector<std::string> contents;
  for (size_t name = 0; name < kNames.size(); ++name) {
    if (inode->entries[name] != kAbsent) contents.emplace_back(kNames[name]);
  }
  for (const OperationIndex writer : inode->chunks) {
    contents.push_back(std::to_string(operations_[writer].record->id()));
  }
  const std::string text = fmt::format("[{}]", fmt::join(contents, " "));
  if (inode->id == kGroupDirectory) return "a directory with " + text;
  return fmt::format(
      "the inode from id={} with mode={:#o} link_count={} and {}",
      operations_[inode->id].record->id(), inode->mode,
      tree.count_links(inode->id), text);
}

}  // namespace arenafs::history
