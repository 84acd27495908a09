#include "fuse/mount.h"

#include <spdlog/spdlog.h>

#include <filesystem>

#include "client/session/membership.h"
#include "client/session/session.h"
#include "fuse/attachment_server.h"
#include "fuse/killed_thread.h"
#include "fuse/mount_points.h"
#include "fuse/mount_privileges.h"
#include "fuse/takeover/successor.h"
#include "fuse/takeover/supervisor.h"
#include "fuse/transport/connection_watchdog.h"
#include "fuse/transport/dead_mount.h"
#include "fuse/transport/kernel_session.h"
#include "fuse/transport/request_reader.h"
#include "fuse/unlinked_nodes.h"
#include "monitoring/mechanism_errors.h"
#include "monitoring/monitor.h"
#include "protocol/mount_source.h"

namespace arenafs {
namespace {

constexpr Duration kStoreRetryDelay = 20ms;
constexpr Duration kClosePollInterval = 1ms;
constexpr Duration kUnmountPollInterval = 100ms;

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
        const Credentials& credentials, std::vector<std::string> flags)
      : runtime_(runtime),
        client_(runtime, config, credentials),
        file_system_(runtime, client_, config.mount.kernel_cache),
        reader_(runtime.get_event_loop(), file_system_.replies,
                file_system_.sync_barrier, file_system_.writeback,
                client_.get_write_budget(), file_system_.gate),
        takeovers_(file_system_, unlinked_nodes_, reader_, config.volume_id),
        source_(get_mount_source(config.volume_id)),
        flags_(std::move(flags)),
        operation_timeout_(config.timers.operation_timeout) {
    file_system_.needs_shared_mmap = config.mount.shared_mmap;
  }

  Membership& get_membership() { return client_.get_membership(); }

  Result<void> take_mount(const proto::TakeoverOffer& offer) {
    ASSIGN_OR_RETURN(session_,
                     fuse::take_mount(offer, file_system_, unlinked_nodes_));
    start_watchdog(session_);
    return {};
  }

  void set_dead_mount(std::optional<fuse::MountLocation> dead_mount) {
    dead_mount_ = std::move(dead_mount);
    if (dead_mount_)
      std::ranges::copy(fuse::list_replaced_flags(), back_inserter(flags_));
  }

  Result<void> serve_metrics(const Config& config, const Principal& principal) {
    ASSIGN_OR_RETURN(
        monitor_, start_monitor(runtime_, config, principal, get_membership()));
    return {};
  }

  Task<Result<void>> run(std::string mount_point) {
    if (!session_) CO_RETURN_IF_ERROR(co_await wait_for_join());
    client_.set_kill_detector([](CallerId caller_id) {
      return fuse::is_thread_killed(static_cast<pid_t>(caller_id));
    });
    client_.set_close_waiter(
        [this](InodeId inode_id) { return wait_for_closes(inode_id); });
    client_.get_session().set_change_handler(
        std::bind_front(&Mount::apply_remote_change, this));
    runtime_.spawn(stop_on_signal());
    // Installs the signal handler before a signal could leave a stale mount.
    co_await runtime_.yield();
    const Result<void> served = co_await serve_requests(mount_point);
    const Result<void> left = co_await client_.leave(stop_deadline_);
    if (served.has_error()) co_return served.get_error();
    if (auto failure = file_system_.page_writer.take_last_failure()) {
      co_return make_error(failure->code, "dropped stores to a mapping: {}",
                           failure->message);
    }
    co_return left;
  }

 private:
  // Has no timeout, because the store can start any time after this machine.
  // Fails if the store refuses the key, and at an unmount, because a later join
  // would fence the next mount of this name.
  Task<Result<void>> wait_for_join() {
    while (true) {
      if (dead_mount_ && !fuse::is_dead_mount(*dead_mount_))
        co_return fuse::make_unmounted_error(*dead_mount_);
      const TimePoint poll_time = runtime_.get_time() + kUnmountPollInterval;
      const Result<void> joined = co_await client_.wait_until_live(poll_time);
      if (!joined.has_error() || runtime_.get_time() < poll_time)
        co_return joined;
    }
  }

