#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <functional>
#include <thread>

#include "cli/sync/entry_copier.h"
#include "cli/sync/mailbox.h"
#include "cli/temporary_member.h"

namespace arenafs::tree_sync {

// Spreads copies and comparisons over further members, each with an event loop
// on a thread of its own, because one loop is the limit. See journal/sync.md.
// Call the methods from the tasks of the first member.
class CopierPool {
 public:
  // Joins as a new member, and returns when that has run the task and left.
  using MemberRunner = std::function<Result<void>(const MemberTask&)>;

  // `own_copier` does the work of a small copy, or if no other member joins.
  CopierPool(SystemRuntime& runtime, EntryCopier& own_copier,
             MemberRunner run_member)
      : runtime_(runtime),
        own_copier_(own_copier),
        run_member_(std::move(run_member)) {}

  // Runs `work`, which may call the other methods, and then ends the members.
  Task<Result<void>> run_work(Task<void> work);

  // See EntryCopier.
  Task<Result<InodeId>> create_copy(const SourceEntry& source,
                                    Destination destination);
  Task<Result<bool>> compare_data(const SourceEntry& source, InodeId copy_id);

 private:
  using Job = absl::FunctionRef<Task<void>(EntryCopier&)>;

  struct Member {
    Mailbox jobs;
    std::thread thread;
    // For the member's own thread, and `result` for others after its end.
    SystemRuntime* runtime = nullptr;
    EntryCopier* copier = nullptr;
    Result<void> result;
    // For the first member's tasks.
    bool is_ready = false;
    size_t job_count = 0;
  };

  Task<Result<void>> receive_replies();
  Task<Result<void>> run_and_stop(Task<void> work);
  Task<void> run_job(const SourceEntry& source, Job job);
  // Returns null if no member is ready.
  Member* find_least_busy_member();
  void start_members();
  void end_join();
  // These two run on the thread of `member`.
  Task<Result<void>> serve_jobs(Member& member, SystemRuntime& runtime,
                                Client& client);
  Task<void> serve_job(Member& member, Job job, Condition& completed);

  SystemRuntime& runtime_;
  EntryCopier& own_copier_;
  const MemberRunner run_member_;
  Mailbox replies_;
  std::deque<Member> members_;
  size_t joining_count_ = 0;
  Condition join_ended_{runtime_};
  // Of the jobs so far, in bytes.
  uint64_t total_cost_ = 0;
};

}  // namespace arenafs::tree_sync
