#include "cli/sync/copier_pool.h"

#include <algorithm>
#include <optional>
#include <system_error>
#include <utility>
#include <vector>

namespace arenafs::tree_sync {
namespace {

constexpr unsigned kMaxMemberCount = 4;
// A file takes about as long as this much data.
constexpr uint64_t kFileCost = 256 * kKiB;
// A smaller copy ends before further members would have joined.
constexpr uint64_t kMinParallelCost = 128 * kMiB;

}  // namespace

Task<Result<void>> CopierPool::run_work(Task<void> work) {
  std::vector<Task<Result<void>>> tasks;
  tasks.push_back(receive_replies());
  tasks.push_back(run_and_stop(std::move(work)));
  const std::vector<Result<void>> results =
      co_await collect_all(runtime_, std::move(tasks));
  co_return results[0].has_error() ? results[0] : results[1];
}

Task<Result<InodeId>> CopierPool::create_copy(const SourceEntry& source,
                                              Destination destination) {
  std::optional<Result<InodeId>> result;
  const auto job = [&](EntryCopier& copier) -> Task<void> {
    result.emplace(co_await copier.create_copy(source, destination));
  };
  co_await run_job(source, job);
  co_return std::move(*result);
}

Task<Result<bool>> CopierPool::compare_data(const SourceEntry& source,
                                            InodeId copy_id) {
  std::optional<Result<bool>> result;
  const auto job = [&](EntryCopier& copier) -> Task<void> {
    result.emplace(co_await copier.compare_data(source, copy_id));
  };
  co_await run_job(source, job);
  co_return std::move(*result);
}

Task<Result<void>> CopierPool::receive_replies() {
  const Result<void> result = co_await replies_.run_functions(runtime_);
  // A failure precedes the first job, and no member could answer after it.
  total_cost_ = kMinParallelCost;
  co_return result;
}

Task<Result<void>> CopierPool::run_and_stop(Task<void> work) {
  co_await work;
  for (Member& member : members_) member.jobs.post_function(nullptr);
  const auto join_threads = [&] {
    for (Member& member : members_) member.thread.join();
  };
  co_await runtime_.run_blocking(join_threads);
  replies_.post_function(nullptr);
  // A member that has not joined has no part in the result.
  for (const Member& member : members_) {
    if (member.is_ready && member.result.has_error()) co_return member.result;
  }
  co_return {};
}

Task<void> CopierPool::run_job(const SourceEntry& source, Job job) {
  if (total_cost_ < kMinParallelCost) {
    total_cost_ += kFileCost + source.status.st_size;
    if (total_cost_ >= kMinParallelCost) start_members();
  }
  // The first member would otherwise queue the next hundreds of large files.
  while (joining_count_ > 0) co_await join_ended_.wait();
  Member* const member = find_least_busy_member();
  if (member == nullptr) co_return co_await job(own_copier_);
  Condition completed(runtime_);
  ++member->job_count;
  member->jobs.post_function(
      [&] { member->runtime->spawn(serve_job(*member, job, completed)); });
  co_await completed.wait();
  --member->job_count;
}

CopierPool::Member* CopierPool::find_least_busy_member() {
  Member* best = nullptr;
  for (Member& member : members_) {
    if (member.is_ready &&
        (best == nullptr || member.job_count < best->job_count))
      best = &member;
  }
  return best;
}

void CopierPool::start_members() {
  const unsigned count =
      std::min(kMaxMemberCount, std::thread::hardware_concurrency() / 2);
  while (members_.size() < count) {
    Member& member = members_.emplace_back();
    try {
      member.thread = std::thread([this, &member] {
        member.result = run_member_(
            std::bind_front(&CopierPool::serve_jobs, this, std::ref(member)));
        replies_.post_function([this, &member] {
          if (!member.is_ready) end_join();
        });
      });
      ++joining_count_;
    } catch (const std::system_error&) {
      members_.pop_back();
      return;
    }
  }
}

void CopierPool::end_join() {
  if (--joining_count_ == 0) join_ended_.notify_all();
}

Task<Result<void>> CopierPool::serve_jobs(Member& member,
                                          SystemRuntime& runtime,
                                          Client& client) {
  EntryCopier copier(runtime, client, own_copier_.get_context());
  member.runtime = &runtime;
  member.copier = &copier;
  // It runs only once the mailbox works.
  member.jobs.post_function([&] {
    replies_.post_function([this, &member] {
      member.is_ready = true;
      end_join();
    });
  });
  co_return co_await member.jobs.run_functions(runtime);
}

Task<void> CopierPool::serve_job(Member& member, Job job,
                                 Condition& completed) {
  co_await job(*member.copier);
  replies_.post_function([&completed] { completed.notify_one(); });
}

}  // namespace arenafs::tree_sync
