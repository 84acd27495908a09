#include "metadata_server/checkpoint_reader.h"

namespace arenafs::metadata_server {

Task<std::optional<std::string>> CheckpointReader::read_chunk() {
  // The time of either step for a full chunk.
  static constexpr Duration kStepDuration = 400us;
  const Semaphore::Permit permit = co_await mutex_.acquire();
  bool has_chunk = false;
  const auto get_duration = [] { return kStepDuration; };
  const auto copy_rows = [&] { has_chunk = reader_.copy_rows(); };
  co_await readers_.read_state(get_duration, copy_rows);
  if (!has_chunk) co_return std::nullopt;
  std::string chunk;
  const auto encode_rows = [&] { chunk = reader_.encode_rows(); };
  co_await runtime_.run_in_parallel(kStepDuration, encode_rows);
  co_return std::move(chunk);
}

}  // namespace arenafs::metadata_server