  Task<Result<void>> serve_requests(const std::string& mount_point) {
    Result<fuse::KernelSession> mounted = fuse::KernelSession();
    const auto mount = [&] {
      mounted = fuse::mount_session(file_system_, source_, mount_point, flags_,
                                    dead_mount_);
      if (mounted.has_error()) return;
      fuse::report_device(mounted.get_value().get_deleter().location->device);
      start_watchdog(mounted.get_value());
    };
    if (!session_) {
      co_await runtime_.run_blocking(mount);
      CO_ASSIGN_OR_RETURN(session_, std::move(mounted));
    }
    spdlog::info("mounted {} with generation={}", mount_point,
                 client_.get_generation());

    file_system_.replies.start(fuse_session_fd(session_.get()));
    runtime_.spawn(file_system_.sync_barrier.probe_kernel(
        [this] { return file_system_.page_writer.has_deferred_pages(); }));
    attachments_.start(session_.get_deleter().location->device);
    accept_takeovers();
    const Result<void> served = co_await reader_.read_requests(session_.get());
    takeovers_.stop();
    attachments_.stop();
    spdlog::info("unmounting {}", mount_point);
    co_await write_back_mappings();
    co_await file_system_.drain_requests();
    file_system_.replies.stop();
    if (SystemRuntime::has_stop_signal()) fuse::report_device(fuse::kNoDevice);
    co_return served;
  }

  Task<void> apply_remote_change(proto::Notice::InodeChange change) {
    const InodeId inode_id{change.inode_id()};
    if (change.has_size()) {
      co_await file_system_.pages.raise_size(inode_id, change.size());
    } else {
      co_await file_system_.owners.update_owner(inode_id, change.uid(),
                                                change.gid());
    }
  }

  void accept_takeovers() {
    const auto set_watchdog_enabled = [this](bool is_enabled) {
      watchdog_.reset();
      if (is_enabled) start_watchdog(session_);
    };
    const auto release_resources = [this] {
      attachments_.stop();
      monitor_.reset();
    };
    const Result<void> started =
        takeovers_.start(*session_.get_deleter().location, fuse::is_successor(),
                         {set_watchdog_enabled, release_resources});
    if (started.has_error())
      set_mechanism_error("takeover", started.get_error().message);
  }

  // close(2) has queued its RELEASE when it returns.
  Task<void> wait_for_closes(InodeId inode_id) {
    co_await reader_.wait_until_drained();
    // Starts the handlers of those requests.
    co_await runtime_.yield();
    while (file_system_.is_open(inode_id) &&
           std::ranges::any_of(file_system_.get_handles(inode_id),
                               &fuse::OpenHandle::is_closing)) {
      co_await runtime_.sleep_for(kClosePollInterval);
    }
  }

  // Blocks.
  void start_watchdog(const fuse::KernelSession& session) {
    auto started = fuse::ConnectionWatchdog::start_process(
        session.get_deleter().location->device);
    if (started.has_error()) {
      set_mechanism_error(
          "watchdog", "after a SIGKILL, callers can hang until umount -f: " +
                          started.get_error().message);
    } else {
      watchdog_ = std::move(started.get_value());
    }
  }

  Task<void> stop_on_signal() {
    co_await runtime_.wait_for_stop_signal();
    takeovers_.stop();
    co_await write_back_mappings();
    reader_.stop();
  }

