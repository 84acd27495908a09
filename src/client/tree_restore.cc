#include "client/tree_restore.h"

#include <absl/container/flat_hash_map.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <map>

#include "base/units.h"
#include "client/extended_attribute_copy.h"
#include "runtime/synchronization.h"

namespace arenafs {
namespace {

constexpr size_t kWorkerCount = 64;

// Returns attributes without an inode for an absent name.
Task<Result<proto::Attributes>> find_attributes(Client& client,
                                                InodeId parent_id,
                                                std::string name) {
  if (parent_id == InodeId{}) co_return proto::Attributes();
  Result<proto::Attributes> found =
      co_await client.look_up(parent_id, std::move(name));
  if (found.has_error(ErrorCode::kNotFound) ||
      found.has_error(ErrorCode::kNotDirectory))
    co_return proto::Attributes();
  co_return std::move(found);
}

// Copies up to 1 MiB of the first data from `offset` on, and skips the hole
// before it. Returns the offset that follows.
Task<Result<uint64_t>> rewrite_next_data(Client& client, FileHandle* source,
                                         FileHandle* target, uint64_t offset,
                                         uint64_t size) {
  const Result<uint64_t> start =
      co_await client.seek_file(source, offset, /*is_hole=*/false);
  if (start.has_error(ErrorCode::kPastEndOfFile)) {
    CO_RETURN_IF_ERROR(co_await client.extend_file(target, size));
    co_return size;
  }
  CO_ASSIGN_OR_RETURN(offset, start);
  CO_ASSIGN_OR_RETURN(
      const uint64_t end,
      co_await client.seek_file(source, offset, /*is_hole=*/true));
  CO_ASSIGN_OR_RETURN(
      const BufferList buffers,
      co_await client.read(source, offset, std::min(kMiB, end - offset)));
  for (const Buffer& buffer : buffers) {
    CO_RETURN_IF_ERROR(co_await client.write(target, offset, buffer));
    offset += buffer.size();
  }
  co_return offset;
}

Task<Result<void>> copy_data(Client& client, FileHandle* source,
                             FileHandle* target, uint64_t size) {
  for (uint64_t offset = 0; offset < size;) {
    const Result<uint64_t> shared = co_await client.copy_range(
        source, offset, target, offset, size - offset);
    if (!shared.has_error(ErrorCode::kNotSupported)) {
      if (shared.has_error()) co_return shared.get_error();
      offset += shared.get_value();
      continue;
    }
    // The store refuses to share very short slices.
    const uint64_t end = std::min(size, offset + kMiB);
    while (offset < end) {
      CO_ASSIGN_OR_RETURN(offset, co_await rewrite_next_data(
                                      client, source, target, offset, size));
    }
  }
  co_return {};
}

Task<Result<void>> copy_attributes(Client& client,
                                   const proto::Attributes& source,
                                   const proto::Attributes& target) {
  proto::SetAttributes update;
  update.set_inode_id(target.inode_id());
  // First, because a new owner removes the file's capabilities.
  if (source.uid() != target.uid() || source.gid() != target.gid()) {
    proto::SetAttributes owner = update;
    owner.set_uid(source.uid());
    owner.set_gid(source.gid());
    CO_RETURN_IF_ERROR(co_await client.set_attributes(owner, nullptr));
  }
  CO_ASSIGN_OR_RETURN(const ExtendedAttributeMap expected,
                      co_await read_attribute_map(client, source));
  CO_RETURN_IF_ERROR(
      co_await replace_extended_attributes(client, target, expected));
  if (!S_ISLNK(source.mode())) update.set_mode(source.mode() & ALLPERMS);
  *update.mutable_access_time()->mutable_value() = source.access_time();
  *update.mutable_modification_time()->mutable_value() =
      source.modification_time();
  CO_RETURN_IF_ERROR(co_await client.set_attributes(update, nullptr));
  co_return {};
}

Task<Result<void>> link_beyond_quota(Client& client, const OpenedFile& file,
                                     const proto::Create& create) {
  proto::Link link;
  link.set_inode_id(file.attributes.inode_id());
  link.set_parent_id(create.parent_id());
  link.set_name(create.name());
  link.set_ignores_quota(true);
  CO_RETURN_IF_ERROR(co_await client.link_unnamed_file(file.handle, link));
  co_return {};
}

bool can_differ_in_access(const proto::Attributes& first,
                          const proto::Attributes& second) {
  return first.uid() != second.uid() || first.gid() != second.gid() ||
         first.mode() != second.mode() || first.has_extended_attributes() ||
         second.has_extended_attributes();
}

// Only the owner has access until copy_attributes(). A directory stays empty.
Task<Result<proto::Attributes>> create_copy(Client& client,
                                            const proto::Attributes& source,
                                            InodeId parent_id, std::string name,
                                            bool ignores_quota = false) {
  const InodeId source_id{source.inode_id()};
  proto::Create create;
  create.set_parent_id(to_integer(parent_id));
  create.set_name(std::move(name));
  create.set_mode(source.mode() & (S_IFMT | S_IRWXU));
  create.set_uid(source.uid());
  create.set_gid(source.gid());
  create.set_device_number(source.device_number());
  create.set_ignores_quota(ignores_quota);
  if (S_ISLNK(source.mode())) {
    CO_ASSIGN_OR_RETURN(*create.mutable_symlink_target(),
                        co_await client.read_symlink(source_id));
  }
  if (!S_ISREG(source.mode()) || source.size() == 0)
    co_return co_await client.create_node(create);
  CO_ASSIGN_OR_RETURN(const OpenedFile input,
                      co_await client.open_file(source_id, {}));
  // The data of a file with a name always counts.
  create.set_is_unnamed(ignores_quota);
  const Result<OpenedFile> output =
      co_await client.create_file(create, {.is_writable = true});
  Result<void> copied;
  if (!output.has_error()) {
    copied = co_await copy_data(client, input.handle, output.get_value().handle,
                                source.size());
    if (!copied.has_error() && ignores_quota)
      copied = co_await link_beyond_quota(client, output.get_value(), create);
    const Result<void> closed =
        co_await client.close_file(output.get_value().handle);
    if (!copied.has_error()) copied = closed;
  }
  CO_RETURN_IF_ERROR(co_await client.close_file(input.handle));
  if (output.has_error()) co_return output.get_error();
  if (copied.has_error()) co_return copied.get_error();
  co_return output.get_value().attributes;
}

// One path in both trees.
struct Location {
  InodeId target_parent_id{};
  std::string name;
  // Without an inode if the path is absent.
  proto::Attributes source;
  proto::Attributes target;
};

int64_t compute_growth(const Location& location) {
  return static_cast<int64_t>(location.source.mapped_bytes() -
                              location.target.mapped_bytes());
}

// Whether the quotas allow one source once it has replaced the targets of
// `locations`, which are its names.
bool has_room_to_replace(const proto::Usage& usage,
                         const std::vector<Location>& locations) {
  auto byte_growth = static_cast<int64_t>(locations[0].source.mapped_bytes());
  int64_t inode_growth = 1;
  absl::flat_hash_map<uint64_t, uint64_t> name_counts;
  for (const Location& location : locations) {
    const proto::Attributes& target = location.target;
    if (++name_counts[target.inode_id()] != target.link_count()) continue;
    byte_growth -= static_cast<int64_t>(target.mapped_bytes());
    --inode_growth;
  }
  const auto has_room = [](const proto::QuotaLimit& quota, int64_t growth) {
    return growth <= 0 || quota.used() + growth <= quota.limit();
  };
  return (!usage.has_byte_quota() ||
          has_room(usage.byte_quota(), byte_growth)) &&
         (!usage.has_inode_quota() ||
          has_room(usage.inode_quota(), inode_growth));
}

class TreeRestorer {
 public:
  TreeRestorer(Runtime& runtime, Client& client, TreeRestoreRequest request)
      : runtime_(runtime),
        client_(client),
        request_(std::move(request)),
        worker_finished_(runtime) {}

