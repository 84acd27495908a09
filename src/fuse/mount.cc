#include "fuse/mount.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <filesystem>
#include <list>

#include "fuse/kernel_session.h"
#include "fuse/request_reader.h"
#include "system/descriptor.h"

namespace arenafs {
namespace {

// The kernel wakes readers in turn, so more of them means colder CPU caches.
constexpr unsigned kMinReaderCount = 2;
constexpr unsigned kMaxReaderCount = 8;

// Returns the absolute path of the directory `mount_point`.
Result<std::string> resolve_mount_point(const std::string& mount_point) {
  std::error_code error;
  const std::filesystem::path path =
      std::filesystem::canonical(mount_point, error);
  if (!error && std::filesystem::is_directory(path, error))
    return path.string();
  if (!error) error = std::make_error_code(std::errc::not_a_directory);
  return make_error(ErrorCode::kInvalidArgument, "cannot mount {}: {}{}",
                    mount_point, error.message(),
                    error == std::errc::not_connected
                        ? "; remove the stale mount with fusermount3 -uz"
                        : "");
}

class Mount {
 public:
  Mount(SystemRuntime& runtime, const Config& config,
        const Credentials& credentials)
      : runtime_(runtime),
        client_(runtime, config, credentials),
        file_system_(runtime, client_),
        stop_requested_(runtime) {}

  Task<Result<void>> run(std::string mount_point, Duration join_timeout) {
    CO_RETURN_IF_ERROR(
        co_await client_.wait_until_live(runtime_.get_time() + join_timeout));
    runtime_.spawn(stop_on_signal());
    // Installs the signal handler before a signal could leave a stale mount.
    co_await runtime_.yield();
    const Result<void> served = co_await serve_requests(mount_point);
    const Result<void> left = co_await client_.leave();
    if (served.has_error()) co_return served.get_error();
    co_return left;
  }

 private:
  Task<Result<void>> serve_requests(const std::string& mount_point) {
    Result<void> mounted;
    const auto mount = [&] { mounted = mount_and_start_readers(mount_point); };
    co_await runtime_.run_blocking(mount);
    if (mounted.has_error()) co_return mounted.get_error();
    spdlog::info("mounted {} with generation={}", mount_point,
                 client_.get_generation());

    while (!stop_result_) co_await stop_requested_.wait();
    spdlog::info("unmounting {}", mount_point);
    while (!readers_.empty()) {
      readers_.remove_if(std::mem_fn(&fuse::RequestReader::try_stop));
      co_await runtime_.sleep_for(1ms);
    }
    co_await file_system_.drain_requests();
    co_return *stop_result_;
  }

  Result<void> mount_and_start_readers(const std::string& mount_point) {
    ASSIGN_OR_RETURN(session_, fuse::mount_session(file_system_, mount_point));
    const unsigned reader_count = std::clamp(
        std::thread::hardware_concurrency(), kMinReaderCount, kMaxReaderCount);
    while (readers_.size() < reader_count) {
      readers_.emplace_back(session_.get(), [this](int error_number) {
        runtime_.enter_from_foreign_thread(stop_on_disconnect(error_number));
      });
    }
    return {};
  }

  Task<void> stop_on_signal() {
    co_await runtime_.wait_for_stop_signal();
    request_stop({});
  }

  Task<void> stop_on_disconnect(int error_number) {
    Result<void> result;
    if (error_number != ENODEV) {
      result = make_error(ErrorCode::kIoError, "cannot read /dev/fuse: {}",
                          describe_errno(error_number));
    }
    request_stop(std::move(result));
    co_return;
  }

  void request_stop(Result<void> result) {
    if (!stop_result_) stop_result_ = std::move(result);
    stop_requested_.notify_all();
  }

  SystemRuntime& runtime_;
  Client client_;
  fuse::FileSystem file_system_;
  // Its destruction unmounts, after the pending writes are committed.
  fuse::KernelSession session_;
  std::list<fuse::RequestReader> readers_;
  std::optional<Result<void>> stop_result_;
  Condition stop_requested_;
};

}  // namespace

Result<void> run_mount(const Config& config, const Credentials& credentials,
                       const MountOptions& options) {
  // Checked first, because a join fences the previous member of the same name.
  ASSIGN_OR_RETURN(std::string mount_point,
                   resolve_mount_point(options.mount_point));
  SystemRuntime runtime;
  Mount mount(runtime, config, credentials);
  return runtime.run(mount.run(std::move(mount_point), options.join_timeout));
}

}  // namespace arenafs
