#pragma once

#include <string>

#include "base/identifiers.h"
#include "block_server/ownership/ownership.h"
#include "block_server/records/record_file.h"

namespace arenafs::block {

// The copies of the label of one LUN. The references must outlive it.
class LabelCopies {
 public:
  LabelCopies(RecordFile& file, LunId lun_id) : file_(file), lun_id_(lun_id) {}

  // Takes the first valid copy that names `volume_id` and the LUN's id. Without
  // one, returns the defect of the first copy.
  Task<Result<void>> load(std::string volume_id);
  const proto::LunLabel& get_label() const { return label_; }

  // Rewrites each copy that differs from the loaded label, if `ownership` is
  // held. If the LUN was formatted again, it abandons `ownership` instead.
  Task<void> repair_copies(Ownership& ownership);
  // Describes a damaged copy that repair_copies() could not rewrite, or returns
  // an empty string.
  const std::string& get_health_error() const { return problem_; }

 private:
  Task<Result<proto::LunLabel>> read_copy(uint64_t offset);
  Result<void> check_names(const proto::LunLabel& label,
                           const std::string& volume_id) const;
  Task<Result<void>> rewrite_copy(uint64_t offset);

  RecordFile& file_;
  const LunId lun_id_;
  proto::LunLabel label_;
  std::string problem_;
};

}  // namespace arenafs::block
