#include "cli/sync/entry_copier.h"

#include <algorithm>
#include <cstring>

#include "client/session/session.h"
#include "client/tree_restore.h"
#include "fuse/conversion.h"

namespace arenafs::tree_sync {
namespace {

bool is_same_time(const timespec& time, const proto::Timestamp& timestamp) {
  return timestamp.seconds() == time.tv_sec &&
         timestamp.nanoseconds() == time.tv_nsec;
}

// Compares the mode, the owner, the group and the modification time.
bool has_source_status(const SourceEntry& source,
                       const proto::Attributes& copy) {
  const struct stat& status = source.status;
  return copy.mode() == status.st_mode && copy.uid() == status.st_uid &&
         copy.gid() == status.st_gid &&
         is_same_time(status.st_mtim, copy.modification_time());
}

// Whether a read of the copy has failed in a way that a new copy cures.
template <typename Value>
bool is_unreadable(const Result<Value>& result) {
  return result.has_error(ErrorCode::kChecksumMismatch) ||
         result.has_error(ErrorCode::kIoError);
}

proto::Create make_create(const SourceEntry& source, Destination destination,
                          mode_t permissions) {
  proto::Create create;
  create.set_parent_id(to_integer(destination.parent_id));
  create.set_name(std::move(destination.name));
  create.set_mode((source.status.st_mode & S_IFMT) | permissions);
  create.set_uid(source.status.st_uid);
  create.set_gid(source.status.st_gid);
  create.set_device_number(source.status.st_rdev);
  create.set_symlink_target(source.symlink_target);
  return create;
}

// Whether the range of `file` is a hole, or holds zeros.
Task<Result<bool>> is_range_zero(Client& client, FileHandle* file,
                                 uint64_t offset, uint64_t end) {
  while (offset < end) {
    const Result<uint64_t> start =
        co_await client.seek_file(file, offset, /*is_hole=*/false);
    if (start.has_error(ErrorCode::kPastEndOfFile)) break;
    CO_ASSIGN_OR_RETURN(offset, start);
    if (offset >= end) break;
    CO_ASSIGN_OR_RETURN(
        const BufferList buffers,
        co_await client.read(file, offset, std::min(kMiB, end - offset)));
    if (get_total_size(buffers) == 0) co_return false;
    for (const Buffer& buffer : buffers) {
      const std::string_view bytes = to_string_view(buffer.get_span());
      if (bytes.find_first_not_of('\0') != std::string_view::npos)
        co_return false;
      offset += buffer.size();
    }
  }
  co_return true;
}

bool is_same_data(const BufferList& actual, const Buffer& expected) {
  if (get_total_size(actual) != expected.size()) return false;
  const std::byte* position = expected.data();
  for (const Buffer& buffer : actual) {
    if (std::memcmp(buffer.data(), position, buffer.size()) != 0) return false;
    position += buffer.size();
  }
  return true;
}

}  // namespace

EntryCopier::EntryCopier(SystemRuntime& runtime, Client& client,
                         CopyContext& context)
    : runtime_(runtime),
      client_(client),
      context_(context),
      source_calls_(runtime),
      streams_(runtime, kMaxStreamCount) {
  if (!context.should_verify) client.get_session().disable_update_prefetch();
}

Task<Result<proto::Attributes>> EntryCopier::create_directory(
    const SourceEntry& source, Destination destination) {
  return client_.create_node(
      make_create(source, std::move(destination), S_IRWXU));
}

Task<Result<InodeId>> EntryCopier::create_copy(const SourceEntry& source,
                                               Destination destination) {
  const Generation generation = client_.get_generation();
  proto::Attributes copy;
  const Result<void> created = co_await create_entry(source, destination, copy);
  const InodeId copy_id{copy.inode_id()};
  if (!created.has_error()) co_return copy_id;
  if (copy_id == InodeId{}) co_return created.get_error();
  // The last mutation can have applied, and another run can rely on the copy.
  if (is_membership_error(created.get_error()) ||
      client_.get_generation() != generation) {
    const Result<bool> is_complete = co_await resume_copy(source, copy_id);
    if (is_complete.has_error()) co_return created.get_error();
    if (is_complete.get_value()) co_return copy_id;
  }
  std::ignore = co_await remove_copy(destination, copy_id);
  co_return created.get_error();
}

Task<Result<void>> EntryCopier::wait_for_rejoin() {
  // Delays the end of a run during an outage.
  constexpr Duration kRejoinTimeout = 10s;
  return client_.wait_until_live(runtime_.get_time() + kRejoinTimeout);
}

Task<Result<bool>> EntryCopier::resume_copy(const SourceEntry& source,
                                            InodeId copy_id) {
  CO_RETURN_IF_ERROR(co_await wait_for_rejoin());
  CO_ASSIGN_OR_RETURN(const proto::Attributes copy,
                      co_await client_.get_attributes(copy_id));
  if (!S_ISREG(copy.mode())) {
    CO_RETURN_IF_ERROR(co_await update_attributes(source, copy));
    co_return true;
  }
  if (!is_same_time(source.status.st_mtim, copy.modification_time())) {
    if ((copy.mode() & ALLPERMS) == 0) co_return false;
    co_return make_error(ErrorCode::kBusy, "the copy is in use");
  }
  CO_ASSIGN_OR_RETURN(const bool is_current,
                      co_await is_copy_current(source, copy));
  if (!is_current) co_return false;
  co_return co_await compare_data(source, copy_id);
}

Task<Result<void>> EntryCopier::remove_copy(Destination destination,
                                            InodeId copy_id) {
  proto::Remove remove;
  remove.set_parent_id(to_integer(destination.parent_id));
  remove.set_name(std::move(destination.name));
  remove.set_expected_inode_id(to_integer(copy_id));
  remove.set_is_temporary(true);
  Result<void> result = co_await client_.remove_entry(remove);
  if (result.has_error(ErrorCode::kFenced) ||
      result.has_error(ErrorCode::kSuspended)) {
    CO_RETURN_IF_ERROR(co_await wait_for_rejoin());
    result = co_await client_.remove_entry(remove);
  }
  if (result.has_error(ErrorCode::kNotFound) ||
      result.has_error(ErrorCode::kFailedPrecondition)) {
    co_return {};
  }
  co_return result;
}

Task<Result<bool>> EntryCopier::is_copy_current(const SourceEntry& source,
                                                const proto::Attributes& copy) {
  const struct stat& status = source.status;
  if ((status.st_mode & S_IFMT) != (copy.mode() & S_IFMT)) co_return false;
  if (S_ISREG(status.st_mode)) {
    co_return copy.size() == static_cast<uint64_t>(status.st_size) &&
        is_same_time(status.st_mtim, copy.modification_time());
  }
  if (!S_ISLNK(status.st_mode))
    co_return copy.device_number() == status.st_rdev;
  CO_ASSIGN_OR_RETURN(const std::string target,
                      co_await client_.read_symlink(InodeId{copy.inode_id()}));
  co_return target == source.symlink_target;
}

Task<Result<bool>> EntryCopier::compare_data(const SourceEntry& source,
                                             InodeId copy_id) {
  const auto stream = co_await begin_stream(source);
  CO_ASSIGN_OR_RETURN(const OpenedFile copy,
                      co_await client_.open_file(copy_id, {}));
  const Result<bool> is_equal = co_await compare_open_file(source, copy.handle);
  CO_RETURN_IF_ERROR(co_await client_.close_file(copy.handle));
  co_return is_equal;
}

Task<Result<bool>> EntryCopier::has_equal_attributes(
    const SourceEntry& source, const proto::Attributes& copy) {
  if (!has_source_status(source, copy)) co_return false;
  CO_ASSIGN_OR_RETURN(const ExtendedAttributeMap attributes,
                      co_await read_attribute_map(client_, copy));
  co_return attributes == source.extended_attributes;
}

Task<Result<bool>> EntryCopier::update_attributes(
    const SourceEntry& source, const proto::Attributes& copy) {
  const struct stat& status = source.status;
  const Result<bool> replaced = co_await replace_extended_attributes(
      client_, copy, source.extended_attributes);
  // The limit of one inode does not stop the other entries.
  if (replaced.has_error(ErrorCode::kNoSpace))
    co_return Error{ErrorCode::kValueTooLarge, replaced.get_error().message};
  CO_ASSIGN_OR_RETURN(bool has_changed, replaced);
  has_changed |= !has_source_status(source, copy);
  if (!has_changed && is_same_time(status.st_atim, copy.access_time()))
    co_return false;
  proto::SetAttributes update;
  update.set_inode_id(copy.inode_id());
  if (!S_ISLNK(status.st_mode)) update.set_mode(status.st_mode & ALLPERMS);
  update.set_uid(status.st_uid);
  update.set_gid(status.st_gid);
  *update.mutable_access_time()->mutable_value() =
      fuse::convert_to_timestamp(status.st_atim);
  *update.mutable_modification_time()->mutable_value() =
      fuse::convert_to_timestamp(status.st_mtim);
  CO_RETURN_IF_ERROR(
      co_await client_.set_attributes(std::move(update), nullptr));
  co_return has_changed;
}

Task<std::optional<Semaphore::Permit>> EntryCopier::begin_stream(
    const SourceEntry& file) {
  if (file.status.st_size <= kMaxSmallFileSize) co_return std::nullopt;
  co_return co_await streams_.acquire();
}

Task<Result<SourceChunk>> EntryCopier::read_chunk(const SourceEntry& file,
                                                  SourceReader& reader) {
  Result<SourceChunk> chunk = Error{ErrorCode::kInterrupted, "interrupted"};
  const auto read_source = [&] { chunk = reader.read_chunk(); };
  if (SystemRuntime::has_stop_signal()) co_return std::move(chunk);
  if (file.status.st_size <= kMaxSmallFileSize) {
    co_await call_source(read_source);
  } else {
    // The data is in this thread's CPU cache when it is checksummed.
    co_await runtime_.run_blocking(read_source);
  }
  co_return std::move(chunk);
}

Task<Result<void>> EntryCopier::create_entry(const SourceEntry& source,
                                             Destination destination,
                                             proto::Attributes& copy) {
  const proto::Create create =
      make_create(source, std::move(destination), /*permissions=*/0);
  const bool has_data =
      S_ISREG(source.status.st_mode) && source.status.st_size > 0;
  if (has_data) {
    const auto stream = co_await begin_stream(source);
    CO_ASSIGN_OR_RETURN(
        const OpenedFile file,
        co_await client_.create_file(create, {.is_writable = true}));
    copy = file.attributes;
    Result<void> written = co_await write_file(source, file);
    if (!written.has_error()) written = Client::check_lost_writes(file.handle);
    // The attributes then travel with the last commit.
    if (!written.has_error() && !context_.should_verify) {
      const Result<bool> updated = co_await update_attributes(source, copy);
      if (updated.has_error()) written = updated.get_error();
    }
    const Result<void> closed = co_await client_.close_file(file.handle);
    if (written.has_error()) co_return written;
    if (closed.has_error() || !context_.should_verify) co_return closed;
  } else {
    CO_ASSIGN_OR_RETURN(copy, co_await client_.create_node(create));
  }
  if (has_data) {
    CO_ASSIGN_OR_RETURN(
        const bool is_equal,
        co_await compare_data(source, InodeId{copy.inode_id()}));
    if (!is_equal) {
      co_return make_error(
          ErrorCode::kChecksumMismatch,
          "the new copy is unreadable, or differs from the source");
    }
  }
  CO_RETURN_IF_ERROR(co_await update_attributes(source, copy));
  co_return {};
}

Task<Result<void>> EntryCopier::write_file(const SourceEntry& source,
                                           const OpenedFile& copy) {
  SourceReader reader(source);
  for (SourceChunk chunk; !chunk.is_last;) {
    CO_ASSIGN_OR_RETURN(chunk, co_await read_chunk(source, reader));
    if (chunk.data.empty())
      co_return co_await client_.extend_file(copy.handle, chunk.offset);
    CO_RETURN_IF_ERROR(
        co_await client_.write(copy.handle, chunk.offset, chunk.data));
    context_.copied_byte_count += chunk.data.size();
  }
  co_return {};
}

Task<Result<bool>> EntryCopier::compare_open_file(const SourceEntry& source,
                                                  FileHandle* copy) {
  SourceReader reader(source);
  uint64_t offset = 0;
  for (SourceChunk chunk; !chunk.is_last;) {
    CO_ASSIGN_OR_RETURN(chunk, co_await read_chunk(source, reader));
    const Result<bool> is_zero =
        co_await is_range_zero(client_, copy, offset, chunk.offset);
    if (is_unreadable(is_zero)) co_return false;
    CO_ASSIGN_OR_RETURN(bool is_equal, is_zero);
    if (!is_equal || chunk.data.empty()) co_return is_equal;
    Result<BufferList> read =
        co_await client_.read(copy, chunk.offset, chunk.data.size());
    if (is_unreadable(read)) co_return false;
    CO_ASSIGN_OR_RETURN(const BufferList data, std::move(read));
    const auto compare = [&] { is_equal = is_same_data(data, chunk.data); };
    co_await runtime_.run_unlocked(chunk.data.size(), compare);
    if (!is_equal) co_return false;
    context_.verified_byte_count += chunk.data.size();
    offset = chunk.offset + chunk.data.size();
  }
  co_return true;
}

}  // namespace arenafs::tree_sync
