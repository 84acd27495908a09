#include "fuse/spliced_reply.h"

#include <gtest/gtest.h>
#include <linux/fuse.h>
#include <sys/mman.h>

#include "system/system_runtime.h"

namespace arenafs::fuse {
namespace {

class SplicedReplyTest : public testing::Test {
 protected:
  bool send_text(int descriptor, std::string text) {
    const iovec vector{text.data(), text.size()};
    return splice_reply(descriptor, /*request_id=*/42, {&vector, 1},
                        *pipes_.acquire_pipe());
  }

  SystemRuntime runtime_;
  PipePool pipes_{runtime_, /*capacity=*/64 * kKiB};
  const Descriptor device_{memfd_create("device", MFD_CLOEXEC)};
};

TEST_F(SplicedReplyTest, FailedReplyLeavesNoBytesForTheNext) {
  EXPECT_FALSE(send_text(/*descriptor=*/-1, "plate"));
  EXPECT_FALSE(send_text(device_.get(), std::string(64 * kKiB, 'x')));
  ASSERT_TRUE(send_text(device_.get(), "frame"));

  fuse_out_header header{};
  ASSERT_GT(pread(device_.get(), &header, sizeof(header), 0), 0);
  EXPECT_EQ(header.unique, 42U);
  EXPECT_EQ(header.len, sizeof(header) + 5);
  std::string text(16, '\0');
  text.resize(pread(device_.get(), text.data(), text.size(), sizeof(header)));
  EXPECT_EQ(text, "frame");
}

}  // namespace
}  // namespace arenafs::fuse
