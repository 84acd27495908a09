#include "fuse/takeover/takeover_server.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>

#include "base/version.h"
#include "client/session/session.h"
#include "fuse/init_flags.h"
#include "fuse/mount_points.h"
#include "fuse/takeover/message_stream.h"
#include "fuse/takeover/supervisor.h"
#include "fuse/takeover/takeover_socket.h"
#include "fuse/transport/kernel_session.h"

namespace arenafs::fuse {
namespace {

constexpr Duration kIdlePollInterval = 1ms;
constexpr Duration kAcceptDelay = 100ms;
constexpr Duration kCommandTimeout = 5s;
// Work in progress can wait for a queued request, so a pause is bounded. The
// bound doubles from one attempt to the next, and then starts again.
constexpr Duration kMinDrainTime = 30ms;
constexpr Duration kMaxDrainTime = 480ms;
// The old daemon renews no lease meanwhile.
constexpr Duration kLoadTimeout = 2s;

Error describe_successor_failure(const Error& error) {
  return make_error(error.code, "the new daemon has failed: {}", error.message);
}

Result<void> receive_reply(int socket, proto::TakeoverReply& reply,
                           Duration timeout) {
  RETURN_IF_ERROR(receive_message(socket, reply, timeout));
  if (reply.error().empty()) return {};
  return Error{ErrorCode::kFailedPrecondition, reply.error()};
}

Task<void> reap_process(Runtime& runtime, pid_t process_id) {
  while (waitpid(process_id, nullptr, WNOHANG) == 0)
    co_await runtime.sleep_for(kAcceptDelay);
}

}  // namespace

struct TakeoverServer::Successor {
  std::string executable_path;
  pid_t process_id = 0;
  Descriptor socket;
  Descriptor token{eventfd(1, EFD_CLOEXEC | EFD_NONBLOCK)};
  proto::TakeoverReply reply;
};

Result<void> TakeoverServer::start(MountLocation mount, bool is_successor,
                                   Hooks hooks) {
  mount_ = std::move(mount);
  hooks_ = std::move(hooks);
  SystemRuntime& runtime = file_system_.runtime;
  ASSIGN_OR_RETURN(Descriptor listener,
                   is_successor ? Descriptor(kListenerDescriptor)
                                : listen_for_takeovers(runtime, mount_.device));
  ASSIGN_OR_RETURN(listener_,
                   runtime.get_event_loop().watch(std::move(listener)));
  runtime.spawn(accept_requests());
  return {};
}

void TakeoverServer::stop() {
  is_stopped_ = true;
  file_system_.gate.open_gate();
  if (listener_) listener_->input.set_ready();
}

Task<void> TakeoverServer::accept_requests() {
  while (!is_stopped_) {
    Descriptor socket(
        accept4(listener_->descriptor.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (socket.get() < 0 && errno == EAGAIN) {
      co_await listener_->input.changed.wait();
    } else if (socket.get() >= 0 && has_root_peer(socket.get())) {
      file_system_.runtime.spawn(serve_request(std::move(socket)));
    } else {
      co_await file_system_.runtime.sleep_for(kAcceptDelay);
    }
  }
  listener_.reset();
}

Task<void> TakeoverServer::serve_request(Descriptor socket) {
  const Result<void> result = co_await run_takeover(socket.get());
  proto::TakeoverReply reply;
  reply.set_error(result.get_error().message);
  spdlog::warn("continuing after a failed takeover: {}", reply.error());
  std::ignore = send_message(socket.get(), reply, /*timeout=*/0s);
}

Task<Result<void>> TakeoverServer::run_takeover(int socket) {
  SystemRuntime& runtime = file_system_.runtime;
  proto::TakeoverRequest request;
  Result<void> received;
  const auto receive = [&] {
    received = receive_message(socket, request, kCommandTimeout);
  };
  co_await runtime.run_blocking(receive);
  if (received.has_error()) co_return received;
  if (is_busy_ || is_stopped_) {
    co_return make_error(ErrorCode::kBusy,
                         "another takeover or a stop is in progress");
  }
  if (!find_mount(mount_.device, mount_.path)) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "the mount has left {}, and no other path leads to its root",
        mount_.path);
  }
  const TimePoint deadline =
      runtime.get_time() + Duration(request.timeout_ns());
  std::array<int, 2> sockets{-1, -1};
  socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data());
  Successor successor{.executable_path = request.executable_path(),
                      .socket = Descriptor(sockets[0])};
  {
    const Descriptor peer(sockets[1]);
    CO_ASSIGN_OR_RETURN(successor.process_id,
                        spawn_daemon(successor.executable_path,
                                     {peer.get(), successor.token.get(),
                                      file_system_.device_descriptor,
                                      listener_->descriptor.get()}));
  }
  spdlog::info("passing the mount to {} with pid={}", successor.executable_path,
               successor.process_id);
  is_busy_ = true;
  transfer_.set_preparing(true);
  Result<void> result = co_await check_successor(successor, deadline);
  if (!result.has_error()) result = co_await pause_mount(deadline);
  if (!result.has_error()) result = pass_mount(successor, socket);
  kill(successor.process_id, SIGKILL);
  runtime.spawn(reap_process(runtime, successor.process_id));
  transfer_.set_preparing(false);
  file_system_.gate.open_gate();
  is_busy_ = false;
  co_return result;
}

