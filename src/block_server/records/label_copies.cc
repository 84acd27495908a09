#include "block_server/records/label_copies.h"

#include <spdlog/spdlog.h>

#include <map>
#include <optional>

#include "base/counter.h"

namespace arenafs::block {

Task<Result<proto::LunLabel>> LabelCopies::read_copy(uint64_t offset) {
  proto::LunLabel label;
  CO_RETURN_IF_ERROR(co_await file_.read_record(offset, label));
  CO_RETURN_IF_ERROR(check_geometry(label));
  co_return label;
}

Result<void> LabelCopies::check_names(const proto::LunLabel& label,
                                      const std::string& volume_id) const {
  if (label.volume_id() != volume_id) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        R"(the label names another volume: expected="{}" actual="{}")",
        volume_id, label.volume_id());
  }
  if (label.lun_id() != to_integer(lun_id_)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the label names another LUN id: expected={} actual={}",
                      lun_id_, label.lun_id());
  }
  return {};
}

Task<Result<void>> LabelCopies::load(std::string volume_id) {
  std::optional<Error> first_error;
  for (const uint64_t offset : kLabelOffsets) {
    const Result<proto::LunLabel> copy = co_await read_copy(offset);
    const Result<void> result =
        copy.has_error() ? make_error(copy.get_error().code,
                                      "no valid label (not formatted, or "
                                      "damaged: see `arenafs lun repair`): {}",
                                      copy.get_error().message)
                         : check_names(copy.get_value(), volume_id);
    if (!result.has_error()) {
      label_ = copy.get_value();
      co_return {};
    }
    if (!first_error) first_error = result.get_error();
    // A later version has written the LUN.
    if (result.has_error(ErrorCode::kNotSupported)) break;
  }
  co_return *first_error;
}

Task<Result<void>> LabelCopies::rewrite_copy(uint64_t offset) {
  CO_RETURN_IF_ERROR(co_await file_.write_record(offset, label_));
  CO_RETURN_IF_ERROR(co_await read_copy(offset));
  co_return {};
}

Task<void> LabelCopies::repair_copies(Ownership& ownership) {
  std::map<uint64_t, std::string> defects_by_offset;
  bool has_other_label = false;
  for (const uint64_t offset : kLabelOffsets) {
    const Result<proto::LunLabel> copy = co_await read_copy(offset);
    if (copy.has_error()) {
      defects_by_offset[offset] = copy.get_error().message;
    } else if (copy.get_value().uuid() != label_.uuid()) {
      defects_by_offset[offset] = "it is the label of another LUN";
      has_other_label = true;
    }
  }
  if (has_other_label && defects_by_offset.size() == kLabelOffsets.size()) {
    ownership.abandon("the storage of the LUN now has another label");
  }
  std::string problem;
  for (const auto& [offset, defect] : defects_by_offset) {
    if (ownership.check_held().has_error()) co_return;
    const Result<void> result = co_await rewrite_copy(offset);
    if (result.has_error()) {
      problem = fmt::format("cannot repair the label at offset={}: {}", offset,
                            result.get_error().message);
    } else {
      COUNT_EVENT("block.label_repaired");
      spdlog::warn("LUN {}: rewrote the label at offset={}: {}", lun_id_,
                   offset, defect);
    }
  }
  if (!problem.empty() && problem != problem_) {
    spdlog::error("LUN {}: {}", lun_id_, problem);
  }
  problem_ = std::move(problem);
}

}  // namespace arenafs::block
