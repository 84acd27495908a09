#pragma once

#include <memory>
#include <string>

#include "base/buffer.h"
#include "base/result.h"
#include "base/units.h"
#include "runtime/pinned_bytes.h"
#include "runtime/task.h"

namespace arenafs {

// A reliable byte stream. At most one read and one write may be in progress,
// and the stream must outlive them. Every failure is kUnavailable and final.
class Stream {
 public:
  virtual ~Stream() = default;

  // Reads at least one byte. The end of the stream is an error.
  virtual Task<Result<size_t>> read_some(MutableByteSpan destination) = 0;
  // As read_some(), for `expected_size` bytes that the peer is known to send.
  // It may wait briefly for more of them, which saves wake-ups.
  virtual Task<Result<size_t>> read_bulk(MutableByteSpan destination,
                                         size_t /*expected_size*/) {
    return read_some(destination);
  }
  virtual Task<Result<void>> write_all(const BufferList& buffers) = 0;
  // As write_all(), but may send `payload` without a copy. If its bytes change
  // or are freed before the peer has read them, the peer can get other bytes.
  virtual Task<Result<void>> write_by_reference(const BufferList& prefix,
                                                const BufferList& payload) {
    BufferList buffers = prefix;
    buffers.insert(buffers.end(), payload.begin(), payload.end());
    co_return co_await write_all(buffers);
  }
  // Writes `prefix`, then `bytes`. Needed only if the runtime's files pin.
  virtual Task<Result<void>> write_pinned(const BufferList& /*prefix*/,
                                          PinnedBytes& /*bytes*/) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the stream cannot send pinned bytes");
  }
  // Returns how many of the written bytes the peer's machine has received, or
  // zero if the stream cannot tell.
  virtual uint64_t get_delivered_size() { return 0; }
  // Fails current and later calls. Written bytes can still reach the peer.
  virtual void close() = 0;
};

class Listener {
 public:
  virtual ~Listener() = default;

  virtual Task<Result<std::unique_ptr<Stream>>> accept() = 0;
};

class StreamSet;

// An address is "host:port".
class Network {
 public:
  virtual ~Network() = default;

  virtual Task<Result<std::unique_ptr<Stream>>> connect(std::string address,
                                                        TimePoint deadline) = 0;
  virtual Result<std::unique_ptr<Listener>> listen(
      const std::string& address) = 0;
  virtual Result<std::unique_ptr<StreamSet>> make_stream_set() = 0;
};

}  // namespace arenafs
