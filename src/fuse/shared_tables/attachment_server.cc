#include "fuse/shared_tables/attachment_server.h"

#include "base/counter.h"
#include "client/session/session.h"
#include "fuse/shared_tables/record_publisher.h"
#include "system/kernel_features.h"

namespace arenafs::fuse {
namespace {

using shared_cache::FillRequest;
using shared_cache::ReplyCode;

constexpr size_t kMaxConnectionCount = 512;
constexpr size_t kMaxConnectionCountPerUser = 128;
constexpr Duration kRequestTimeout = 1s;
constexpr Duration kAcceptRetryDelay = 100ms;
// SO_PASSRIGHTS of Linux 6.16.
constexpr int kPassRightsOption = 83;

std::string read_peer_label(int socket) {
  std::array<char, 4096> label{};
  socklen_t size = label.size() - 1;
  if (getsockopt(socket, SOL_SOCKET, SO_PEERSEC, label.data(), &size) != 0) {
    return errno == ENOPROTOOPT ? "" : "unknown";
  }
  return label.data();
}

// The kernel recorded them at connect(2), so they cannot change meanwhile.
Result<shared_cache::DomainCredentials> read_peer_credentials(
    int socket, const ucred& peer) {
  shared_cache::DomainCredentials credentials{peer.uid, peer.gid};
  socklen_t size = sizeof(credentials.groups);
  if (getsockopt(socket, SOL_SOCKET, SO_PEERGROUPS, credentials.groups.data(),
                 &size) != 0) {
    return make_error(ErrorCode::kNotSupported,
                      "cannot read the groups of pid={}: {}", peer.pid,
                      describe_errno(errno));
  }
  credentials.group_count = size / sizeof(gid_t);
  return credentials;
}

// `domain` is null unless its descriptors are to be passed.
void send_reply(int socket, ReplyCode code, const Domain* domain) {
  iovec vector{&code, sizeof(code)};
  msghdr message{.msg_iov = &vector, .msg_iovlen = 1};
  std::array<int, shared_cache::kMemoryDescriptorCount> descriptors{};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(descriptors))> control{};
  if (domain != nullptr) {
    descriptors = {domain->table_memory.get_descriptor(),
                   domain->counter_memory.get_descriptor()};
    message.msg_control = control.data();
    message.msg_controllen = control.size();
    cmsghdr* const header = CMSG_FIRSTHDR(&message);
    header->cmsg_len = CMSG_LEN(sizeof(descriptors));
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(header), descriptors.data(), sizeof(descriptors));
  }
  // Without a reply, the process uses the kernel.
  sendmsg(socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
}

// Returns the size of the whole message, or a negative number.
Task<int64_t> receive_request(WatchedDescriptor& socket, FillRequest& request,
                              TimePoint deadline) {
  const auto receive_message = [&] {
    return recv(socket.descriptor.get(), &request, sizeof(request), MSG_TRUNC);
  };
  while (true) {
    socket.input.is_ready = false;
    const int64_t size =
        socket.loop.call_system(CallDuration::kUsuallyShort, receive_message);
    if (size != -EAGAIN) co_return size;
    if (socket.input.is_ready) continue;
    const bool is_notified = co_await socket.input.changed.wait(deadline);
    if (!is_notified) co_return -ETIMEDOUT;
  }
}

}  // namespace

Result<void> AttachmentServer::start(dev_t device) {
  SystemRuntime& runtime = file_system_.runtime;
  runtime.fill_random(std::as_writable_bytes(std::span(signing_key_)));
  ticket_template_.namespace_ids = shared_cache::read_namespace_ids();
  ticket_template_.device = device;
  ticket_template_.daemon_uid = geteuid();
  fmt::format_to(ticket_template_.socket_name.data() + 1,
                 "arenafs-{:016x}{:016x}", runtime.get_random(),
                 runtime.get_random());
  sockaddr_un address{};
  const socklen_t length = make_socket_address(ticket_template_, address);
  Descriptor listener(
      socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // The release of a passed descriptor can block.
  if (const int zero = 0; may_use_newer_kernel_features()) {
    setsockopt(listener.get(), SOL_SOCKET, kPassRightsOption, &zero,
               sizeof(zero));
  }
  std::array<int, 2> pair{};
  if (bind(listener.get(), reinterpret_cast<sockaddr*>(&address), length) !=
          0 ||
      listen(listener.get(), kMaxConnectionCount) != 0 ||
      socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, pair.data()) != 0) {
    return make_error(ErrorCode::kIoError, "cannot listen on a Unix socket: {}",
                      describe_errno(errno));
  }
  const Descriptor first_end(pair[0]);
  const Descriptor second_end(pair[1]);
  security_label_ = read_peer_label(first_end.get());
  ASSIGN_OR_RETURN(listener_,
                   runtime.get_event_loop().watch(std::move(listener)));
  Session& session = file_system_.client.get_session();
  session.set_cache_mirror(domains_);
  session.update_usability();
  file_system_.attachments = this;
  runtime.spawn(accept_connections());
  return {};
}

