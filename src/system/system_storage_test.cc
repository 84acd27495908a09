#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <filesystem>

#include "base/counter.h"
#include "system/descriptor.h"
#include "system/system_runtime.h"

namespace arenafs {
namespace {

class SystemStorageTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(mkdtemp(directory_.data()), nullptr); }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  Result<std::unique_ptr<File>> open_file(const std::string& name,
                                          OpenOptions options) {
    return runtime_.run(storage_.open_file(directory_ + name, options));
  }

  void expect_success(Task<Result<void>> task) {
    const Result<void> result = runtime_.run(std::move(task));
    EXPECT_FALSE(result.has_error()) << result.get_error().message;
  }

  std::string directory_ = testing::TempDir() + "arenafs-storage-XXXXXX";
  SystemRuntime runtime_;
  Storage& storage_ = runtime_.get_storage();
};

TEST_F(SystemStorageTest, ReadsWhatWasWritten) {
  const auto file = open_file("/file", {.create = true}).get_value();
  expect_success(file->write(10, to_bytes("frame")));
  expect_success(file->sync());
  EXPECT_EQ(runtime_.run(file->get_size()).get_value(), 15U);

  const Buffer buffer = Buffer::allocate(5);
  expect_success(file->read(10, buffer.get_span()));
  EXPECT_EQ(to_string_view(buffer.get_span()), "frame");
  const Result<void> past_end = runtime_.run(file->read(11, buffer.get_span()));
  ASSERT_TRUE(past_end.has_error(ErrorCode::kIoError));
  EXPECT_THAT(past_end.get_error().message, testing::HasSubstr(directory_));
}

TEST_F(SystemStorageTest, SinglePassFileLeavesThePageCacheAtSync) {
  const auto file =
      open_file("/file", {.create = true, .single_pass = true}).get_value();
  const Descriptor descriptor(
      open((directory_ + "/file").c_str(), O_RDONLY | O_CLOEXEC));
  struct statfs status {};
  ASSERT_EQ(fstatfs(descriptor.get(), &status), 0);
  if (status.f_type != EXT4_SUPER_MAGIC) GTEST_SKIP() << "requires ext4";
  const Buffer data = Buffer::allocate_zeroed(4 * kMiB);
  expect_success(file->write(0, data.get_span()));
  expect_success(file->sync());

  void* mapping =
      mmap(nullptr, data.size(), PROT_READ, MAP_SHARED, descriptor.get(), 0);
  std::vector<unsigned char> residency(data.size() / getpagesize());
  ASSERT_EQ(mincore(mapping, data.size(), residency.data()), 0);
  EXPECT_GT(std::ranges::count(residency, 0), residency.size() / 2);
  munmap(mapping, data.size());
}

TEST_F(SystemStorageTest, OverlappingLogWritesReplaceCachedPages) {
  constexpr size_t kSectorSize = 512;
  constexpr size_t kSectorCount = 20;
  const auto file =
      open_file("/log", {.create = true, .log_writes = true}).get_value();
  const auto reader = open_file("/log", {.read_only = true}).get_value();
  const Buffer actual = Buffer::allocate_zeroed(kSectorCount * kSectorSize);
  expect_success(file->write(0, actual.get_span()));
  expect_success(reader->read(0, actual.get_span()));

  const Buffer expected = Buffer::allocate(actual.size());
  runtime_.fill_random(expected.get_span());
  std::vector<Task<Result<void>>> writes;
  for (size_t offset = 0; offset < expected.size(); offset += kSectorSize) {
    writes.push_back(
        file->write(offset, expected.get_span().subspan(offset, kSectorSize)));
  }
  for (const auto& result :
       runtime_.run(collect_all(runtime_, std::move(writes)))) {
    EXPECT_FALSE(result.has_error());
  }
  expect_success(file->sync());
  expect_success(reader->read(0, actual.get_span()));
  EXPECT_EQ(to_string_view(actual.get_span()),
            to_string_view(expected.get_span()));
}

// O_DIRECT refuses this write as it refuses 512 bytes on a disk with 4 KiB
// sectors.
TEST_F(SystemStorageTest, UnalignedLogWriteUsesThePageCache) {
  const auto file =
      open_file("/log", {.create = true, .log_writes = true}).get_value();
  expect_success(file->write(10, to_bytes("frame")));
  expect_success(file->sync());
  const Buffer buffer = Buffer::allocate(5);
  expect_success(file->read(10, buffer.get_span()));
  EXPECT_EQ(to_string_view(buffer.get_span()), "frame");
}

// A replica repeats the creation of a segment only after kNoSpace.
TEST_F(SystemStorageTest, LackOfDescriptorsIsNoSpace) {
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit exhausted{0, limit.rlim_max};
  // The first call initializes whatever a sanitizer needs descriptors for.
  ASSERT_TRUE(open_file("/file", {}).has_error(ErrorCode::kNotFound));
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &exhausted), 0);
  const auto file = open_file("/file", {.create = true});
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_TRUE(file.has_error(ErrorCode::kNoSpace));
}

TEST_F(SystemStorageTest, DiscardKeepsTheSize) {
  const auto file = open_file("/file", {.create = true}).get_value();
  expect_success(file->set_size(kMiB));
  expect_success(file->discard(0, kMiB));
  EXPECT_EQ(runtime_.run(file->get_size()).get_value(), kMiB);
}

TEST_F(SystemStorageTest, LockIsExclusiveUntilTheFileIsDestroyed) {
  auto file = open_file("/file", {.create = true, .lock = true}).get_value();
  EXPECT_TRUE(open_file("/file", {.lock = true}).has_error(ErrorCode::kBusy));
  file.reset();
  EXPECT_FALSE(open_file("/file", {.lock = true}).has_error());
}

TEST_F(SystemStorageTest, FailedSyncIsNeverRetried) {
  // fdatasync fails on a FIFO.
  ASSERT_EQ(mkfifo((directory_ + "/fifo").c_str(), 0600), 0);
  const auto file = open_file("/fifo", {}).get_value();
  const uint64_t initial_count = get_counter("system.sync_failed");
  EXPECT_TRUE(runtime_.run(file->sync()).has_error(ErrorCode::kIoError));
  EXPECT_TRUE(runtime_.run(file->sync()).has_error(ErrorCode::kIoError));
  EXPECT_EQ(get_counter("system.sync_failed"), initial_count + 1);
}

TEST_F(SystemStorageTest, ManagesDirectories) {
  const std::string path = directory_ + "/a/b";
  EXPECT_TRUE(runtime_.run(storage_.list_directory(path))
                  .has_error(ErrorCode::kNotFound));
  EXPECT_TRUE(open_file("/a/b/z", {}).has_error(ErrorCode::kNotFound));
  expect_success(storage_.create_directory(path));
  expect_success(storage_.create_directory(path));
  for (const char* name : {"/a/b/z", "/a/b/y", "/a/b/x"}) {
    ASSERT_FALSE(open_file(name, {.create = true}).has_error());
  }
  expect_success(storage_.rename_file(path + "/z", path + "/w"));
  expect_success(storage_.remove_file(path + "/y"));
  expect_success(storage_.sync_directory(path));
  EXPECT_THAT(runtime_.run(storage_.list_directory(path)).get_value(),
              testing::ElementsAre("w", "x"));
}

}  // namespace
}  // namespace arenafs
