#include "fuse/takeover/successor.h"

#include <sys/eventfd.h>

#include "base/version.h"
#include "fuse/init_flags.h"
#include "fuse/mount_points.h"
#include "fuse/takeover/message_stream.h"
#include "fuse/takeover/supervisor.h"
#include "fuse/takeover/takeover_socket.h"
#include "net/leader_channel.h"

namespace arenafs::fuse {
namespace {

constexpr Duration kLeaderTimeout = 10s;
// The old daemon ends its successor when it gives up.
constexpr Duration kPredecessorTimeout = 24h;
// For the old daemon's close of its metrics port.
constexpr Duration kPortTimeout = 100ms;
// The command's wait beyond its timeout, which ends before the state is sent.
constexpr Duration kReplyMargin = 30s;

// Set once this process serves the mount, after which the numbers of the
// inherited descriptors can have other uses.
bool has_taken_mount = false;

Result<void> check_generation(const Config& config,
                              const Credentials& credentials,
                              uint64_t generation) {
  SystemRuntime runtime;
  // Installs the handler for good. A signal can follow the takeover at once.
  runtime.spawn(runtime.wait_for_stop_signal());
  LeaderChannel leader(runtime, credentials, config.metadata_servers);
  proto::MetadataRequest request;
  request.mutable_renew()->set_generation(generation);
  const Result<proto::MetadataResponse> response =
      runtime.run(leader.call(request, runtime.get_time() + kLeaderTimeout));
  if (!response.has_error()) return {};
  return make_error(response.get_error().code, "cannot renew generation={}: {}",
                    generation, response.get_error().message);
}

Result<void> send_success() {
  proto::TakeoverReply reply;
  reply.set_version(get_program_version());
  return send_message(kPredecessorSocket, reply, /*timeout=*/0s);
}

Result<void> take_token() {
  if (SystemRuntime::has_stop_signal())
    return make_error(ErrorCode::kInterrupted, "it has received a stop signal");
  if (eventfd_t value = 0; eventfd_read(kTokenDescriptor, &value) != 0)
    return make_error(ErrorCode::kTimeout, "the old daemon has continued");
  return {};
}

}  // namespace

bool is_successor() {
  static const bool is_set = std::getenv(kSuccessorVariable) != nullptr;
  return is_set;
}

void report_successor_failure(const Error& error) {
  if (!is_successor() || has_taken_mount) return;
  proto::TakeoverReply reply;
  reply.set_error(error.message);
  std::ignore = send_message(kPredecessorSocket, reply, /*timeout=*/0s);
}

Result<proto::TakeoverOffer> accept_offer(const Config& config,
                                          const Credentials& credentials) {
  for (int number = kPredecessorSocket; number <= kListenerDescriptor; ++number)
    fcntl(number, F_SETFD, FD_CLOEXEC);
  proto::TakeoverOffer offer;
  RETURN_IF_ERROR(
      receive_message(kPredecessorSocket, offer, kPredecessorTimeout));
  if (offer.state_version() != kMountStateVersion) {
    return make_error(ErrorCode::kNotSupported,
                      "it reads state_version={}, not {}; mount again instead",
                      kMountStateVersion, offer.state_version());
  }
  if (offer.volume_id() != config.volume_id) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has volume_id={}, but the mount has {}", config.path,
                      config.volume_id, offer.volume_id());
  }
  RETURN_IF_ERROR(check_generation(config, credentials, offer.generation()));
  return offer;
}

Result<KernelSession> take_mount(const proto::TakeoverOffer& offer,
                                 FileSystem& file_system,
                                 UnlinkedNodes& unlinked_nodes) {
  ASSIGN_OR_RETURN(KernelSession session,
                   adopt_session(file_system, kDeviceDescriptor));
  // The kernel ignores the second reply.
  dispatch_request_copy(session.get(),
                        std::as_bytes(std::span(offer.init_request())));
  if (get_init_exchange().reply != offer.init_reply()) {
    return make_error(ErrorCode::kNotSupported,
                      "its version or configuration needs other FUSE features "
                      "than the mount has; mount again instead");
  }
  RETURN_IF_ERROR(send_success());
  google::protobuf::Arena arena;
  auto& state =
      *google::protobuf::Arena::CreateMessage<proto::MountState>(&arena);
  RETURN_IF_ERROR(
      receive_message(kPredecessorSocket, state, kPredecessorTimeout));
  StateTransfer(file_system, unlinked_nodes).load_state(state);
  // Version 0.6.0 sends no device.
  const std::optional<MountLocation> location =
      find_mount(offer.device() != 0 ? offer.device()
                                     : locate_mount(offer.mount_point()).device,
                 offer.mount_point());
  if (!location)
    return make_error(ErrorCode::kNotFound, "no path leads to the mount");
  // The loaded tasks use the session as soon as they run.
  RETURN_IF_ERROR(attach_session(file_system, session, *location, take_token));

  has_taken_mount = true;
  const Descriptor socket(kPredecessorSocket);
  const Descriptor token(kTokenDescriptor);
  std::ignore = send_success();
  proto::TakeoverReply end_of_stream;
  std::ignore =
      receive_message(kPredecessorSocket, end_of_stream, kPortTimeout);
  return session;
}

Result<proto::TakeoverReply> request_takeover(dev_t device, Duration timeout) {
  ASSIGN_OR_RETURN(const Descriptor daemon, connect_to_daemon(device));
  proto::TakeoverRequest request;
  request.set_executable_path(get_executable_path());
  request.set_timeout_ns(timeout.count());
  proto::TakeoverReply reply;
  Result<void> result = send_message(daemon.get(), request, timeout);
  if (!result.has_error())
    result = receive_message(daemon.get(), reply, timeout + kReplyMargin);
  if (result.has_error()) {
    return make_error(result.get_error().code, "no reply from its daemon: {}",
                      result.get_error().message);
  }
  if (!reply.error().empty())
    return Error{ErrorCode::kFailedPrecondition, reply.error()};
  return reply;
}

}  // namespace arenafs::fuse
