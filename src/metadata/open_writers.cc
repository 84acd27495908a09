#include "metadata/open_writers.h"

#include "metadata/events.h"

namespace arenafs::metadata {

void apply_close_report(Context& context, InodeId inode_id, LeaseEpoch epoch) {
  auto& open_writers = context.state.open_writers;
  const OpenWriterKey key{context.sender, inode_id};
  // A delayed report must not erase the row of a later lease.
  const LeaseEpoch* listed_epoch = open_writers.find_row(key);
  if (listed_epoch != nullptr && *listed_epoch <= epoch) {
    open_writers.erase_row(key);
  }
}

void update_open_writer(Context& context, const proto::Commit& commit) {
  auto& open_writers = context.state.open_writers;
  const OpenWriterKey key{context.sender, InodeId{commit.inode_id()}};
  const LeaseEpoch epoch{commit.lease_epoch()};
  if (commit.is_close_report() && !commit.is_file_open()) {
    apply_close_report(context, key.inode_id, epoch);
  } else if (commit.is_file_open() &&
             (commit.release_write_lease() || commit.is_close_report())) {
    open_writers.put_row(key, epoch);
  }
}

void report_open_writers(Context& context, std::string_view cause) {
  const State& state = context.state;
  for (const auto& [key, epoch] : state.open_writers.get_rows()) {
    const WriteLeaseRow* lease = state.write_leases.find_row(key.inode_id);
    if (state.inodes.find_row(key.inode_id) != nullptr &&
        (lease == nullptr || lease->generation != key.generation)) {
      record_failed_close(context, key.generation, key.inode_id, cause);
    }
  }
}

}  // namespace arenafs::metadata