  // The paths of one depth are independent of each other.
  Task<Result<void>> restore_paths() {
    std::map<size_t, std::vector<std::string>> levels;
    for (std::string& path : request_.paths) {
      levels[path.empty() ? 0 : 1 + std::ranges::count(path, '/')].push_back(
          std::move(path));
    }
    for (auto level = levels.rbegin();
         request_.is_target_visible && level != levels.rend(); ++level) {
      co_await run_step(&TreeRestorer::remove_path, level->second);
    }
    for (const auto& [depth, paths] : levels)
      co_await run_step(&TreeRestorer::create_path, paths);
    std::vector<std::string> refused_paths;
    for (auto& [growth, path] : refused_paths_)
      refused_paths.push_back(std::move(path));
    co_await run_step(&TreeRestorer::replace_file, refused_paths,
                      /*max_worker_count=*/1);
    std::vector<std::string> link_paths;
    for (auto& [source_id, path] : further_link_paths_)
      link_paths.push_back(std::move(path));
    co_await run_step(&TreeRestorer::link_path, link_paths);
    co_await run_step(&TreeRestorer::finish_directory, directory_paths_);
    if (!error_ && is_aborted_)
      co_return make_error(ErrorCode::kInterrupted, "interrupted by a signal");
    if (!error_) co_return {};
    co_return make_error(error_->code, "{} ({} failed in all)", error_->message,
                         error_count_);
  }

