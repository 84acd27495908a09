#include "simulation/simulated_stream_set.h"

#include <algorithm>

namespace arenafs {
namespace {

constexpr size_t kInputCapacity = 8 * kKiB;
constexpr size_t kOutputCapacity = 64 * kKiB;

class SimulatedStreamSet final : public StreamSet {
 public:
  explicit SimulatedStreamSet(Scheduler& scheduler)
      : scheduler_(scheduler), notified_(scheduler) {}

  Result<std::unique_ptr<NonBlockingStream>> add_stream(
      std::unique_ptr<Stream> stream, uint64_t stream_id) override;

  Task<void> wait_for_event() override {
    while (!std::exchange(is_notified_, false)) co_await notified_.wait();
  }

  void notify() override {
    is_notified_ = true;
    notified_.notify_all();
  }

  std::vector<StreamEvent> take_events() override {
    return std::exchange(events_, {});
  }

  void add_event(StreamEvent event) {
    events_.push_back(event);
    notify();
  }

 private:
  Scheduler& scheduler_;
  std::vector<StreamEvent> events_;
  bool is_notified_ = false;
  Condition notified_;
};

// Shared by a BufferedStream and its two tasks.
struct StreamBuffers {
  StreamBuffers(Scheduler& scheduler, SimulatedStreamSet& set,
                std::unique_ptr<Stream> stream, uint64_t stream_id)
      : set(set),
        stream(std::move(stream)),
        stream_id(stream_id),
        changed(scheduler) {}

  void record_failure(const Error& error) {
    failure = error;
    set.add_event({stream_id, /*is_hung_up=*/true});
  }

  SimulatedStreamSet& set;
  const std::unique_ptr<Stream> stream;
  const uint64_t stream_id;
  Buffer input;
  BufferList output;
  std::optional<Error> failure;
  bool is_write_blocked = false;
  bool is_closed = false;
  Condition changed;
};

Task<void> fill_input(std::shared_ptr<StreamBuffers> buffers) {
  const Buffer storage = Buffer::allocate(kInputCapacity);
  while (!buffers->is_closed && !buffers->failure) {
    if (!buffers->input.empty()) {
      co_await buffers->changed.wait();
      continue;
    }
    const Result<size_t> size =
        co_await buffers->stream->read_some(storage.get_span());
    if (size.has_error()) {
      buffers->record_failure(size.get_error());
    } else {
      buffers->input = storage.get_slice(0, size.get_value());
      buffers->set.add_event({buffers->stream_id});
    }
  }
}

Task<void> drain_output(std::shared_ptr<StreamBuffers> buffers) {
  while (!buffers->is_closed && !buffers->failure) {
    if (buffers->output.empty()) {
      co_await buffers->changed.wait();
      continue;
    }
    const Result<void> result =
        co_await buffers->stream->write_all(buffers->output);
    buffers->output.clear();
    if (result.has_error()) {
      buffers->record_failure(result.get_error());
    } else if (std::exchange(buffers->is_write_blocked, false)) {
      buffers->set.add_event({buffers->stream_id});
    }
  }
}

class BufferedStream final : public NonBlockingStream {
 public:
  explicit BufferedStream(std::shared_ptr<StreamBuffers> buffers)
      : buffers_(std::move(buffers)) {}
  ~BufferedStream() override {
    buffers_->is_closed = true;
    buffers_->changed.notify_all();
    buffers_->stream->close();
  }

  Result<size_t> try_read(MutableByteSpan destination) override {
    Buffer& input = buffers_->input;
    if (input.empty() && buffers_->failure) return *buffers_->failure;
    const size_t size = std::min(input.size(), destination.size());
    std::copy_n(input.data(), size, destination.data());
    input = input.get_slice(size, input.size() - size);
    buffers_->changed.notify_all();
    return size;
  }

  Result<size_t> try_write(ByteSpan source) override {
    if (buffers_->failure) return *buffers_->failure;
    size_t size = 0;
    if (buffers_->output.empty()) {
      size = std::min(source.size(), kOutputCapacity);
      buffers_->output.push_back(Buffer::copy_from(source.first(size)));
      buffers_->changed.notify_all();
    }
    buffers_->is_write_blocked = size < source.size();
    return size;
  }

 private:
  const std::shared_ptr<StreamBuffers> buffers_;
};

Result<std::unique_ptr<NonBlockingStream>> SimulatedStreamSet::add_stream(
    std::unique_ptr<Stream> stream, uint64_t stream_id) {
  const auto buffers = std::make_shared<StreamBuffers>(
      scheduler_, *this, std::move(stream), stream_id);
  scheduler_.spawn(fill_input(buffers));
  scheduler_.spawn(drain_output(buffers));
  return std::make_unique<BufferedStream>(buffers);
}

}  // namespace

std::unique_ptr<StreamSet> make_simulated_stream_set(Scheduler& scheduler) {
  return std::make_unique<SimulatedStreamSet>(scheduler);
}

}  // namespace arenafs
