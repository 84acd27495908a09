#include "cli/sync/tree_sync.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <memory>

#include "client/tree_restore.h"

namespace arenafs::tree_sync {
namespace {

constexpr size_t kWorkerCount = 512;
constexpr Duration kReportInterval = 1s;
// Each run that starts meanwhile can cost an entry two attempts.
constexpr int kMaxAttemptCount = 5;
// Precedes 16 hexadecimal digits.
constexpr std::string_view kTemporaryPrefix = ".arenafs-sync-";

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

// A source in use gives the number of a deleted inode to another file, which
// has a later change time.
using SourceId = std::tuple<dev_t, ino_t, time_t, int64_t>;

SourceId get_source_id(const SourceEntry& source) {
  const struct stat& status = source.status;
  return {status.st_dev, status.st_ino, status.st_ctim.tv_sec,
          status.st_ctim.tv_nsec};
}

bool is_temporary_name(std::string_view name) {
  return name.starts_with(kTemporaryPrefix) &&
         name.size() == kTemporaryPrefix.size() + 16 &&
         name.find_first_not_of("0123456789abcdef", kTemporaryPrefix.size()) ==
             std::string_view::npos;
}

// Whether another run or a user has taken the name, or removed the copy.
template <typename Value>
bool has_lost_race(const Result<Value>& result) {
  return result.has_error(ErrorCode::kAlreadyExists) ||
         result.has_error(ErrorCode::kStaleInode) ||
         result.has_error(ErrorCode::kFailedPrecondition);
}

// The names of one source inode.
struct LinkGroup {
  explicit LinkGroup(Scheduler& scheduler) : mutex(scheduler, 1) {}

  Semaphore mutex;
  // Zero until a name has a complete copy.
  InodeId copy_id{};
  uint64_t finished_count = 0;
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
    summary_.unsupported_attribute_count += source.has_unsupported_attribute;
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
    co_return std::move(*entry);
  }

  // Each attempt reads the source again, so that a run that was paused does not
  // replace a newer copy with an older one.
  Task<Result<Outcome>> sync_entry(DirectoryPointer parent, std::string name) {
    for (int attempt = 1;; ++attempt) {
      CO_ASSIGN_OR_RETURN(
          SourceEntry source,
          co_await read_entry(parent->source.descriptor->get(), name));
      if (attempt == 1 && source.has_unsupported_attribute)
        ++summary_.unsupported_attribute_count;
      const bool is_regular_file = S_ISREG(source.status.st_mode);
      Result<Outcome> outcome = co_await sync_source(
          parent, name, source, /*can_exist=*/!parent->is_new || attempt > 1);
      if (is_regular_file) co_await close_source(source);
      if (!has_lost_race(outcome) || attempt == kMaxAttemptCount ||
          !is_running()) {
        co_return std::move(outcome);
      }
    }
  }

  // A close can block too.
  Task<void> close_source(SourceEntry& source) {
    const auto close_descriptor = [&] { source.descriptor.reset(); };
    co_await copier_.call_source(close_descriptor);
  }

