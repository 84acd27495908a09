#include "net/server_call.h"

#include "base/counter.h"

namespace arenafs {
namespace {

constexpr uint64_t kMaxActiveRequestCount = 8192;
constexpr uint64_t kMaxActiveRequestBytes = 64 * kMiB;
constexpr uint64_t kMaxUnsentReplyBytes = 32 * kMiB;
constexpr uint64_t kReplyOverflowBytes = 512 * kMiB;

EncodedFrame encode_reply(uint64_t request_id, Result<Reply<Buffer>> result) {
  if (result.has_error()) {
    return encode_error_frame(request_id, result.get_error());
  }
  Reply<Buffer>& reply = result.get_value();
  const Result<void> validity =
      check_frame_sizes(reply.message.size(), reply.payload.size());
  if (validity.has_error()) {
    return encode_error_frame(request_id, validity.get_error());
  }
  BufferList payload;
  if (!reply.payload.empty()) payload.push_back(std::move(reply.payload));
  return encode_frame({.request_id = request_id}, reply.message.get_span(),
                      std::move(payload), std::move(reply.pinned_payload));
}

}  // namespace

const Principal& ServerCall::get_principal() const {
  return connection_->principal;
}

void ServerCall::send_reply(EncodedFrame reply) && {
  connection_->send_reply(std::move(*this), std::move(reply));
}

void ServerCall::send_reply(std::unique_ptr<DeferredReply> reply) && {
  connection_->send_deferred_reply(std::move(*this), std::move(reply));
}

void ServerCall::dispatch_request() && {
  const ServiceMap& services = connection_->services;
  const auto service = services.find(frame_.header.service_id);
  if (service != services.end() && service->second.filter) {
    service->second.filter(std::move(*this));
  } else {
    std::move(*this).run_handler();
  }
}

void ServerCall::run_handler() && {
  Scheduler& scheduler = connection_->scheduler;
  scheduler.spawn(serve_request(std::move(*this)));
}

Task<void> ServerCall::serve_request(ServerCall call) {
  ReceivedFrame& frame = call.frame_;
  const ServiceMap& services = call.connection_->services;
  const auto service = services.find(frame.header.service_id);
  if (service == services.end()) {
    // This server can have taken the address of one with another role.
    EncodedFrame refusal = encode_error_frame(
        call.get_request_id(),
        make_error(ErrorCode::kUnavailable, "the server has no service_id={}",
                   frame.header.service_id));
    std::move(call).send_reply(std::move(refusal));
    co_return;
  }
  Result<Reply<Buffer>> result = co_await service->second.handler(
      call.get_principal(), std::move(frame.message), std::move(frame.payload));
  EncodedFrame reply = encode_reply(call.get_request_id(), std::move(result));
  std::move(call).send_reply(std::move(reply));
}

void ServerConnection::send_deferred_reply(
    ServerCall&& call, std::unique_ptr<DeferredReply> reply) {
  EncodedFrame frame = reply->encode_reply(call.get_request_id());
  send_reply(std::move(call), std::move(frame));
}

void FlowControl::add_request(const ServerCall& call) {
  ++request_count_;
  request_byte_count_ += call.get_request_size();
}

void FlowControl::remove_request(const ServerCall& call) {
  --request_count_;
  request_byte_count_ -= call.get_request_size();
}

bool FlowControl::has_request_backlog() const {
  const bool has_backlog = request_count_ >= kMaxActiveRequestCount ||
                           request_byte_count_ >= kMaxActiveRequestBytes;
  if (has_backlog) COUNT_EVENT("net.request_backpressure");
  return has_backlog;
}

bool FlowControl::has_reply_backlog(uint64_t unsent_byte_count) {
  const bool has_backlog = unsent_byte_count >= kMaxUnsentReplyBytes;
  if (has_backlog) COUNT_EVENT("net.reply_backpressure");
  return has_backlog;
}

bool FlowControl::has_reply_overflow(uint64_t unsent_byte_count) {
  const bool has_overflow = unsent_byte_count >= kReplyOverflowBytes;
  if (has_overflow) COUNT_EVENT("net.reply_overflow");
  return has_overflow;
}

}  // namespace arenafs
