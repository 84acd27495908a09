#include "net/handshake.h"

#include <absl/strings/escaping.h>
#include <sodium.h>

#include "base/identifiers.h"
#include "net/handshake.pb.h"
#include "net/keyed_hash.h"

namespace arenafs {
namespace {

constexpr FrameLimits kHandshakeLimits{.message_size = 4 * kKiB,
                                       .payload_size = 0};
constexpr size_t kNonceSize = 32;
constexpr std::string_view kServerLabel = "server proof";
constexpr std::string_view kCallerLabel = "caller proof";

std::string generate_nonce(Runtime& runtime) {
  std::string nonce(kNonceSize, '\0');
  runtime.fill_random(std::as_writable_bytes(std::span(nonce)));
  return nonce;
}

// `label` prevents the reflection of one side's proof as the other's.
std::string compute_proof(const Key& key, std::string_view label,
                          const proto::HandshakeHello& hello,
                          const proto::HandshakeChallenge& challenge) {
  const Key proof = compute_keyed_hash(
      key, {label, hello.volume_id(), std::to_string(hello.role()),
            hello.name(), hello.caller_nonce(), challenge.server_nonce()});
  return {proof.begin(), proof.end()};
}

Result<void> verify_proof(const std::string& expected,
                          const std::string& actual,
                          const proto::HandshakeHello& hello) {
  if (actual.size() != expected.size() ||
      sodium_memcmp(actual.data(), expected.data(), expected.size()) != 0) {
    return make_error(ErrorCode::kUnauthenticated,
                      "authentication failed: the key of name=\"{}\" role={} "
                      "does not derive from the server's cluster key, or was "
                      "created for another name, role or volume_id",
                      absl::CHexEscape(hello.name()), hello.role());
  }
  return {};
}

Task<Result<void>> send_frame(Stream& stream, EncodedFrame frame) {
  BufferList buffers;
  buffers.push_back(std::move(frame.prefix));
  co_return co_await stream.write_all(buffers);
}

Task<Result<void>> send_message(Stream& stream,
                                const google::protobuf::MessageLite& message) {
  return send_frame(stream,
                    encode_frame({}, serialize_message(message).get_span()));
}

Task<Result<void>> receive_message(FrameReader& reader,
                                   google::protobuf::MessageLite& message) {
  CO_ASSIGN_OR_RETURN(ReceivedFrame frame,
                      co_await reader.read_frame(kHandshakeLimits));
  CO_ASSIGN_OR_RETURN(const Reply<Buffer> contents,
                      decode_reply(std::move(frame)));
  co_return parse_message(contents.message.get_span(), message);
}

Result<void> check_hello(const proto::HandshakeHello& hello,
                         const std::string& volume_id) {
  if (hello.volume_id() != volume_id) {
    return make_error(ErrorCode::kUnauthenticated,
                      "authentication failed: the caller has volume_id=\"{}\" "
                      "and the server has volume_id=\"{}\"",
                      absl::CHexEscape(hello.volume_id()), volume_id);
  }
  if (hello.role() < to_integer(Role::kMetadataServer) ||
      hello.role() > to_integer(Role::kScrubber)) {
    return make_error(ErrorCode::kUnauthenticated,
                      "authentication failed: unknown role={}", hello.role());
  }
  return {};
}

}  // namespace

Task<Result<void>> authenticate_server(Runtime& runtime, Stream& stream,
                                       FrameReader& reader,
                                       const Credentials& credentials) {
  proto::HandshakeHello hello;
  hello.set_volume_id(credentials.volume_id);
  hello.set_role(to_integer(credentials.principal.role));
  hello.set_name(credentials.principal.name);
  hello.set_caller_nonce(generate_nonce(runtime));
  CO_RETURN_IF_ERROR(co_await send_message(stream, hello));

  proto::HandshakeChallenge challenge;
  CO_RETURN_IF_ERROR(co_await receive_message(reader, challenge));
  const Result<void> verification = verify_proof(
      compute_proof(credentials.key, kServerLabel, hello, challenge),
      challenge.server_proof(), hello);

  // After a mismatch the proof is empty, so that the server logs the failure.
  proto::HandshakeResponse response;
  if (!verification.has_error()) {
    response.set_caller_proof(
        compute_proof(credentials.key, kCallerLabel, hello, challenge));
  }
  const Result<void> sent = co_await send_message(stream, response);
  if (verification.has_error()) co_return verification.get_error();
  co_return sent;
}

Task<Result<Principal>> authenticate_caller(Runtime& runtime, Stream& stream,
                                            FrameReader& reader,
                                            const Key& cluster_key,
                                            const std::string& volume_id) {
  proto::HandshakeHello hello;
  Result<void> validity = co_await receive_message(reader, hello);
  if (!validity.has_error()) validity = check_hello(hello, volume_id);
  if (validity.has_error(ErrorCode::kUnauthenticated)) {
    CO_RETURN_IF_ERROR(co_await send_frame(
        stream, encode_error_frame(/*request_id=*/0, validity.get_error())));
  }
  if (validity.has_error()) co_return validity.get_error();

  Principal principal{static_cast<Role>(hello.role()), hello.name()};
  const Key key = derive_credentials(cluster_key, volume_id, principal).key;
  proto::HandshakeChallenge challenge;
  challenge.set_server_nonce(generate_nonce(runtime));
  challenge.set_server_proof(
      compute_proof(key, kServerLabel, hello, challenge));
  CO_RETURN_IF_ERROR(co_await send_message(stream, challenge));

  proto::HandshakeResponse response;
  CO_RETURN_IF_ERROR(co_await receive_message(reader, response));
  CO_RETURN_IF_ERROR(
      verify_proof(compute_proof(key, kCallerLabel, hello, challenge),
                   response.caller_proof(), hello));
  co_return std::move(principal);
}

}  // namespace arenafs