 private:
  using Step = Task<Result<void>> (TreeRestorer::*)(const std::string&,
                                                    const Location&);

  Task<void> run_step(Step step, const std::vector<std::string>& paths,
                      size_t max_worker_count = kWorkerCount) {
    next_index_ = 0;
    worker_count_ = std::min(max_worker_count, paths.size());
    for (size_t count = worker_count_; count > 0; --count)
      runtime_.spawn(run_worker(step, paths));
    while (worker_count_ > 0) co_await worker_finished_.wait();
  }

  Task<void> run_worker(Step step, const std::vector<std::string>& paths) {
    while (next_index_ < paths.size() && !is_aborted_) {
      if (request_.is_interrupted && request_.is_interrupted()) {
        is_aborted_ = true;
        break;
      }
      const std::string& path = paths[next_index_++];
      // Whoever owns the directory that has the name must not get its files.
      if (step == &TreeRestorer::create_path && !path.empty() &&
          failed_paths_.contains(std::filesystem::path(path).parent_path())) {
        failed_paths_.insert(path);
        continue;
      }
      const Result<Location> location = co_await locate_path(path);
      Result<void> result;
      if (location.has_error()) {
        result = location.get_error();
      } else {
        result = co_await (this->*step)(path, location.get_value());
      }
      if (step == &TreeRestorer::create_path && request_.report_progress)
        request_.report_progress(++finished_count_);
      if (!result.has_error()) continue;
      if (step == &TreeRestorer::create_path) failed_paths_.insert(path);
      ++error_count_;
      is_aborted_ |= is_membership_error(result.get_error());
      if (!error_)
        error_ = make_error(result.get_error().code, "./{}: {}", path,
                            result.get_error().message);
    }
    --worker_count_;
    worker_finished_.notify_all();
  }

  Task<Result<Location>> locate_path(const std::string& path) {
    Location location;
    if (path.empty()) {
      CO_ASSIGN_OR_RETURN(location.source,
                          co_await client_.get_attributes(request_.source_id));
      CO_ASSIGN_OR_RETURN(location.target,
                          co_await client_.get_attributes(request_.target_id));
      co_return location;
    }
    const std::string parent_path = std::filesystem::path(path).parent_path();
    location.name = std::filesystem::path(path).filename();
    CO_ASSIGN_OR_RETURN(
        const InodeId source_parent_id,
        co_await resolve_tree_path(client_, request_.source_id, parent_path));
    CO_ASSIGN_OR_RETURN(
        location.target_parent_id,
        co_await resolve_tree_path(client_, request_.target_id, parent_path));
    CO_ASSIGN_OR_RETURN(
        location.source,
        co_await find_attributes(client_, source_parent_id, location.name));
    CO_ASSIGN_OR_RETURN(location.target,
                        co_await find_attributes(
                            client_, location.target_parent_id, location.name));
    co_return location;
  }

  Task<Result<void>> remove_name(InodeId parent_id, std::string name,
                                 bool is_directory) {
    proto::Remove request;
    request.set_parent_id(to_integer(parent_id));
    request.set_name(std::move(name));
    request.set_is_directory(is_directory);
    return client_.remove_entry(std::move(request));
  }

