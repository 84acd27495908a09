#include "tests/simulation/recorded_client.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/counter.h"

namespace arenafs {
namespace {

using enum ErrorCode;

constexpr const char* kAttributeName = "user.tag";

ObjectKey make_key(const EntryName& entry) {
  return {ObjectKey::Kind::kEntry, entry.parent_id, entry.name};
}

bool is_outcome_unknown(ErrorCode code) {
  return code == kSuspended || code == kFenced || code == kTimeout;
}

}  // namespace

Call RecordedClient::begin_call() {
  return {client_.get_generation(), checkers_.history.get_next_tick()};
}

void RecordedClient::end_call(Call& call, std::string_view name,
                              const Error* error, Codes expected_codes) {
  call.end_tick = checkers_.history.get_next_tick();
  spdlog::debug("generation={} ticks=[{}, {}] {} -> {}", call.generation,
                call.start_tick, call.end_tick, name,
                error == nullptr ? "success" : error->message);
  if (error == nullptr) return COUNT_EVENT("simulation.call_succeeded");
  if (std::ranges::count(expected_codes, error->code) > 0) return;
  COUNT_EVENT("simulation.call_failed");
  if (checkers_.are_faults_expected &&
      (is_outcome_unknown(error->code) || error->code == kStaleWriteLease)) {
    return;
  }
  // Any call that commits pending writes can find the array full.
  if (error->code == kNoSpace) return COUNT_EVENT("simulation.no_space");
  checkers_.violations.report("unexpected error: {} failed with code={}: {}",
                              name, error->code, error->message);
}

void RecordedClient::end_metadata_call(Call& call, std::string_view name,
                                       const Error* error,
                                       Codes expected_codes) {
  end_call(call, name, error, expected_codes);
  if (error != nullptr) return;
  std::erase_if(failed_mutations_, [&](TaggedMutation* mutation) {
    mutation->is_cancelled = mutation->call.end_tick < call.start_tick;
    return mutation->is_cancelled;
  });
}

void RecordedClient::end_mutation(TaggedMutation& mutation,
                                  std::string_view name, const Error* error,
                                  Codes expected_codes) {
  end_metadata_call(mutation.call, fmt::format("{} tag={}", name, mutation.tag),
                    error, expected_codes);
  // create_file() is stale if the new file is reclaimed before it is opened.
  if (error != nullptr && (is_outcome_unknown(error->code) ||
                           (error->code == kStaleInode && name == "create"))) {
    failed_mutations_.push_back(&mutation);
    return;
  }
  mutation.is_cancelled = true;
  if ((error == nullptr) != (mutation.log_index != 0)) {
    checkers_.violations.report(
        "P2: {} with tag={} returned '{}' but has log_index={}", name,
        mutation.tag, error == nullptr ? "success" : error->message,
        mutation.log_index);
  }
  checkers_.history.add_acknowledgement(mutation.log_index);
}

void RecordedClient::observe_number(const Call& call, ObjectKey key,
                                    uint64_t number) {
  const std::string description =
      fmt::format("kind={} number={}", static_cast<int>(key.kind), number);
  checkers_.history.add_observation(
      {call, std::move(key), description,
       [number](const Version& version) { return version.number == number; }});
}

void RecordedClient::observe_entry_presence(const Call& call,
                                            const EntryName& entry,
                                            bool is_present) {
  checkers_.history.add_observation(
      {call, make_key(entry), is_present ? "presence" : "absence",
       [is_present](const Version& version) {
         return (version.number != 0) == is_present;
       }});
}

void RecordedClient::observe_attributes(const Call& call,
                                        const proto::Attributes& attributes) {
  const InodeId inode_id{attributes.inode_id()};
  observe_number(call, {Kind::kOwner, inode_id}, attributes.uid());
  if (!S_ISREG(attributes.mode())) return;
  observe_number(call, {Kind::kLinkCount, inode_id}, attributes.link_count());
  observe_content(call, inode_id, fmt::format("size={}", attributes.size()),
                  [size = attributes.size()](const Content& content) {
                    return content.get_size() == size;
                  });
}

Task<Result<proto::Attributes>> RecordedClient::look_up(EntryName entry) {
  Call call = begin_call();
  Result<proto::Attributes> result =
      co_await client_.look_up(entry.parent_id, entry.name);
  end_metadata_call(call, "look_up " + entry.name, find_error(result),
                    {kNotFound});
  if (result.has_error(kNotFound)) observe_number(call, make_key(entry), 0);
  if (!result.has_error()) {
    observe_number(call, make_key(entry), result.get_value().inode_id());
    observe_attributes(call, result.get_value());
  }
  co_return std::move(result);
}

Task<Result<std::vector<proto::DirectoryEntry>>> RecordedClient::list_directory(
    InodeId inode_id, std::vector<std::string> candidate_names) {
  Call call = begin_call();
  std::vector<proto::DirectoryEntry> entries;
  std::map<std::string, uint64_t> inode_ids;
  for (const std::string& name : candidate_names) inode_ids[name] = 0;
  Result<DirectoryPage> page = DirectoryPage();
  do {
    const uint64_t cookie = entries.empty() ? 0 : entries.back().cookie();
    page = co_await client_.list_directory(inode_id, cookie);
    if (page.has_error()) break;
    for (const proto::DirectoryEntry& entry : page.get_value().entries) {
      entries.push_back(entry);
      inode_ids[entry.name()] = entry.inode_id();
    }
  } while (!page.get_value().entries.empty());
  end_metadata_call(call, "list_directory", find_error(page), {});
  if (page.has_error()) co_return page.get_error();
  for (const auto& [name, entry_inode_id] : inode_ids) {
    observe_number(call, {Kind::kEntry, inode_id, name}, entry_inode_id);
  }
  co_return std::move(entries);
}

Task<Result<proto::Attributes>> RecordedClient::get_attributes(
    InodeId inode_id) {
  Call call = begin_call();
  Result<proto::Attributes> result = co_await client_.get_attributes(inode_id);
  end_metadata_call(call, fmt::format("get_attributes inode_id={}", inode_id),
                    find_error(result), {kStaleInode});
  if (result.has_error(kStaleInode)) {
    observe_number(call, {Kind::kLinkCount, inode_id}, 0);
  }
  if (!result.has_error()) observe_attributes(call, result.get_value());
  co_return std::move(result);
}

Task<Result<void>> RecordedClient::get_extended_attribute(InodeId inode_id) {
  Call call = begin_call();
  const auto result = co_await client_.get_extended_attributes(inode_id);
  end_metadata_call(call, "get_extended_attributes", find_error(result),
                    {kStaleInode});
  if (result.has_error()) co_return result.get_error();
  const std::vector<proto::ExtendedAttribute>& attributes = result.get_value();
  observe_number(call, {Kind::kExtendedAttribute, inode_id},
                 attributes.empty() ? 0 : std::stoul(attributes[0].value()));
  co_return {};
}

proto::Create RecordedClient::make_create(const EntryName& entry, uint32_t type,
                                          uint32_t tag) {
  proto::Create request;
  request.set_parent_id(to_integer(entry.parent_id));
  request.set_name(entry.name);
  request.set_mode(type | 0755);
  request.set_uid(tag);
  if (S_ISLNK(type)) request.set_symlink_target("target");
  return request;
}

void RecordedClient::end_create(TaggedMutation& mutation,
                                const EntryName& entry, const Error* error) {
  end_mutation(mutation, "create", error, {kAlreadyExists, kStaleInode});
  if (error != nullptr && error->code == kAlreadyExists) {
    observe_entry_presence(mutation.call, entry, true);
  }
}

Task<Result<proto::Attributes>> RecordedClient::create_node(EntryName entry,
                                                            uint32_t type) {
  TaggedMutation& mutation = checkers_.model.add_mutation(begin_call());
  const proto::Create request = make_create(entry, type, mutation.tag);
  Result<proto::Attributes> result = co_await client_.create_node(request);
  end_create(mutation, entry, find_error(result));
  co_return std::move(result);
}

Task<Result<void>> RecordedClient::create_link(InodeId inode_id,
                                               EntryName entry) {
  TaggedMutation& mutation = checkers_.model.add_mutation(begin_call());
  proto::Link request;
  request.set_inode_id(to_integer(inode_id));
  request.set_parent_id(to_integer(entry.parent_id));
  request.set_name(entry.name);
  if (!checkers_.model.tag_link(request, mutation.tag)) co_return {};
  const Result<proto::Attributes> result =
      co_await client_.create_link(request);
  end_mutation(mutation, "link", find_error(result),
               {kAlreadyExists, kNotFound, kStaleInode});
  if (result.has_error(kAlreadyExists)) {
    observe_entry_presence(mutation.call, entry, true);
  } else if (result.has_error(kNotFound) || result.has_error(kStaleInode)) {
    observe_number(mutation.call, {Kind::kLinkCount, inode_id}, 0);
  }
  if (result.has_error()) co_return result.get_error();
  co_return {};
}

Task<Result<void>> RecordedClient::remove_entry(EntryName entry,
                                                bool is_directory) {
  TaggedMutation& mutation = checkers_.model.add_mutation(begin_call());
  proto::Remove request;
  request.set_parent_id(to_integer(entry.parent_id));
  request.set_name(entry.name);
  request.set_is_directory(is_directory);
  request.set_uid(mutation.tag);
  Result<void> result = co_await client_.remove_entry(request);
  end_mutation(mutation, "remove", find_error(result),
               {kNotFound, kIsDirectory, kNotDirectory});
  if (result.has_error(kNotFound)) {
    observe_entry_presence(mutation.call, entry, false);
  }
  co_return std::move(result);
}

Task<Result<void>> RecordedClient::rename_entry(EntryName source,
                                                EntryName target,
                                                bool no_replace,
                                                bool exchange) {
  TaggedMutation& mutation = checkers_.model.add_mutation(begin_call());
  proto::Rename request;
  request.set_source_parent_id(to_integer(source.parent_id));
  request.set_source_name(source.name);
  request.set_target_parent_id(to_integer(target.parent_id));
  request.set_target_name(target.name);
  request.set_no_replace(no_replace);
  request.set_exchange(exchange);
  request.set_uid(mutation.tag);
  Result<void> result = co_await client_.rename_entry(request);
  end_mutation(mutation, "rename", find_error(result),
               {kNotFound, kAlreadyExists, kIsDirectory, kNotDirectory});
  if (result.has_error(kNotFound) && !exchange) {
    observe_entry_presence(mutation.call, source, false);
  } else if (result.has_error(kAlreadyExists)) {
    observe_entry_presence(mutation.call, target, true);
  }
  co_return std::move(result);
}

Task<Result<void>> RecordedClient::set_attributes(InodeId inode_id,
                                                  std::optional<uint64_t> size,
                                                  OpenFile* file,
                                                  bool must_set_time) {
  TaggedMutation& mutation = checkers_.model.add_mutation(begin_call());
  proto::SetAttributes request;
  request.set_inode_id(to_integer(inode_id));
  request.set_uid(mutation.tag);
  if (size) request.set_size(*size);
  // A time makes the update travel with the commit of pending writes.
  if (must_set_time || (!size && mutation.tag % 2 == 0))
    request.mutable_modification_time();
  FileHandle* handle = file == nullptr ? nullptr : file->handle;
  const Result<proto::Attributes> result =
      co_await client_.set_attributes(request, handle);
  end_mutation(mutation, "set_attributes", find_error(result), {kStaleInode});
  if (result.has_error()) co_return result.get_error();
  co_return {};
}

Task<Result<void>> RecordedClient::set_extended_attribute(InodeId inode_id) {
  TaggedMutation& mutation = checkers_.model.add_mutation(begin_call());
  proto::SetExtendedAttribute request;
  request.set_inode_id(to_integer(inode_id));
  request.set_name(kAttributeName);
  request.set_value(std::to_string(mutation.tag));
  Result<void> result = co_await client_.set_extended_attribute(request);
  end_mutation(mutation, "set_extended_attribute", find_error(result),
               {kStaleInode});
  co_return std::move(result);
}

}  // namespace arenafs
