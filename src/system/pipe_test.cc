#include "system/pipe.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include "simulation/simulation.h"

namespace arenafs {
namespace {

bool is_open(int descriptor) { return fcntl(descriptor, F_GETFD) >= 0; }

TEST(PipePoolTest, ClosesOnlyUnusedPipes) {
  Simulation simulation;
  PipePool pool(simulation.start_process("server"));
  auto used = pool.acquire_pipe();
  const int used_descriptor = used->descriptors.read_end.get();
  const int unused_descriptor = pool.acquire_pipe()->descriptors.read_end.get();
  for (int second = 0; second < 11; ++second) {
    used.reset();
    simulation.advance_clock(1s);
    ASSERT_TRUE(is_open(used_descriptor));
    used = pool.acquire_pipe();
  }
  EXPECT_FALSE(is_open(unused_descriptor));
  used.reset();
  simulation.advance_clock(11s);
  EXPECT_FALSE(is_open(used_descriptor));
}

}  // namespace
}  // namespace arenafs
