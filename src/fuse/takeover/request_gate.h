#pragma once

#include <linux/fuse.h>

#include <deque>
#include <functional>
#include <string>

#include "base/buffer.h"

namespace arenafs::fuse {

// While it is closed, queues the requests that would start new work. They are
// dispatched when it opens, by this daemon or by its successor.
class RequestGate {
 public:
  // `wake_reader` must cause a call of take_request().
  void set_waker(std::function<void()> wake_reader) {
    wake_reader_ = std::move(wake_reader);
  }

  bool is_closed() const { return is_closed_; }
  void close_gate() { is_closed_ = true; }
  void open_gate();

  // Call it for each request from the kernel, before anything else reads it.
  // Returns false if the caller must serve it.
  bool try_queue(ByteSpan request) {
    return is_closed_ && queue_unless_awaited(request);
  }
  // These precede the kernel's queue. The second returns the request's size.
  bool has_due_request() const { return !is_closed_ && !queue_.empty(); }
  size_t take_request(MutableByteSpan destination);
  // Counts the requests that were served while the gate was closed.
  uint64_t get_passed_count() const { return passed_count_; }
  // Restarts a request whose handler has ended without an effect or a reply.
  void restart_request(std::string request);

  std::deque<std::string>& get_queue() { return queue_; }

 private:
  bool queue_unless_awaited(ByteSpan request);

  std::function<void()> wake_reader_ = [] {};
  uint64_t passed_count_ = 0;
  bool is_closed_ = false;
  std::deque<std::string> queue_;
};

// Copies the request at the start of `buffer`.
std::string copy_request(ByteSpan buffer);

}  // namespace arenafs::fuse