  // Ends the daemon's own calls on the mount, and passes the dirty pages to the
  // client. Without a lease they would be dropped, so it waits for the store.
  Task<void> write_back_mappings() {
    fuse::PageWriter& page_writer = file_system_.page_writer;
    if (stop_deadline_ == kNoDeadline) {
      stop_deadline_ = runtime_.get_time() + operation_timeout_;
      // Only later failures change the exit code.
      page_writer.take_last_failure();
    }
    if (page_writer.has_mappable_handles()) {
      co_await wait_for_store(stop_deadline_);
    }
    // The store knows nothing of these pages, so no event would list their
    // loss.
    if (page_writer.has_deferred_pages() && !get_membership().is_live()) {
      spdlog::warn(
          "dirty pages of mappings delay the exit until the store returns; "
          "SIGKILL drops them");
      co_await wait_for_store(kNoDeadline);
      stop_deadline_ = runtime_.get_time() + operation_timeout_;
    }
    co_await page_writer.stop_mapped_reads();
    co_await unlinked_nodes_.stop();
    co_await file_system_.owners.stop();
    co_await file_system_.kernel_inodes.stop();
    co_await file_system_.barrier.stop();
    co_await file_system_.pages.stop();
    co_await file_system_.writeback.stop();
    co_await file_system_.sync_barrier.stop();
  }

  // A live lease is not enough, because it outlasts the start of an outage.
  Task<void> wait_for_store(TimePoint deadline) {
    while (runtime_.get_time() < deadline) {
      const Result<void> live = co_await client_.wait_until_live(deadline);
      if (live.has_error()) break;
      const Result<proto::Usage> usage = co_await client_.get_usage();
      if (!usage.has_error()) break;
      co_await runtime_.sleep_for(kStoreRetryDelay);
    }
  }

  SystemRuntime& runtime_;
  Client client_;
  fuse::FileSystem file_system_;
  fuse::UnlinkedNodes unlinked_nodes_{file_system_};
  fuse::AttachmentServer attachments_{file_system_};
  std::unique_ptr<fuse::ConnectionWatchdog> watchdog_;
  // Its destruction unmounts, after the pending writes are committed.
  fuse::KernelSession session_;
  fuse::RequestReader reader_;
  fuse::TakeoverServer takeovers_;
  std::unique_ptr<Monitor> monitor_;
  const std::string source_;
  std::vector<std::string> flags_;
  const Duration operation_timeout_;
  // The mount that this one replaces.
  std::optional<fuse::MountLocation> dead_mount_;
  // Set when the mount starts to stop.
  TimePoint stop_deadline_ = kNoDeadline;
};

Result<void> run_successor(const Config& config, const Credentials& credentials,
                           const MountOptions& options) {
  ASSIGN_OR_RETURN(const proto::TakeoverOffer offer,
                   fuse::accept_offer(config, credentials));
  SystemRuntime runtime;
  Mount mount(runtime, config, credentials, options.flags);
  RETURN_IF_ERROR(mount.take_mount(offer));
  // The old daemon can no longer continue.
  const Result<void> served =
      mount.serve_metrics(config, credentials.principal);
  if (served.has_error()) spdlog::error("{}", served.get_error().message);
  return runtime.run(mount.run(offer.mount_point()));
}

}  // namespace

Result<void> run_mount(const Config& config, const Credentials& credentials,
                       const MountOptions& options) {
  // Checked first, because a join fences the previous member of the same name.
  RETURN_IF_ERROR(check_mount_privileges());
  if (fuse::is_successor()) return run_successor(config, credentials, options);
  const std::optional<fuse::MountLocation> dead_mount =
      options.restarts ? fuse::find_replaced_mount(options.mount_point)
                       : std::nullopt;
  if (const auto nested_path =
          dead_mount ? fuse::find_lost_submount(*dead_mount) : std::nullopt) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a new mount would uncover the directory below {}; run "
                      "umount --lazy {}, and mount both again",
                      *nested_path, dead_mount->path);
  }
  ASSIGN_OR_RETURN(
      std::string mount_point,
      dead_mount ? dead_mount->path : resolve_mount_point(options.mount_point));
  SystemRuntime runtime;
  Mount mount(runtime, config, credentials, options.flags);
  mount.set_dead_mount(dead_mount);
  RETURN_IF_ERROR(mount.serve_metrics(config, credentials.principal));
  return runtime.run(mount.run(std::move(mount_point)));
}

}  // namespace arenafs
