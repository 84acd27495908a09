#include "cli/directory_privacy.h"

#include <sys/stat.h>

#include "cli/text_output.h"

namespace arenafs {

bool admits_more_users(const proto::Attributes& present,
                       const proto::Attributes& deleted) {
  constexpr uint32_t kSearchBits = S_IXGRP | S_IXOTH;
  if ((deleted.mode() & kSearchBits) == kSearchBits &&
      !deleted.has_extended_attributes()) {
    return false;
  }
  return present.uid() != deleted.uid() || present.gid() != deleted.gid() ||
         (present.mode() & ~deleted.mode() & kSearchBits) != 0;
}

Result<void> check_directory_privacy(const std::string& path,
                                     const proto::Attributes& present,
                                     const proto::Attributes& deleted) {
  if (!admits_more_users(present, deleted)) return {};
  return make_error(
      ErrorCode::kAccessDenied,
      "{} is another directory now, which can admit more users than the "
      "deleted one: rename it, or give it uid={} gid={} mode={:04o}",
      format_json(path), deleted.uid(), deleted.gid(),
      deleted.mode() & ALLPERMS);
}

}  // namespace arenafs
