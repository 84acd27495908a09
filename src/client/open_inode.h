#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "client/read/file_reader.h"
#include "client/reclaim_observer.h"
#include "client/write/file_writer.h"

namespace arenafs {

class OpenInodeTable;
struct FileHandle;

// The state of an inode that has a handle, a write lease or a pending unlock on
// this member. The leader does not reclaim it while this object exists.
struct OpenInode {
  OpenInode(OpenInodeTable& owner, InodeId inode_id)
      : table(owner), id(inode_id) {}
  OpenInode(const OpenInode&) = delete;
  OpenInode& operator=(const OpenInode&) = delete;
  ~OpenInode();

  const LossState& get_loss_state() const {
    static const LossState kInitialState;
    return writer ? writer->get_loss_state() : kInitialState;
  }

  OpenInodeTable& table;
  InodeId id;
  // The leader of this generation knows that the inode may be open here.
  Generation validated_generation{};
  // The leader waits for a report when the inode is closed.
  bool is_close_awaited = false;
  // Null until the first write.
  std::unique_ptr<FileWriter> writer;
  // Maps (owner, is_flock) to the handle of the owner's latest lock request.
  std::map<std::pair<uint64_t, bool>, FileHandle*> lock_owners;
  uint64_t pending_unlock_count = 0;
  uint64_t handle_count = 0;
  // Those in Client::close_file().
  uint64_t closing_handle_count = 0;
  std::set<const FileHandle*> writable_handles;
  // A read that starts before this time counts as the retry of one that timed
  // out.
  TimePoint read_retry_end = TimePoint::min();
  // The highest Attributes.write_version that a read through any handle has
  // seen. All handles share the kernel's pages.
  uint64_t max_read_version = 0;
};

struct FileHandle {
  FileHandle(ReaderContext& context, std::shared_ptr<OpenInode> open_inode)
      : inode(std::move(open_inode)), reader(context, inode->id) {
    ++inode->handle_count;
  }
  ~FileHandle() { --inode->handle_count; }

  std::shared_ptr<OpenInode> inode;
  FileReader reader;
  bool is_writable = false;
  // Set if the handle is writable or has taken a lock: it ends with this
  // generation.
  std::optional<Generation> generation;
  // The inode's LossState at the open.
  LossCursor open_cursor = inode->get_loss_state().get_cursor();
  // The same when an fsync, a truncation or a hole punch last returned a loss.
  LossCursor report_cursor = open_cursor;
  // The file's Attributes.write_version at the open.
  uint64_t write_version = 0;
  // The LossState at the lock owner's first lock, or at its last unlock.
  LossCursor lock_cursor{};
  bool has_written = false;
  // An fsync after a write has returned a loss that preceded the open.
  bool has_returned_earlier_loss = false;
  // The first failure of a write.
  std::optional<Error> write_error;
  bool was_synced = false;
  bool is_failed_close_reported = false;
};

// The open inodes of one client. Serves the leader's notices about them.
class OpenInodeTable : public Session::Delegate {
 public:
  OpenInodeTable(WriterContext& context, Session& session);

  void set_reclaim_observer(ReclaimObserver& observer) {
    reclaim_observer_ = &observer;
  }

  void set_release_check_handler(
      std::function<void(const proto::ReleaseCheck&)> handler) {
    release_check_handler_ = std::move(handler);
  }

  // Registers the inode if necessary.
  std::shared_ptr<OpenInode> acquire(InodeId inode_id);
  // Returns null if the inode is not open.
  std::shared_ptr<OpenInode> find(InodeId inode_id) const;
  FileWriter& get_writer(const std::shared_ptr<OpenInode>& inode);
  bool has_writers() const { return writer_count_ > 0; }
  uint64_t get_writer_count() const { return writer_count_; }
  uint64_t get_inode_count() const { return inodes_.size(); }
  // Returns the inodes that have a writer.
  std::vector<std::shared_ptr<OpenInode>> list_written_inodes() const;
  uint64_t get_writer_clock() const { return writer_clock_; }
  // Returns whether a writer of the inode was destroyed since the clock was
  // `start_clock`. Inodes that share a slot count as one.
  bool has_writer_ended(InodeId inode_id, uint64_t start_clock) const {
    return writer_end_clocks_[get_slot_index(inode_id)] > start_clock;
  }

  // Brackets a create, up to the registration of its inode. A notice can name
  // that inode before the reply does, so it waits for the earlier creates.
  uint64_t begin_create();
  void end_create(uint64_t create_id);
  // Whether the inode of a pending create has a writer, or has had one.
  bool has_had_writer(const OpenInode& inode) const;

  std::vector<uint64_t> list_open_inodes() override;
  bool has_open_inodes() const override { return !inodes_.empty(); }
  bool is_open(InodeId inode_id) const override {
    return inodes_.contains(inode_id);
  }
  bool has_unlisted_creates() const override {
    return has_pending_create(last_unlisted_create_id_);
  }
  void handle_notice(const proto::Notice& notice) override;

  // Starts to commit the pending writes of every file.
  void request_commits();
  // Starts to commit the files that hold the most memory, until the others hold
  // half of the write budget. Committing all would cut needlessly short
  // extents.
  void free_write_memory();

 private:
  friend class ClientTransfer;
  friend struct OpenInode;

  static constexpr size_t kSlotCount = 1024;

  static size_t get_slot_index(InodeId inode_id) {
    return to_integer(inode_id) % kSlotCount;
  }
  bool has_pending_create(uint64_t max_create_id) const {
    return !pending_create_ids_.empty() &&
           *pending_create_ids_.begin() <= max_create_id;
  }
  Task<void> process_notice(proto::Notice notice, uint64_t session_id,
                            uint64_t last_create_id);
  // Whether only its last commit keeps the inode open.
  bool is_closing(InodeId inode_id) const;
  Task<void> wait_for_closing_inodes();

  WriterContext& context_;
  Session& session_;
  ReclaimObserver* reclaim_observer_ = nullptr;
  std::function<void(const proto::ReleaseCheck&)> release_check_handler_;
  absl::btree_map<InodeId, std::weak_ptr<OpenInode>> inodes_;
  // The deleted files that a notice has found closing, each with the time until
  // which it delays the answers.
  std::map<InodeId, TimePoint> closing_deadlines_;
  uint64_t writer_count_ = 0;
  uint64_t writer_clock_ = 0;
  std::array<uint64_t, kSlotCount> writer_end_clocks_{};
  uint64_t last_create_id_ = 0;
  uint64_t last_unlisted_create_id_ = 0;
  std::set<uint64_t> pending_create_ids_;
  // The inodes whose writers have ended since the oldest of those began, each
  // with the `last_create_id_` of that time.
  std::deque<std::pair<uint64_t, InodeId>> ended_writers_;
  Condition create_ended_{context_.runtime};
};

}  // namespace arenafs
