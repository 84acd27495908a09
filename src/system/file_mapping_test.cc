#include "system/file_mapping.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <string>

#include "base/units.h"

namespace arenafs {
namespace {

TEST(FileMappingTest, WritesUpToTheEndOfATruncatedFile) {
  const Descriptor file(memfd_create("lun", MFD_CLOEXEC));
  ASSERT_EQ(ftruncate(file.get(), kMiB), 0);
  const std::unique_ptr<FileMapping> mapping =
      FileMapping::map_if_in_memory(file);
  ASSERT_NE(mapping, nullptr);
  const std::string data(2 * kBlockSize, 'a');
  EXPECT_EQ(mapping->write(kMiB - kBlockSize, to_bytes(data)), 0U);

  ASSERT_EQ(ftruncate(file.get(), 2 * kBlockSize), 0);
  EXPECT_EQ(mapping->write(kBlockSize, to_bytes(data)), kBlockSize);
  EXPECT_EQ(mapping->write(2 * kBlockSize, to_bytes(data)), 0U);
  std::string contents(2 * kBlockSize, '?');
  ASSERT_EQ(pread(file.get(), contents.data(), contents.size(), 0),
            std::ssize(contents));
  EXPECT_EQ(contents,
            std::string(kBlockSize, '\0') + std::string(kBlockSize, 'a'));
}

TEST(FileMappingTest, RefusesADeviceNode) {
  const Descriptor device(open("/dev/zero", O_RDWR | O_CLOEXEC));
  EXPECT_EQ(FileMapping::map_if_in_memory(device), nullptr);
}

}  // namespace
}  // namespace arenafs
