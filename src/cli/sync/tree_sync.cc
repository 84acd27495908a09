#include "cli/sync/tree_sync.h"

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>

#include "base/checksum.h"
#include "client/tree_restore.h"

namespace arenafs::tree_sync {
namespace {

constexpr size_t kWorkerCount = 512;
constexpr Duration kReportInterval = 1s;

enum class Outcome { kCopied, kUpdated, kUnchanged, kDeferred };

struct Directory {
  std::shared_ptr<Directory> parent;
  // Empty, or with a final slash.
  std::string path;
  SourceEntry source;
  InodeId copy_id{};
  // This run has created the copy, so its names need no lookup.
  bool is_new = false;
  // Of the entries that no worker has taken.
  std::vector<std::string> names;
  size_t unfinished_count = 0;
};

using SourceId = std::pair<dev_t, ino_t>;

SourceId get_source_id(const SourceEntry& source) {
  return {source.status.st_dev, source.status.st_ino};
}

// The names of one source inode.
struct LinkGroup {
  explicit LinkGroup(Scheduler& scheduler) : mutex(scheduler, 1) {}

  Semaphore mutex;
  // Zero until a name has a complete copy.
  InodeId copy_id{};
  uint64_t seen_count = 0;
};

// Walks depth first, which bounds the open directories.
class TreeSynchronizer {
 public:
  TreeSynchronizer(const Request& request, Summary& summary,
                   SystemRuntime& runtime, Client& client)
      : request_(request),
        summary_(summary),
        runtime_(runtime),
        client_(client),
        context_{request.should_verify},
        copier_(runtime, client, context_),
        copiers_(runtime, copier_, request.run_member),
        work_changed_(runtime),
        finished_(runtime) {}

  Task<Result<void>> sync_root() {
    CO_ASSIGN_OR_RETURN(SourceEntry source,
                        co_await read_entry(request_.source_descriptor, "."));
    const Destination& destination = request_.destination;
    std::optional<proto::Attributes> existing;
    if (destination.name.empty()) {
      CO_ASSIGN_OR_RETURN(
          existing, co_await client_.get_attributes(destination.parent_id));
      root_id_ = destination.parent_id;
    }
    CO_RETURN_IF_ERROR(co_await enter_directory(nullptr, "", std::move(source),
                                                destination, existing));
    std::vector<Task<void>> tasks;
    for (size_t index = 0; index < kWorkerCount; ++index)
      tasks.push_back(run_worker());
    tasks.push_back(run_reporter());
    const Result<void> result =
        co_await copiers_.run_work(run_all(runtime_, std::move(tasks)));
    update_byte_counts();
    if (stop_cause_) co_return *stop_cause_;
    co_return result;
  }

 private:
  using DirectoryPointer = std::shared_ptr<Directory>;

  bool is_running() {
    if (!is_complete_ && !stop_cause_ && SystemRuntime::has_stop_signal())
      stop_cause_ = {ErrorCode::kInterrupted, "interrupted by a signal"};
    return !is_complete_ && !stop_cause_;
  }

  void update_byte_counts() {
    summary_.copied_byte_count = context_.copied_byte_count;
    summary_.verified_byte_count = context_.verified_byte_count;
  }

  Task<void> run_reporter() {
    while (is_running()) {
      const bool is_notified =
          co_await finished_.wait(runtime_.get_time() + kReportInterval);
      update_byte_counts();
      if (!is_notified) request_.report_progress(summary_);
    }
  }

  Task<void> run_worker() {
    while (is_running()) {
      if (stack_.empty()) {
        co_await work_changed_.wait();
        continue;
      }
      const DirectoryPointer directory = stack_.back();
      const std::string name = std::move(directory->names.back());
      directory->names.pop_back();
      if (directory->names.empty()) stack_.pop_back();
      if (!stack_.empty()) work_changed_.notify_one();
      const Result<Outcome> outcome = co_await sync_entry(directory, name);
      record_outcome(directory->path + name, outcome);
      if (outcome.has_error() || outcome.get_value() != Outcome::kDeferred)
        co_await finish_entry(directory);
    }
    work_changed_.notify_all();
    finished_.notify_all();
  }

  void record_outcome(const std::string& path, const Result<Outcome>& outcome) {
    if (!outcome.has_error()) {
      summary_.copied_count += outcome.get_value() == Outcome::kCopied;
      summary_.updated_count += outcome.get_value() == Outcome::kUpdated;
      summary_.unchanged_count += outcome.get_value() == Outcome::kUnchanged;
    } else if (is_running()) {
      ++summary_.failed_count;
      const Error& error = outcome.get_error();
      request_.report_failure(path.empty() ? "." : path, error);
      if (is_membership_error(error) || error.code == ErrorCode::kNoSpace ||
          error.code == ErrorCode::kQuotaExceeded)
        stop_cause_ = error;
    }
  }