  // Leaves what a rename can replace, and a directory that stays one.
  Task<Result<void>> remove_path(const std::string& path,
                                 const Location& location) {
    const bool is_directory = S_ISDIR(location.target.mode());
    if (location.target.inode_id() == 0 ||
        (location.source.inode_id() != 0 &&
         !request_.recreated_paths.contains(path) &&
         S_ISDIR(location.source.mode()) == is_directory))
      co_return {};
    co_return co_await remove_name(location.target_parent_id, location.name,
                                   is_directory);
  }

  std::string choose_first_name(const Location& location) {
    return request_.is_target_visible
               ? fmt::format(".arenafs-restore-{:016x}", runtime_.get_random())
               : location.name;
  }

  // Renames `first_name` into place, or removes it if `result` is an error.
  Task<Result<void>> publish_name(const Location& location,
                                  std::string first_name, Result<void> result) {
    if (first_name == location.name) co_return result;
    if (!result.has_error()) {
      proto::Rename rename;
      rename.set_source_parent_id(to_integer(location.target_parent_id));
      rename.set_target_parent_id(to_integer(location.target_parent_id));
      rename.set_source_name(first_name);
      rename.set_target_name(location.name);
      rename.set_no_replace(S_ISDIR(location.source.mode()));
      result = co_await client_.rename_entry(rename);
    }
    if (result.has_error())
      std::ignore = co_await remove_name(location.target_parent_id, first_name,
                                         S_ISDIR(location.source.mode()));
    co_return result;
  }

  Task<Result<void>> create_file(const Location& location, std::string name,
                                 bool ignores_quota) {
    CO_ASSIGN_OR_RETURN(const proto::Attributes copy,
                        co_await create_copy(client_, location.source,
                                             location.target_parent_id,
                                             std::move(name), ignores_quota));
    CO_RETURN_IF_ERROR(
        co_await copy_attributes(client_, location.source, copy));
    if (!S_ISDIR(location.source.mode()) && location.source.link_count() > 1)
      copy_ids_[location.source.inode_id()] = copy.inode_id();
    co_return {};
  }

  Task<Result<void>> create_path(const std::string& path,
                                 const Location& location) {
    const proto::Attributes& source = location.source;
    if (source.inode_id() == 0) co_return {};
    if (S_ISDIR(source.mode())) {
      if (location.target.inode_id() != 0 &&
          request_.recreated_paths.contains(path)) {
        co_return make_error(ErrorCode::kAlreadyExists,
                             "another directory has its name: rename that");
      }
      // A visible directory appears with its permissions, because a repetition
      // cannot tell an unfinished one from a user's.
      if (!S_ISDIR(location.target.mode()) && request_.is_target_visible) {
        CO_RETURN_IF_ERROR(co_await publish_file(location));
      } else if (!S_ISDIR(location.target.mode())) {
        CO_RETURN_IF_ERROR(co_await create_copy(
            client_, source, location.target_parent_id, location.name));
      } else if (request_.is_target_visible &&
                 can_differ_in_access(source, location.target)) {
        // Its present owner must not read the files meanwhile.
        CO_RETURN_IF_ERROR(
            co_await copy_attributes(client_, source, location.target));
      }
      directory_paths_.push_back(path);
      co_return {};
    }
    if (source.link_count() > 1 &&
        !copy_ids_.try_emplace(source.inode_id()).second) {
      further_link_paths_.emplace(source.inode_id(), path);
      co_return {};
    }
    const Result<void> result = co_await publish_file(location);
    if (!result.has_error(ErrorCode::kQuotaExceeded) ||
        !request_.is_target_visible) {
      co_return result;
    }
    refused_paths_.emplace(compute_growth(location), path);
    co_return {};
  }

  Task<Result<void>> publish_file(const Location& location,
                                  bool ignores_quota = false) {
    const std::string first_name = choose_first_name(location);
    const Result<void> created =
        co_await create_file(location, first_name, ignores_quota);
    co_return co_await publish_name(location, first_name, created);
  }

