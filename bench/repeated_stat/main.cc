// Repeats stat(PATH), and prints the mean microseconds of a call after a
// warm-up.
#include <fmt/core.h>
#include <sys/stat.h>

#include <cerrno>
#include <chrono>
#include <cstdio>

namespace {

using Clock = std::chrono::steady_clock;

constexpr auto kWarmupTime = std::chrono::seconds(2);
constexpr auto kMeasuredTime = std::chrono::seconds(1);
// Amortizes the reading of the clock.
constexpr int kCallsPerBatch = 100;

// Returns a negative number after an error other than ENOENT.
double measure_microseconds(const char* path, Clock::duration duration) {
  const Clock::time_point start_time = Clock::now();
  double call_count = 0;
  for (; Clock::now() < start_time + duration; call_count += kCallsPerBatch) {
    for (int index = 0; index < kCallsPerBatch; ++index) {
      struct stat status {};
      if (stat(path, &status) != 0 && errno != ENOENT) return -1;
    }
  }
  const std::chrono::duration<double, std::micro> elapsed =
      Clock::now() - start_time;
  return elapsed.count() / call_count;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    fmt::print(stderr, "usage: arenafs-repeated-stat PATH\n");
    return 2;
  }
  measure_microseconds(arguments[1], kWarmupTime);
  const double microseconds = measure_microseconds(arguments[1], kMeasuredTime);
  if (microseconds < 0) {
    std::perror(arguments[1]);
    return 1;
  }
  fmt::print("{:.3f}\n", microseconds);
}
