#pragma once

#include <initializer_list>

#include "client/client.h"
#include "simulation/simulation.h"
#include "tests/simulation/checkers.h"

namespace arenafs {

struct EntryName {
  InodeId parent_id = kRootInodeId;
  std::string name;
};

struct OpenFile {
  FileHandle* handle = nullptr;
  InodeId inode_id{};
  bool is_writable = false;
  Generation generation{};
  // Unique in the cluster.
  uint64_t lock_owner = 0;
  const Write* last_write = nullptr;
};

// A Client whose every call is checked, or recorded in the history. Offsets and
// lengths are multiples of kCellSize. Only reads may overlap other calls on one
// OpenFile.
class RecordedClient {
 public:
  RecordedClient(Simulation& simulation, Runtime& runtime, const Config& config,
                 const Credentials& credentials, Checkers& checkers)
      : simulation_(simulation),
        runtime_(runtime),
        timers_(config.timers),
        checkers_(checkers),
        client_(runtime, config, credentials) {}

  Client& get_client() { return client_; }

  // Names and attributes (recorded_client.cc).
  Task<Result<proto::Attributes>> look_up(EntryName entry);
  // Checks that each of `candidate_names` is rightly present or absent.
  Task<Result<std::vector<proto::DirectoryEntry>>> list_directory(
      InodeId inode_id, std::vector<std::string> candidate_names);
  Task<Result<proto::Attributes>> get_attributes(InodeId inode_id);
  Task<Result<void>> get_extended_attribute(InodeId inode_id);
  Task<Result<proto::Attributes>> create_node(EntryName entry, uint32_t type);
  Task<Result<void>> create_link(InodeId inode_id, EntryName entry);
  Task<Result<void>> remove_entry(EntryName entry, bool is_directory);
  Task<Result<void>> rename_entry(EntryName source, EntryName target,
                                  bool no_replace, bool exchange);
  // Sets a new owner, and `size` if it is present. `file` may be null.
  Task<Result<void>> set_attributes(InodeId inode_id,
                                    std::optional<uint64_t> size,
                                    OpenFile* file, bool must_set_time = false);
  Task<Result<void>> set_extended_attribute(InodeId inode_id);

  // Files (recorded_client_files.cc).
  Task<Result<OpenFile>> create_file(EntryName entry, bool is_writable = true);
  Task<Result<OpenFile>> open_file(InodeId inode_id, OpenMode mode);
  Task<Result<void>> close_file(OpenFile file);
  Task<Result<Content>> read(OpenFile& file, uint64_t offset, uint64_t length);
  Task<Result<void>> write(OpenFile& file, std::optional<uint64_t> offset,
                           uint64_t length);
  Task<Result<void>> flush_file(OpenFile& file, bool is_closing);
  Task<Result<void>> extend_file(OpenFile& file, uint64_t size);
  Task<Result<void>> punch_hole(OpenFile& file, uint64_t offset,
                                uint64_t length);
  Task<Result<void>> copy_range(OpenFile& source, uint64_t source_offset,
                                OpenFile& target, uint64_t target_offset,
                                uint64_t length);
  Task<Result<void>> seek_file(OpenFile& file, uint64_t offset, bool is_hole);
  // The owner is the handle. Waits for at most about `max_wait` on a conflict.
  Task<Result<void>> set_lock(OpenFile& file, proto::FileLock lock,
                              Duration max_wait);

 private:
  using Codes = std::initializer_list<ErrorCode>;
  using Kind = ObjectKey::Kind;

  template <typename T>
  static const Error* find_error(const Result<T>& result) {
    return result.has_error() ? &result.get_error() : nullptr;
  }

  Call begin_call();
  // Checks that `error` is null, one of `expected_codes` or due to a fault.
  void end_call(Call& call, std::string_view name, const Error* error,
                Codes expected_codes);
  // The same for a call that must not overtake an earlier failed mutation.
  void end_metadata_call(Call& call, std::string_view name, const Error* error,
                         Codes expected_codes);
  void end_mutation(TaggedMutation& mutation, std::string_view name,
                    const Error* error, Codes expected_codes);
  void end_file_call(Call& call, std::string_view name, const OpenFile& file,
                     const Error* error, Codes expected_codes = {});
  void end_create(TaggedMutation& mutation, const EntryName& entry,
                  const Error* error);
  static proto::Create make_create(const EntryName& entry, uint32_t type,
                                   uint32_t tag);

  void observe_number(const Call& call, ObjectKey key, uint64_t number);
  void observe_entry_presence(const Call& call, const EntryName& entry,
                              bool is_present);
  void observe_attributes(const Call& call,
                          const proto::Attributes& attributes);
  void observe_content(const Call& call, InodeId inode_id,
                       std::string description,
                       std::function<bool(const Content&)> matches);
  void observe_read(const Call& call, InodeId inode_id, uint64_t offset,
                    uint64_t length, const Content& data);
  void check_flush(const OpenFile& file);
  void forget_locks(const OpenFile& file);
  void add_held_lock(const Call& call, const proto::FileLock& lock);

  Simulation& simulation_;
  Runtime& runtime_;
  TimerConfig timers_;
  Checkers& checkers_;
  Client client_;
  // Their outcome is unknown, and the client has not resumed since.
  std::vector<TaggedMutation*> failed_mutations_;
};

}  // namespace arenafs