  // A quota may have room for either version of a file, but not for both. The
  // copy then exceeds it, until it has replaced every name of the target.
  Task<Result<void>> replace_file(const std::string& path,
                                  const Location& location) {
    const uint64_t source_id = location.source.inode_id();
    std::vector<Location> locations = {location};
    const auto [first, last] = further_link_paths_.equal_range(source_id);
    for (auto link = first; link != last; ++link) {
      CO_ASSIGN_OR_RETURN(Location other, co_await locate_path(link->second));
      locations.push_back(std::move(other));
    }
    CO_ASSIGN_OR_RETURN(const proto::Usage usage,
                        co_await client_.get_usage(location.target_parent_id));
    CO_RETURN_IF_ERROR(
        co_await publish_file(location, has_room_to_replace(usage, locations)));
    further_link_paths_.erase(source_id);
    for (size_t index = 1; index < locations.size(); ++index)
      CO_RETURN_IF_ERROR(co_await link_path(path, locations[index]));
    co_return {};
  }

  Task<Result<void>> link_path(const std::string& /*path*/,
                               const Location& location) {
    proto::Link link;
    link.set_inode_id(copy_ids_.at(location.source.inode_id()));
    link.set_parent_id(to_integer(location.target_parent_id));
    link.set_name(choose_first_name(location));
    CO_RETURN_IF_ERROR(co_await client_.create_link(link));
    co_return co_await publish_name(location, link.name(), {});
  }

  // Last, because each new entry changes the times of its directory.
  Task<Result<void>> finish_directory(const std::string& /*path*/,
                                      const Location& location) {
    if (!S_ISDIR(location.target.mode()))
      co_return make_error(ErrorCode::kNotDirectory,
                           "it was replaced during the restore");
    co_return co_await copy_attributes(client_, location.source,
                                       location.target);
  }

  Runtime& runtime_;
  Client& client_;
  TreeRestoreRequest request_;
  std::vector<std::string> directory_paths_;
  // Of create_path(), and the paths below them.
  std::set<std::string> failed_paths_;
  // By source.
  std::multimap<uint64_t, std::string> further_link_paths_;
  // The files that a quota has refused, by their growth.
  std::multimap<int64_t, std::string> refused_paths_;
  // For each source with several links. Zero until its copy is complete.
  absl::flat_hash_map<uint64_t, uint64_t> copy_ids_;
  size_t next_index_ = 0;
  size_t worker_count_ = 0;
  Condition worker_finished_;
  uint64_t finished_count_ = 0;
  uint64_t error_count_ = 0;
  std::optional<Error> error_;
  bool is_aborted_ = false;
};

}  // namespace

bool is_membership_error(const Error& error) {
  return error.code == ErrorCode::kTimeout ||
         error.code == ErrorCode::kFenced ||
         error.code == ErrorCode::kSuspended;
}

Task<Result<std::vector<std::string>>> list_tree(Client& client,
                                                 InodeId directory_id) {
  std::vector<std::string> paths{""};
  std::vector<std::pair<std::filesystem::path, InodeId>> pending{
      {"", directory_id}};
  while (!pending.empty()) {
    const auto directory = std::move(pending.back());
    pending.pop_back();
    for (uint64_t cookie = 0;;) {
      CO_ASSIGN_OR_RETURN(
          const DirectoryPage page,
          co_await client.list_directory(directory.second, cookie));
      if (page.entries.empty()) break;
      cookie = page.entries.back().cookie();
      for (const proto::DirectoryEntry& entry : page.entries) {
        paths.push_back(directory.first / entry.name());
        if (S_ISDIR(entry.mode()))
          pending.emplace_back(paths.back(), InodeId{entry.inode_id()});
      }
    }
  }
  co_return std::move(paths);
}

Task<Result<InodeId>> resolve_tree_path(Client& client, InodeId directory_id,
                                        std::string path) {
  const std::filesystem::path names(path);
  for (const std::filesystem::path& name : names) {
    const Result<InodeId> child_id =
        co_await client.resolve_name(directory_id, name);
    if (child_id.has_error(ErrorCode::kNotDirectory)) co_return InodeId{};
    if (child_id.has_error() || child_id.get_value() == InodeId{})
      co_return child_id;
    directory_id = child_id.get_value();
  }
  co_return directory_id;
}

Task<Result<void>> restore_tree(Runtime& runtime, Client& client,
                                TreeRestoreRequest request) {
  TreeRestorer restorer(runtime, client, std::move(request));
  co_return co_await restorer.restore_paths();
}

}  // namespace arenafs
