#pragma once

#include <deque>
#include <map>
#include <tuple>

#include "protocol/mutation.pb.h"
#include "protocol/trash.pb.h"
#include "tests/simulation/array_checker.h"
#include "tests/simulation/history.h"

namespace arenafs {

// One call that requests a mutation. Its tag travels in a field that has no
// other use in the workload, and identifies the call in the log.
struct TaggedMutation {
  Call call;
  uint32_t tag = 0;
  // Zero until the mutation succeeds in the log.
  uint64_t log_index = 0;
  // The client has reported a result that excludes a later success.
  bool is_cancelled = false;
};

// Derives the versions of every name, attribute and file from the successful
// mutations in the log, and checks each mutation against the call that caused
// it (P1, I6).
class FileSystemModel {
 public:
  FileSystemModel(ViolationLog& violations, History& history,
                  ArrayChecker& array)
      : violations_(violations), history_(history), array_(array) {}

  // The returned references stay valid. Call these before the client's method.
  Write& add_write(Write write);
  TaggedMutation& add_mutation(Call call);
  // Link has no spare field, so the request identifies the call. Returns false
  // if an earlier call used an equal one.
  bool tag_link(const proto::Link& link, uint32_t tag);

  // Returns null for an unknown `id`.
  const Write* find_write(uint32_t id) const;
  Content get_content(InodeId inode_id);
  bool is_regular_file(InodeId inode_id) const {
    return regular_files_.contains(inode_id);
  }

  void apply_mutation(uint64_t log_index, const proto::Mutation& mutation,
                      const proto::MutationResult& result);
  void apply_reclaim(InodeId inode_id);
  // Must precede the truncation of `inode_id`, whose data the trash keeps.
  void add_trashed_copy(uint64_t log_index, InodeId inode_id, InodeId copy_id);
  void apply_restore(uint64_t log_index,
                     const proto::TrashCommand::Restore& restore);

 private:
  using Kind = ObjectKey::Kind;

  uint64_t get_number(const ObjectKey& key);
  void set_number(const ObjectKey& key, uint64_t number);
  void set_content(InodeId inode_id, Content content, const Write* write);
  void replace_entry(const ObjectKey& key, uint64_t inode_id);
  void add_links(uint64_t inode_id, int count);
  void expect_entry(const ObjectKey& key, bool is_present);
  const Call* resolve_tag(uint32_t tag);
  void check_write_order(InodeId inode_id, const Call& call);

  void apply_create(const proto::Create& create, uint64_t inode_id);
  void apply_link(const proto::Link& link);
  void apply_remove(const proto::Remove& remove);
  void apply_rename(const proto::Rename& rename);
  void apply_set_attributes(const proto::SetAttributes& request);
  void apply_commit(const proto::Commit& commit,
                    const proto::MutationResult& result);
  const Write* commit_run(InodeId inode_id, uint64_t offset, const Run& run,
                          uint64_t file_size);
  void apply_copy(const proto::CopyRange& copy, uint64_t length);

  ViolationLog& violations_;
  History& history_;
  ArrayChecker& array_;
  std::deque<Write> writes_;
  std::deque<TaggedMutation> mutations_;
  std::map<std::string, uint32_t> tags_by_link_;
  std::set<InodeId> regular_files_;
  // The latest start of a call whose change to the file is committed.
  std::map<InodeId, uint64_t> latest_start_ticks_;
  // Of the mutation that is being applied.
  uint64_t log_index_ = 0;
  Generation generation_{};
};

}  // namespace arenafs