void AttachmentServer::stop() {
  file_system_.attachments = nullptr;
  domains_.retire_all_domains();
}

std::string AttachmentServer::issue_ticket(InodeId inode_id, uid_t uid) const {
  shared_cache::Ticket ticket = ticket_template_;
  ticket.proof = {to_integer(inode_id),
                  sign_directory(to_integer(inode_id), uid)};
  return {reinterpret_cast<const char*>(&ticket), sizeof(ticket)};
}

uint64_t AttachmentServer::sign_directory(uint64_t inode_id, uid_t uid) const {
  const std::array<uint64_t, 2> message{inode_id, uid};
  uint64_t signature = 0;
  crypto_shorthash(reinterpret_cast<uint8_t*>(&signature),
                   reinterpret_cast<const uint8_t*>(message.data()),
                   sizeof(message), signing_key_.data());
  return signature;
}

Task<void> AttachmentServer::accept_connections() {
  SystemRuntime& runtime = file_system_.runtime;
  while (true) {
    while (!listener_->input.is_ready) co_await listener_->input.changed.wait();
    Descriptor accepted(accept4(listener_->descriptor.get(), nullptr, nullptr,
                                SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (accepted.get() < 0) {
      if (errno == EAGAIN) {
        listener_->input.is_ready = false;
      } else {
        co_await runtime.sleep_for(kAcceptRetryDelay);
      }
      continue;
    }
    ucred peer{};
    socklen_t size = sizeof(peer);
    if (getsockopt(accepted.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) !=
            0 ||
        connection_count_ >= kMaxConnectionCount ||
        connection_counts_by_user_[peer.uid] >= kMaxConnectionCountPerUser) {
      COUNT_EVENT("preload.connection_refused");
    } else if (auto socket =
                   runtime.get_event_loop().watch(std::move(accepted));
               !socket.has_error()) {
      ++connection_count_;
      ++connection_counts_by_user_[peer.uid];
      runtime.spawn(serve_connection(std::move(socket.get_value()), peer));
    }
    co_await runtime.yield();
  }
}

Task<void> AttachmentServer::serve_connection(
    std::unique_ptr<WatchedDescriptor> socket, ucred peer) {
  FillRequest request{};
  const int64_t size = co_await receive_request(
      *socket, request, file_system_.runtime.get_time() + kRequestTimeout);
  const int number = socket->descriptor.get();
  const Result<std::shared_ptr<Domain>> domain =
      co_await serve_request(number, peer, request, std::max<int64_t>(size, 0));
  if (domain.has_error()) {
    COUNT_EVENT("preload.request_refused");
    send_reply(number, ReplyCode::kRefused, nullptr);
  } else {
    send_reply(number, ReplyCode::kAccepted,
               request.needs_memory != 0 ? domain.get_value().get() : nullptr);
  }
  --connection_count_;
  if (--connection_counts_by_user_[peer.uid] == 0) {
    connection_counts_by_user_.erase(peer.uid);
  }
}

Task<Result<std::shared_ptr<Domain>>> AttachmentServer::serve_request(
    int socket, ucred peer, const FillRequest& request, size_t request_size) {
  using shared_cache::kFillHeaderSize;
  if (request_size < kFillHeaderSize ||
      request_size > kFillHeaderSize + request.path.size()) {
    co_return make_error(ErrorCode::kInvalidArgument, "request_size={}",
                         request_size);
  }
  std::string path(request.path.data(), request_size - kFillHeaderSize);
  if (path.find('\0') != std::string::npos ||
      request.goal > shared_cache::WalkGoal::kListing) {
    co_return make_error(ErrorCode::kInvalidArgument, "invalid path or goal");
  }
  // The table knows nothing of a security module's rules.
  const std::string label = read_peer_label(socket);
  if (file_system_.attachments == nullptr ||
      request.start.signature !=
          sign_directory(request.start.inode_id, peer.uid) ||
      (label != security_label_ && !label.starts_with("unconfined"))) {
    co_return make_error(ErrorCode::kAccessDenied, "pid={} may not attach",
                         peer.pid);
  }
  CO_ASSIGN_OR_RETURN(const shared_cache::DomainCredentials credentials,
                      read_peer_credentials(socket, peer));
  CO_ASSIGN_OR_RETURN(std::shared_ptr<Domain> domain,
                      domains_.acquire_domain(credentials));
  COUNT_EVENT("preload.fill_request");
  const shared_cache::WalkOptions options{request.goal,
                                          request.follows_last_link != 0};
  co_await publish_path(file_system_, domain, request.start.inode_id,
                        std::move(path), options);
  co_return domain;
}

}  // namespace arenafs::fuse