Task<Result<void>> TakeoverServer::check_successor(Successor& successor,
                                                   TimePoint deadline) {
  proto::TakeoverOffer offer;
  offer.set_state_version(kMountStateVersion);
  offer.set_volume_id(volume_id_);
  offer.set_generation(to_integer(file_system_.client.get_generation()));
  offer.set_mount_point(mount_.path);
  offer.set_device(mount_.device);
  offer.set_init_request(get_init_exchange().request);
  offer.set_init_reply(get_init_exchange().reply);
  const int socket = successor.socket.get();
  // A successor that has exited can have left its reason.
  std::ignore = send_message(socket, offer, /*timeout=*/0s);
  SystemRuntime& runtime = file_system_.runtime;
  for (char byte = 0; !is_stopped_ && runtime.get_time() < deadline &&
                      recv(socket, &byte, 1, MSG_PEEK | MSG_DONTWAIT) < 0 &&
                      errno == EAGAIN;) {
    co_await runtime.sleep_for(kIdlePollInterval);
  }
  const Result<void> ready =
      receive_reply(socket, successor.reply, kAcceptDelay);
  if (ready.has_error())
    co_return describe_successor_failure(ready.get_error());
  co_return {};
}

Task<Result<void>> TakeoverServer::pause_mount(TimePoint deadline) {
  SystemRuntime& runtime = file_system_.runtime;
  co_await transfer_.prune_inodes(mount_);
  std::string_view work = co_await wait_until_idle(deadline);
  for (Duration drain_time = kMinDrainTime;
       !is_stopped_ && runtime.get_time() < deadline;
       drain_time = drain_time < kMaxDrainTime ? 2 * drain_time
                                               : kMinDrainTime) {
    pause_start_time_ = runtime.get_time();
    file_system_.gate.close_gate();
    work = co_await wait_until_idle(pause_start_time_ + drain_time);
    if (work.empty()) co_return {};
    transfer_.reduce_write_budget();
    spdlog::debug("resuming after a pause: {}", work);
    file_system_.gate.open_gate();
    co_await runtime.sleep_for(drain_time);
  }
  co_return make_error(ErrorCode::kTimeout,
                       "the mount has not become idle within the timeout: {}",
                       work.empty() ? "no time was left" : work);
}

Task<std::string_view> TakeoverServer::wait_until_idle(TimePoint deadline) {
  SystemRuntime& runtime = file_system_.runtime;
  const auto find_work = [&]() -> std::string_view {
    if (is_stopped_) return "the daemon is stopping";
    const std::string_view work = transfer_.advance_preparation();
    return work.empty() && file_system_.gate.is_closed() &&
                   reader_.has_undispatched_request()
               ? "writes wait for memory"
               : work;
  };
  while (true) {
    std::string_view work = find_work();
    if (work.empty() && file_system_.gate.is_closed()) {
      const uint64_t passed_count = file_system_.gate.get_passed_count();
      co_await transfer_.check_held_pages();
      // A task that was only spawned counts as no work.
      co_await runtime.yield();
      work = passed_count == file_system_.gate.get_passed_count()
                 ? find_work()
                 : "requests are in progress";
    }
    if (work.empty() || is_stopped_ || runtime.get_time() >= deadline)
      co_return work;
    co_await runtime.sleep_for(kIdlePollInterval);
  }
}

// Holds the runtime's lock throughout. To the cluster, that is a pause.
Result<void> TakeoverServer::pass_mount(Successor& successor, int socket) {
  file_system_.replies.complete_replies();
  // The successor can acknowledge recalls while this process is paused.
  Session& session = file_system_.client.get_session();
  session.suspend_mirrors();
  // A crash of this process must not abort a connection that the successor has
  // taken. No invalidation is in progress, so the watchdog is dispensable.
  hooks_.set_watchdog_enabled(false);
  google::protobuf::Arena arena;
  auto& state =
      *google::protobuf::Arena::CreateMessage<proto::MountState>(&arena);
  transfer_.save_state(state);
  proto::TakeoverReply& reply = successor.reply;
  Result<void> result =
      send_message(successor.socket.get(), state, kLoadTimeout);
  if (!result.has_error())
    result = receive_reply(successor.socket.get(), reply, kLoadTimeout);
  if (eventfd_t value = 0; eventfd_read(successor.token.get(), &value) == 0) {
    hooks_.set_watchdog_enabled(true);
    session.update_usability();
    return describe_successor_failure(
        result.has_error() ? result.get_error()
                           : Error{ErrorCode::kIoError, "it has no token"});
  }
  // The threads that have marker files open exit only once their FLUSH is
  // answered, or the connection has ended with the successor.
  release_connection(file_system_.device_descriptor);
  hooks_.release_resources();
  shutdown(successor.socket.get(), SHUT_RDWR);
  if (result.has_error()) {
    reply.set_error("the new daemon has taken the mount, but " +
                    result.get_error().message);
  }
  reply.set_previous_version(get_program_version());
  reply.set_process_id(successor.process_id);
  reply.set_handle_count(state.files().handles_size());
  reply.set_pause_ns(
      (file_system_.runtime.get_time() - pause_start_time_).count());
  spdlog::info("pid={} has taken the mount after a pause of {} ms",
               successor.process_id, reply.pause_ns() / 1'000'000);
  std::ignore = send_message(socket, reply, /*timeout=*/0s);
  exit_to_successor(successor.process_id, successor.executable_path);
}

}  // namespace arenafs::fuse