  // Moves from `source` if it is a directory.
  Task<Result<Outcome>> sync_source(DirectoryPointer parent, std::string name,
                                    SourceEntry& source, bool can_exist) {
    const Destination destination{parent->copy_id, name};
    std::optional<proto::Attributes> existing;
    if (can_exist) {
      const Result<proto::Attributes> found =
          co_await client_.look_up(parent->copy_id, name);
      if (!found.has_error(ErrorCode::kNotFound)) {
        CO_ASSIGN_OR_RETURN(existing, found);
      }
    }
    const bool is_directory = S_ISDIR(source.status.st_mode);
    if (existing && S_ISDIR(existing->mode()) != is_directory) {
      co_return make_error(ErrorCode::kInvalidArgument,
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
      Result<proto::Attributes> copy =
          co_await copier_.create_directory(directory->source, destination);
      if (copy.has_error(ErrorCode::kAlreadyExists)) {
        directory->is_new = false;
        copy =
            co_await client_.look_up(destination.parent_id, destination.name);
      }
      CO_ASSIGN_OR_RETURN(existing, std::move(copy));
    }
    directory->copy_id = InodeId{existing->inode_id()};
    if (!directory->is_new)
      CO_RETURN_IF_ERROR(co_await remove_temporary_files(*directory));
    if (!directory->parent) root_id_ = directory->copy_id;
    directory->unfinished_count = directory->names.size() + 1;
    if (!directory->names.empty()) stack_.push_back(directory);
    work_changed_.notify_one();
    co_await finish_entry(directory);
    co_return {};
  }

  // They are the remains of a crash, or belong to a run that then starts the
  // entry again.
  Task<Result<void>> remove_temporary_files(const Directory& directory) {
    for (uint64_t cookie = 0;;) {
      CO_ASSIGN_OR_RETURN(
          const DirectoryPage page,
          co_await client_.list_directory(directory.copy_id, cookie));
      if (page.entries.empty()) co_return {};
      cookie = page.entries.back().cookie();
      for (const proto::DirectoryEntry& entry : page.entries) {
        if (!is_temporary_name(entry.name()) || S_ISDIR(entry.mode()) ||
            std::ranges::count(directory.names, entry.name()) > 0) {
          continue;
        }
        const Destination name{directory.copy_id, entry.name()};
        CO_RETURN_IF_ERROR(
            co_await copier_.remove_copy(name, InodeId{entry.inode_id()}));
      }
    }
  }

  Task<Result<Outcome>> sync_link(
      const SourceEntry& source, const Destination& destination,
      const std::optional<proto::Attributes>& existing) {
    const SourceId key = get_source_id(source);
    std::shared_ptr<LinkGroup>& slot = link_groups_[key];
    if (!slot) slot = std::make_shared<LinkGroup>(runtime_);
    const std::shared_ptr<LinkGroup> group = slot;
    std::optional<Result<Outcome>> outcome;
    {
      const Semaphore::Permit permit = co_await group->mutex.acquire();
      if (group->copy_id == InodeId{}) {
        outcome.emplace(
            co_await sync_file(source, destination, existing, group->copy_id));
      }
    }
    if (!outcome)
      outcome.emplace(
          co_await link_copy(group->copy_id, destination, existing));
    if (!has_lost_race(*outcome) &&
        ++group->finished_count >= source.status.st_nlink) {
      link_groups_.erase(key);
    }
    co_return std::move(*outcome);
  }

  Task<Result<Outcome>> link_copy(
      InodeId copy_id, const Destination& destination,
      const std::optional<proto::Attributes>& existing) {
    if (existing && InodeId{existing->inode_id()} == copy_id)
      co_return Outcome::kUnchanged;
    const Destination first = choose_first_name(destination, existing);
    proto::Link link;
    link.set_inode_id(to_integer(copy_id));
    link.set_parent_id(to_integer(first.parent_id));
    link.set_name(first.name);
    const auto linked = co_await client_.create_link(std::move(link));
    if (linked.has_error()) {
      if (existing) co_await remove_unconfirmed_name(first, linked.get_error());
      co_return linked.get_error();
    }
    if (existing) {
      CO_RETURN_IF_ERROR(
          co_await replace_file(first, copy_id, destination, *existing));
    }
    co_return Outcome::kCopied;
  }

  // Sets `copy_id` once `destination` has complete data.
  Task<Result<Outcome>> sync_file(
      const SourceEntry& source, const Destination& destination,
      const std::optional<proto::Attributes>& existing, InodeId& copy_id) {
    if (existing) {
      CO_ASSIGN_OR_RETURN(const bool is_kept,
                          co_await can_keep_copy(source, *existing));
      if (is_kept) {
        CO_ASSIGN_OR_RETURN(
            const bool has_changed,
            co_await copier_.update_attributes(source, *existing));
        copy_id = InodeId{existing->inode_id()};
        co_return has_changed ? Outcome::kUpdated : Outcome::kUnchanged;
      }
    }
    const Destination first = choose_first_name(destination, existing);
    const Result<InodeId> created =
        co_await copiers_.create_copy(source, first);
    if (created.has_error() && existing)
      co_await remove_unconfirmed_name(first, created.get_error());
    CO_ASSIGN_OR_RETURN(const InodeId new_id, created);
    if (existing) {
      CO_RETURN_IF_ERROR(
          co_await replace_file(first, new_id, destination, *existing));
    }
    copy_id = new_id;
    co_return Outcome::kCopied;
  }

  Task<Result<bool>> can_keep_copy(const SourceEntry& source,
                                   const proto::Attributes& copy) {
    CO_ASSIGN_OR_RETURN(bool is_current,
                        co_await copier_.is_copy_current(source, copy));
    // An update would also change the names that the source's file lacks.
    if (is_current && copy.link_count() > source.status.st_nlink) {
      CO_ASSIGN_OR_RETURN(is_current,
                          co_await copier_.has_equal_attributes(source, copy));
    }
    if (!is_current || !claim_copy(source, copy)) co_return false;
    if (!request_.should_verify || !S_ISREG(copy.mode())) co_return true;
    CO_ASSIGN_OR_RETURN(is_current, co_await copiers_.compare_data(
                                        source, InodeId{copy.inode_id()}));
    summary_.mismatch_count += !is_current;
    co_return is_current;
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
  // its replacement is complete.
  Destination choose_first_name(
      const Destination& destination,
      const std::optional<proto::Attributes>& existing) {
    if (!existing) return destination;
    return {destination.parent_id,
            fmt::format("{}{:016x}", kTemporaryPrefix, runtime_.get_random())};
  }

  // The creation of `temporary_name` can have applied although it gave `error`.
  // No other run uses that name, so the removal needs no inode id.
  Task<void> remove_unconfirmed_name(const Destination& temporary_name,
                                     const Error& error) {
    if (is_membership_error(error))
      std::ignore = co_await copier_.remove_copy(temporary_name, InodeId{});
  }

  // Renames the copy over `existing`, or else removes it.
  Task<Result<void>> replace_file(const Destination& first, InodeId copy_id,
                                  const Destination& last,
                                  const proto::Attributes& existing) {
    proto::Rename rename;
    rename.set_source_parent_id(to_integer(first.parent_id));
    rename.set_source_name(first.name);
    rename.set_expected_source_id(to_integer(copy_id));
    rename.set_target_parent_id(to_integer(last.parent_id));
    rename.set_target_name(last.name);
    rename.set_expected_target_id(existing.inode_id());
    Result<void> result = co_await client_.rename_entry(std::move(rename));
    if (result.has_error())
      std::ignore = co_await copier_.remove_copy(first, copy_id);
    co_return result;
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
