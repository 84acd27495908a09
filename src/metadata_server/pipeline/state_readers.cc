#include "metadata_server/pipeline/state_readers.h"

namespace arenafs::metadata_server {

Task<void> StateReaders::read_state(absl::FunctionRef<Duration()> begin,
                                    absl::FunctionRef<void()> read) {
  const Semaphore::Permit permit = co_await threads_.acquire();
  while (waiting_writer_count_ > 0) co_await writers_finished_.wait();
  ++reader_count_;
  co_await runtime_.run_in_parallel(begin(), read);
  if (--reader_count_ == 0) readers_finished_.notify_all();
}

Task<void> StateReaders::wait_for_readers() {
  ++waiting_writer_count_;
  while (has_readers()) co_await readers_finished_.wait();
  if (--waiting_writer_count_ == 0) writers_finished_.notify_all();
}

}  // namespace arenafs::metadata_server
