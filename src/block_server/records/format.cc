#include <algorithm>
#include <cstring>
#include <filesystem>

#include "block_server/block_server.h"
#include "block_server/records/locked_file.h"
#include "block_server/records/records.h"

namespace arenafs {
namespace {

using block::kReservedAreaSize;

// A LUN that has passed every check.
struct FormatPlan {
  // Locked. Null if the file does not exist.
  std::unique_ptr<File> file;
  uint64_t current_size = 0;
  proto::LunLabel label;
};

Task<Result<void>> check_zeros(File& file, uint64_t offset, uint64_t length) {
  const Buffer contents = Buffer::allocate(length);
  CO_RETURN_IF_ERROR(co_await file.read(offset, contents.get_span()));
  const std::string_view bytes = to_string_view(contents.get_span());
  if (bytes[0] == '\0' &&
      std::memcmp(bytes.data(), bytes.data() + 1, length - 1) == 0)
    co_return {};

  proto::LunLabel label;
  if (offset == block::kLabelOffset && length >= kBlockSize &&
      !block::decode_record(contents.get_span().first(kBlockSize), label)
           .has_error()) {
    co_return make_error(ErrorCode::kAlreadyExists,
                         "already formatted as LUN {} of volume \"{}\"; "
                         "--force destroys its data",
                         label.lun_id(), label.volume_id());
  }
  co_return make_error(ErrorCode::kAlreadyExists,
                       "holds data at offset={}; --force destroys it",
                       offset + bytes.find_first_not_of('\0'));
}

// File systems, partition tables and
// volume managers keep signatures near the two ends; the rest is sampled.
Task<Result<void>> check_empty(File& file, uint64_t size) {
  constexpr uint64_t kSampleCount = 256;
  const uint64_t end_length = std::min(size, kReservedAreaSize);
  if (end_length == 0) co_return {};
  CO_RETURN_IF_ERROR(co_await check_zeros(file, 0, end_length));
  CO_RETURN_IF_ERROR(co_await check_zeros(file, size - end_length, end_length));
  const uint64_t stride =
      std::max(round_down(size / kSampleCount, kBlockSize), kBlockSize);
  for (uint64_t offset = end_length; offset + kBlockSize <= size;
       offset += stride) {
    CO_RETURN_IF_ERROR(co_await check_zeros(file, offset, kBlockSize));
  }
  co_return {};
}

Result<proto::LunLabel> make_label(const Config& config, LunId lun_id,
                                   uint64_t size, uint64_t uuid) {
  proto::LunLabel label;
  label.set_volume_id(config.volume_id);
  label.set_lun_id(to_integer(lun_id));
  label.set_uuid(uuid);
  label.set_size(size);
  label.set_first_arena_offset(kReservedAreaSize);
  label.set_arena_size(config.arena_size);
  if (size > kReservedAreaSize && config.arena_size > 0) {
    label.set_arena_count((size - kReservedAreaSize) / config.arena_size);
  }
  RETURN_IF_ERROR(block::check_geometry(label));
  RETURN_IF_ERROR(block::encode_record(label));
  return label;
}

Task<void> record_replaced_uuids(FormatPlan& plan) {
  constexpr int kMaxCount = 16;
  const Buffer block = Buffer::allocate(kBlockSize);
  const Result<void> result =
      co_await plan.file->read(block::kLabelOffset, block.get_span());
  if (result.has_error()) co_return;
  const Result<proto::LunLabel> old = block::decode_label(block.get_span());
  if (old.has_error() || old.get_value().lun_id() != plan.label.lun_id())
    co_return;
  auto& uuids = *plan.label.mutable_replaced_uuids();
  uuids.Add(old.get_value().uuid());
  uuids.MergeFrom(old.get_value().replaced_uuids());
  uuids.Truncate(std::min(uuids.size(), kMaxCount));
}

Task<Result<FormatPlan>> plan_format(Runtime& runtime, const Config& config,
                                     const LunConfig& lun, bool force) {
  FormatPlan plan;
  auto file = co_await block::open_locked_file(runtime, lun.path, {});
  if (!file.has_error(ErrorCode::kNotFound) || lun.size == 0) {
    CO_ASSIGN_OR_RETURN(plan.file, std::move(file));
    CO_ASSIGN_OR_RETURN(plan.current_size, co_await plan.file->get_size());
    if (!force) {
      CO_RETURN_IF_ERROR(co_await check_empty(*plan.file, plan.current_size));
    }
  }
  const uint64_t size = lun.size > 0 ? lun.size : plan.current_size;
  CO_ASSIGN_OR_RETURN(
      plan.label, make_label(config, lun.id, size, runtime.get_random() | 1));
  if (plan.file != nullptr) co_await record_replaced_uuids(plan);
  co_return std::move(plan);
}

// The label comes last, so a valid one implies valid progress records.
Task<Result<void>> write_reserved_area(FormatPlan& plan) {
  File& file = *plan.file;
  if (plan.current_size < plan.label.size()) {
    CO_RETURN_IF_ERROR(co_await file.set_size(plan.label.size()));
  }
  // Also erases the signatures of the previous contents.
  const Buffer area = Buffer::allocate_zeroed(kReservedAreaSize);
  proto::LogProgress progress;
  progress.set_uuid(plan.label.uuid());
  for (uint64_t sequence = 0; sequence < 2; ++sequence) {
    progress.set_sequence(sequence);
    const Buffer record = block::encode_record(progress).get_value();
    std::copy_n(record.data(), record.size(),
                area.data() + block::get_progress_offset(sequence));
  }
  CO_RETURN_IF_ERROR(co_await file.write(0, area.get_span()));
  CO_RETURN_IF_ERROR(co_await file.sync());
  const Buffer label = block::encode_record(plan.label).get_value();
  for (const uint64_t offset : block::kLabelOffsets) {
    CO_RETURN_IF_ERROR(co_await file.write(offset, label.get_span()));
  }
  co_return co_await file.sync();
}

// Creates `path` and its missing ancestors so that they survive a power loss.
Task<Result<void>> create_durable_directory(Storage& storage,
                                            std::filesystem::path path) {
  const auto names = co_await storage.list_directory(path);
  if (!names.has_error(ErrorCode::kNotFound)) co_return {};
  const std::filesystem::path parent = path.parent_path();
  if (parent != path) {
    CO_RETURN_IF_ERROR(co_await create_durable_directory(storage, parent));
  }
  CO_RETURN_IF_ERROR(co_await storage.create_directory(path));
  co_return co_await storage.sync_directory(parent);
}

Task<Result<void>> execute_format(Runtime& runtime, const Config& config,
                                  const LunConfig& lun, bool force) {
  CO_ASSIGN_OR_RETURN(FormatPlan plan,
                      co_await plan_format(runtime, config, lun, force));
  if (plan.file != nullptr) co_return co_await write_reserved_area(plan);

  Storage& storage = runtime.get_storage();
  const std::string directory = std::filesystem::path(lun.path).parent_path();
  CO_RETURN_IF_ERROR(co_await create_durable_directory(storage, directory));
  const OpenOptions options{.create = true, .lock = true};
  CO_ASSIGN_OR_RETURN(plan.file, co_await storage.open_file(lun.path, options));
  const Result<void> written = co_await write_reserved_area(plan);
  if (written.has_error()) {
    CO_RETURN_IF_ERROR(co_await storage.remove_file(lun.path));
    co_return written;
  }
  co_return co_await storage.sync_directory(directory);
}

// Returns the next ranges from `offset` on that can hold data.
Task<Result<RangeSet>> list_data_ranges(File& file, uint64_t offset,
                                        uint64_t size) {
  constexpr size_t kMaxRangeCount = 1024;
  Result<RangeSet> ranges =
      co_await file.list_written_ranges(offset, kMaxRangeCount);
  if (!ranges.has_error(ErrorCode::kNotSupported)) co_return std::move(ranges);
  RangeSet remainder;
  remainder.insert(offset, size - offset);
  co_return std::move(remainder);
}

Task<Result<void>> scan_lun(Runtime& runtime, const LunConfig& lun,
                            const ScanObserver& observer) {
  constexpr uint64_t kReadSize = 4 * kMiB;
  const OpenOptions options{.read_only = true, .single_pass = true};
  auto opened = co_await runtime.get_storage().open_file(lun.path, options);
  if (opened.has_error(ErrorCode::kNotFound)) co_return {};
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<File> file, std::move(opened));
  CO_ASSIGN_OR_RETURN(const uint64_t size, co_await file->get_size());
  for (uint64_t offset = 0; offset < size;) {
    CO_ASSIGN_OR_RETURN(const RangeSet ranges,
                        co_await list_data_ranges(*file, offset, size));
    if (ranges.empty()) break;
    for (const auto& [start, end] : ranges.get_ranges()) {
      for (offset = start; offset < end;
           offset = std::min(offset + kReadSize, end)) {
        CO_RETURN_IF_ERROR(co_await check_zeros(
            *file, offset, std::min(kReadSize, end - offset)));
        observer(offset, size);
      }
    }
  }
  co_return {};
}

Error make_format_error(const LunConfig& lun, const Error& cause) {
  return make_error(cause.code, "cannot format LUN {} ({}): {}", lun.id,
                    lun.path, cause.message);
}

}  // namespace

Task<Result<void>> check_lun_formattable(Runtime& runtime, const Config& config,
                                         const LunConfig& lun, bool force) {
  const auto plan = co_await plan_format(runtime, config, lun, force);
  if (plan.has_error()) co_return make_format_error(lun, plan.get_error());
  co_return {};
}

Task<Result<void>> check_lun_zeroed(Runtime& runtime, const LunConfig& lun,
                                    ScanObserver observer) {
  const auto result = co_await scan_lun(runtime, lun, observer);
  if (result.has_error()) co_return make_format_error(lun, result.get_error());
  co_return {};
}

Task<Result<void>> format_lun(Runtime& runtime, const Config& config,
                              const LunConfig& lun, bool force) {
  const auto result = co_await execute_format(runtime, config, lun, force);
  if (result.has_error()) co_return make_format_error(lun, result.get_error());
  co_return {};
}

}  // namespace arenafs
