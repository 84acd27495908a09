#include "backup/create.h"

#include "protocol/timestamp.h"
#include "scrubber/checkpoint.h"

namespace arenafs::backup {
namespace {

Result<void> check_majority(const scrubber::Checkpoint& checkpoint) {
  const auto& source = checkpoint.replicas[checkpoint.source_index];
  const bool has_majority = checkpoint.has_majority([&](const auto& replica) {
    return !replica.digest.has_error() &&
           replica.digest.get_value() == source.digest.get_value();
  });
  if (has_majority) return {};
  return make_error(
      ErrorCode::kChecksumMismatch,
      "the state of {} at log_index={} differs from that of other "
      "replicas: run `arenafs fsck`",
      source.name, checkpoint.log_index);
}

Task<Result<CreatedBackup>> write_backup(scrubber::ClusterAccess& access,
                                         BackupFileWriter& writer,
                                         proto::BackupHeader header) {
  header.set_volume_id(access.config.volume_id);
  *header.mutable_time() = make_timestamp(access.runtime.get_wall_time_ns());
  CO_ASSIGN_OR_RETURN(
      const uint64_t log_index,
      co_await scrubber::open_checkpoint(access, /*is_backup=*/true));
  header.set_log_index(log_index);
  CO_RETURN_IF_ERROR(co_await writer.write_header(header));
  const scrubber::ChunkConsumer write_chunk =
      std::bind_front(&BackupFileWriter::write_chunk, &writer);
  CO_ASSIGN_OR_RETURN(
      const scrubber::Checkpoint checkpoint,
      co_await scrubber::read_checkpoint(access, log_index, write_chunk));
  CO_RETURN_IF_ERROR(check_majority(checkpoint));
  CO_RETURN_IF_ERROR(co_await writer.publish_file());
  co_return CreatedBackup{header, writer.get_size()};
}

}  // namespace

Task<Result<CreatedBackup>> create_backup(scrubber::ClusterAccess& access,
                                          BackupFileWriter& writer,
                                          proto::BackupHeader header) {
  while (true) {
    const size_t failed_count = access.failed_source_names.size();
    Result<CreatedBackup> created =
        co_await write_backup(access, writer, header);
    // Only the failure of a source is repeated, once for each replica.
    if (access.failed_source_names.size() <= failed_count)
      co_return std::move(created);
  }
}

}  // namespace arenafs::backup
