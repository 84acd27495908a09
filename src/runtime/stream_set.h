#pragma once

#include <memory>
#include <vector>

#include "runtime/network.h"
#include "runtime/synchronization.h"

namespace arenafs {

// A stream of a StreamSet. Destruction closes it. Every failure is kUnavailable
// and final.
class NonBlockingStream {
 public:
  virtual ~NonBlockingStream() = default;

  // Both return the number of bytes transferred. If it is below the size of the
  // argument, an event announces further progress, except after a hang-up.
  virtual Result<size_t> try_read(MutableByteSpan destination) = 0;
  virtual Result<size_t> try_write(ByteSpan source) = 0;
};

// The stream may have become readable or writable.
struct StreamEvent {
  uint64_t stream_id = 0;
  // No further event announces the end of the input.
  bool is_hung_up = false;
};

// Streams that one task serves in batches, without the runtime's lock.
//
// take_events() and the streams' methods and destructors need no lock, but must
// not run concurrently with each other. The set must outlive its streams.
class StreamSet {
 public:
  virtual ~StreamSet() = default;

  // `stream` must be of the same Network and have no call in progress.
  virtual Result<std::unique_ptr<NonBlockingStream>> add_stream(
      std::unique_ptr<Stream> stream, uint64_t stream_id) = 0;
  // Completes if an event or a notify() has followed its last completion.
  virtual Task<void> wait_for_event() = 0;
  virtual void notify() = 0;

  virtual std::vector<StreamEvent> take_events() = 0;
};

}  // namespace arenafs