  // Each new entry changes the times of its directory, so those come last.
  Task<void> finish_entry(DirectoryPointer directory) {
    while (is_running() && --directory->unfinished_count == 0) {
      const Result<Outcome> outcome = co_await finish_directory(*directory);
      record_outcome(directory->path, outcome);
      directory = directory->parent;
      is_complete_ = directory == nullptr;
    }
  }

  Task<Result<Outcome>> finish_directory(Directory& directory) {
    co_await close_source(directory.source);
    CO_ASSIGN_OR_RETURN(const proto::Attributes copy,
                        co_await client_.get_attributes(directory.copy_id));
    CO_ASSIGN_OR_RETURN(
        const bool has_changed,
        co_await copier_.update_attributes(directory.source, copy));
    if (directory.is_new) co_return Outcome::kCopied;
    co_return has_changed ? Outcome::kUpdated : Outcome::kUnchanged;
  }

  Task<Result<SourceEntry>> read_entry(int directory, std::string name) {
    std::optional<Result<SourceEntry>> entry;
    const auto read_source = [&] {
      entry.emplace(read_source_entry(directory, name));
    };
    co_await copier_.call_source(read_source);
    if (!entry->has_error() && entry->get_value().has_unsupported_attribute)
      ++summary_.unsupported_attribute_count;
    co_return std::move(*entry);
  }

  Task<Result<Outcome>> sync_entry(DirectoryPointer parent, std::string name) {
    CO_ASSIGN_OR_RETURN(
        SourceEntry source,
        co_await read_entry(parent->source.descriptor->get(), name));
    const bool is_regular_file = S_ISREG(source.status.st_mode);
    Result<Outcome> outcome =
        co_await sync_source(std::move(parent), std::move(name), source);
    if (is_regular_file) co_await close_source(source);
    co_return std::move(outcome);
  }

  // A close can block too.
  Task<void> close_source(SourceEntry& source) {
    const auto close_descriptor = [&] { source.descriptor.reset(); };
    co_await copier_.call_source(close_descriptor);
  }

  // Moves from `source` if it is a directory.
  Task<Result<Outcome>> sync_source(DirectoryPointer parent, std::string name,
                                    SourceEntry& source) {
    const Destination destination{parent->copy_id, name};
    std::optional<proto::Attributes> existing;
    if (!parent->is_new) {
      const Result<proto::Attributes> found =
          co_await client_.look_up(parent->copy_id, name);
      if (!found.has_error(ErrorCode::kNotFound)) {
        CO_ASSIGN_OR_RETURN(existing, found);
      }
    }
    const bool is_directory = S_ISDIR(source.status.st_mode);
    if (existing && S_ISDIR(existing->mode()) != is_directory) {
      co_return make_error(ErrorCode::kAlreadyExists,
                           "only the {} is a directory: delete the destination",
                           is_directory ? "source" : "destination");
    }
    if (is_directory) {
      std::string path = parent->path + name + "/";
      CO_RETURN_IF_ERROR(co_await enter_directory(
          parent, std::move(path), std::move(source), destination, existing));
      co_return Outcome::kDeferred;
    }
    if (source.status.st_nlink > 1)
      co_return co_await sync_link(source, destination, existing);
    InodeId copy_id{};
    co_return co_await sync_file(source, destination, existing, copy_id);
  }

  Task<Result<void>> enter_directory(
      DirectoryPointer parent, std::string path, SourceEntry source,
      Destination destination, std::optional<proto::Attributes> existing) {
    if (request_.volume_devices.contains(source.status.st_dev) &&
        InodeId{source.status.st_ino} == root_id_) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "cannot copy the destination into itself");
    }
    const auto directory = std::make_shared<Directory>(
        Directory{std::move(parent), std::move(path), std::move(source)});
    Result<std::vector<std::string>> names = std::vector<std::string>();
    const auto list_names = [&] {
      names = list_source_names(directory->source.descriptor->get());
    };
    co_await copier_.call_source(list_names);
    CO_ASSIGN_OR_RETURN(directory->names, std::move(names));
    directory->is_new = !existing;
    if (!existing) {
      CO_ASSIGN_OR_RETURN(existing, co_await copier_.create_directory(
                                        directory->source, destination));
    }
    directory->copy_id = InodeId{existing->inode_id()};
    if (!directory->parent) root_id_ = directory->copy_id;
    directory->unfinished_count = directory->names.size() + 1;
    if (!directory->names.empty()) stack_.push_back(directory);
    work_changed_.notify_one();
    co_await finish_entry(directory);
    co_return {};
  }

