#include "fuse/snapshot_access.h"

#include "fuse/moved_directories.h"

namespace arenafs::fuse {
namespace {

constexpr Duration kAccessInspectionTimeout = 3s;

Task<bool> is_in_write_test(Request request) {
  co_return is_write_test(
      co_await request.get_file_system().inspector.try_wait_for_call(
          request.get_context().pid, kAccessInspectionTimeout));
}

// A walk can leave the snapshot again, and an overlay writes to a copy.
Task<bool> is_in_final_check(Request request) {
  const CallPhase phase = co_await read_call_phase(request);
  co_return phase.is_in_access_check && !phase.is_in_overlay;
}

}  // namespace

Task<Result<void>> reject_write_test(Request request,
                                     const proto::Attributes& inode) {
  // As on a read-only file system, a special file stays writable.
  const bool is_special = !S_ISREG(inode.mode()) && !S_ISDIR(inode.mode()) &&
                          !S_ISLNK(inode.mode());
  if (is_special || is_own_thread(request.get_context().pid)) co_return {};
  // The cheaper inspection comes first.
  std::array inspections{is_in_write_test, is_in_final_check};
  if (!can_inspect_calls()) std::swap(inspections[0], inspections[1]);
  for (const auto inspect_caller : inspections) {
    const bool is_match = co_await inspect_caller(request);
    if (!is_match) co_return {};
  }
  co_return make_error(ErrorCode::kReadOnly, "inode_id={} is in a snapshot",
                       inode.inode_id());
}

}  // namespace arenafs::fuse
