#pragma once

#include <memory>
#include <optional>

#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace arenafs {

class EventLoop;

// The Runtime of a Linux process. It starts threads on demand, inside run().
//
//   SystemRuntime runtime;
//   BlockServer server(runtime, ...);
//   const Result<void> result = runtime.run(serve(runtime, server));
//
// An object that spawns tasks must outlive run(), so it must not be a local
// variable of the main task. Channel and LeaderChannel are exceptions.
class SystemRuntime final : public Runtime {
 public:
  SystemRuntime();
  ~SystemRuntime() override;

  // Runs all tasks until `main_task` completes, then joins the threads and
  // destroys the remaining tasks. May be called again afterwards.
  void run(Task<void> main_task);
  template <typename T>
  T run(Task<T> main_task) {
    std::optional<T> result;
    run(internal::store_result(std::move(main_task), result));
    return std::move(*result);
  }

  // Completes once the process has received SIGTERM or SIGINT. The signals keep
  // their default action until the first call.
  Task<void> wait_for_stop_signal();
  // Whether wait_for_stop_signal() would complete at once.
  static bool has_stop_signal();

  // For tasks that serve descriptors of their own.
  EventLoop& get_event_loop() { return *event_loop_; }

  TimePoint get_time() const override;
  int64_t get_wall_time_ns() const override;
  void fill_random(MutableByteSpan destination) override;
  Network& get_network() override { return *network_; }
  Storage& get_storage() override { return *storage_; }
  Task<Result<HostIdentity>> identify_host(std::string address,
                                           std::string path) override;
  Task<void> run_unlocked(uint64_t byte_count,
                          absl::FunctionRef<void()> function) override;
  Task<void> run_in_parallel(Duration expected_duration,
                             absl::FunctionRef<void()> function) override;
  // As run_unlocked(), for a `function` that can block for any time.
  Task<void> run_blocking(absl::FunctionRef<void()> function);

 private:
  // Drives the protected part of Scheduler.
  friend class EventLoop;

  std::unique_ptr<EventLoop> event_loop_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<Storage> storage_;
};

}  // namespace arenafs