  Task<Result<Outcome>> sync_link(
      const SourceEntry& source, const Destination& destination,
      const std::optional<proto::Attributes>& existing) {
    const SourceId key = get_source_id(source);
    std::shared_ptr<LinkGroup>& slot = link_groups_[key];
    if (!slot) slot = std::make_shared<LinkGroup>(runtime_);
    const std::shared_ptr<LinkGroup> group = slot;
    if (++group->seen_count >= source.status.st_nlink) link_groups_.erase(key);
    {
      const Semaphore::Permit permit = co_await group->mutex.acquire();
      if (group->copy_id == InodeId{}) {
        co_return co_await sync_file(source, destination, existing,
                                     group->copy_id);
      }
    }
    if (existing && InodeId{existing->inode_id()} == group->copy_id)
      co_return Outcome::kUnchanged;
    CO_ASSIGN_OR_RETURN(const Destination first,
                        co_await prepare_name(destination, existing));
    proto::Link link;
    link.set_inode_id(to_integer(group->copy_id));
    link.set_parent_id(to_integer(first.parent_id));
    link.set_name(first.name);
    CO_RETURN_IF_ERROR(co_await client_.create_link(std::move(link)));
    co_return co_await publish_name(first, destination);
  }

  // Sets `copy_id` once the copy's data is complete.
  Task<Result<Outcome>> sync_file(
      const SourceEntry& source, const Destination& destination,
      const std::optional<proto::Attributes>& existing, InodeId& copy_id) {
    bool is_current = false;
    if (existing) {
      CO_ASSIGN_OR_RETURN(is_current,
                          co_await copier_.is_copy_current(source, *existing));
    }
    is_current = is_current && claim_copy(source, *existing);
    if (is_current && request_.should_verify && S_ISREG(existing->mode())) {
      CO_ASSIGN_OR_RETURN(is_current,
                          co_await copiers_.compare_data(
                              source, InodeId{existing->inode_id()}));
      summary_.mismatch_count += !is_current;
    }
    if (is_current) {
      copy_id = InodeId{existing->inode_id()};
      CO_ASSIGN_OR_RETURN(
          const bool has_changed,
          co_await copier_.update_attributes(source, *existing));
      co_return has_changed ? Outcome::kUpdated : Outcome::kUnchanged;
    }
    CO_ASSIGN_OR_RETURN(const Destination first,
                        co_await prepare_name(destination, existing));
    CO_ASSIGN_OR_RETURN(copy_id, co_await copiers_.create_copy(source, first));
    co_return co_await publish_name(first, destination);
  }

  // Names that are hard links in the destination can be separate files in the
  // source by now. Only the first of those may keep `copy`.
  bool claim_copy(const SourceEntry& source, const proto::Attributes& copy) {
    const InodeId copy_id{copy.inode_id()};
    if (copy.link_count() == 1 && !claimed_copies_.contains(copy_id))
      return true;
    const SourceId source_id = get_source_id(source);
    return claimed_copies_.try_emplace(copy_id, source_id).first->second ==
           source_id;
  }

  // Returns the name under which a copy grows. An `existing` file stays until
  // its replacement is complete. A later run removes that name's remains.
  Task<Result<Destination>> prepare_name(
      Destination destination,
      const std::optional<proto::Attributes>& existing) {
    if (!existing) co_return std::move(destination);
    destination.name = fmt::format(
        ".arenafs-sync-{:016x}", compute_checksum(to_bytes(destination.name)));
    const Result<void> removed = co_await copier_.remove_name(destination);
    if (removed.has_error() && !removed.has_error(ErrorCode::kNotFound))
      co_return removed.get_error();
    co_return std::move(destination);
  }

  Task<Result<Outcome>> publish_name(const Destination& first,
                                     const Destination& last) {
    if (first.name == last.name) co_return Outcome::kCopied;
    proto::Rename rename;
    rename.set_source_parent_id(to_integer(first.parent_id));
    rename.set_source_name(first.name);
    rename.set_target_parent_id(to_integer(last.parent_id));
    rename.set_target_name(last.name);
    CO_RETURN_IF_ERROR(co_await client_.rename_entry(std::move(rename)));
    co_return Outcome::kCopied;
  }

  const Request& request_;
  Summary& summary_;
  SystemRuntime& runtime_;
  Client& client_;
  CopyContext context_;
  EntryCopier copier_;
  CopierPool copiers_;
  InodeId root_id_{};
  // The directories that have names left.
  std::vector<DirectoryPointer> stack_;
  std::map<SourceId, std::shared_ptr<LinkGroup>> link_groups_;
  // Of the existing copies that have several names.
  absl::flat_hash_map<InodeId, SourceId> claimed_copies_;
  Condition work_changed_;
  Condition finished_;
  bool is_complete_ = false;
  std::optional<Error> stop_cause_;
};

}  // namespace

Task<Result<void>> sync_tree(const Request& request, Summary& summary,
                             SystemRuntime& runtime, Client& client) {
  runtime.spawn(runtime.wait_for_stop_signal());
  TreeSynchronizer synchronizer(request, summary, runtime, client);
  co_return co_await synchronizer.sync_root();
}

}  // namespace arenafs::tree_sync
