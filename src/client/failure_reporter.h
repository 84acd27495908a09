#pragma once

#include "client/metadata_client.h"

namespace arenafs {

// Adds the files that may lack accepted writes to the store's events.
class FailureReporter {
 public:
  FailureReporter(Runtime& runtime, Membership& membership,
                  MetadataClient& metadata)
      : runtime_(runtime), membership_(membership), metadata_(metadata) {}

  // Sends the report in the background. It outlasts a fence, which is a common
  // cause of the failure.
  void report_failure(InodeId inode_id, const Error& cause);
  // kTimeout if a report is still unanswered at `deadline`.
  Task<Result<void>> wait_for_reports(TimePoint deadline);

 private:
  Task<void> send_report(proto::Mutation mutation);

  Runtime& runtime_;
  Membership& membership_;
  MetadataClient& metadata_;
  uint64_t pending_report_count_ = 0;
  Condition report_completed_{runtime_};
};

}  // namespace arenafs
