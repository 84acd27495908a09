#include "history/checker.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <deque>

namespace arenafs::history {
namespace {

constexpr uint64_t kChunkSize = 64;
constexpr uint32_t kMode = 0700;

// Builds a history in which each call follows the previous one.
class CheckerTest : public testing::Test {
 protected:
  void run_call(Call& call, int error = 0) {
    call.set_start_ns(advance_clock());
    call.set_end_ns(advance_clock());
    call.set_error(error);
  }
  int64_t advance_clock() { return time_ns_ += 10; }

  Record& add_record(const std::string& node, Record::Kind kind,
                     const std::string& path, int error = 0) {
    Record& record = records_.emplace_back();
    record.set_id(records_.size());
    record.set_node(node);
    record.set_kind(kind);
    record.set_path(path);
    record.set_mode(kMode);
    run_call(*record.mutable_call(), error);
    return record;
  }

  Record& add_rename(const std::string& node, const std::string& path,
                     const std::string& target_path, int error = 0) {
    Record& record = add_record(node, Record::RENAME, path, error);
    record.set_target_path(target_path);
    return record;
  }

  Record& add_open(const std::string& node, const std::string& path) {
    Record& record = add_record(node, Record::WRITE, path);
    record.set_create(true);
    record.set_append(true);
    return record;
  }

  Record& add_append(const std::string& node, const std::string& path,
                     int close_error = 0) {
    Record& record = add_open(node, path);
    run_call(*record.mutable_transfer());
    run_call(*record.mutable_close(), close_error);
    return record;
  }

  Record& add_read(const std::string& node, const std::string& path,
                   const std::vector<uint64_t>& writer_ids) {
    Record& record = add_record(node, Record::READ, path);
    run_call(*record.mutable_transfer());
    record.set_size(writer_ids.size() * kChunkSize);
    for (const uint64_t id : writer_ids)
      record.add_chunks()->add_writer_ids(id);
    return record;
  }

  Record& add_stat(const std::string& node, const std::string& path,
                   uint64_t chunk_count) {
    Record& record = add_record(node, Record::STAT, path);
    record.set_mode(S_IFREG | kMode);
    record.set_link_count(1);
    record.set_size(chunk_count * kChunkSize);
    return record;
  }

  Record& add_listing(const std::string& node,
                      const std::vector<std::string>& names) {
    Record& record = add_record(node, Record::LIST, ".");
    for (const std::string& name : names) record.add_entries()->set_name(name);
    return record;
  }

  void add_fence(const std::string& node) {
    Faults::Fence& fence = *history_.faults.add_fences();
    fence.set_node(node);
    fence.set_start_ns(advance_clock());
    fence.set_end_ns(advance_clock());
  }

  // Returns "ok", or the promise and the ids of the explaining records.
  std::string get_verdict() {
    history_.records.assign(records_.begin(), records_.end());
    const GroupVerdict verdict = check_group(history_);
    EXPECT_FALSE(verdict.is_inconclusive);
    if (verdict.violations.empty()) return "ok";
    std::string text = verdict.violations.front().promise;
    for (const Record* record : verdict.violations.front().records) {
      text += fmt::format(" {}", record->id());
    }
    return text;
  }

  std::deque<Record> records_;
  GroupHistory history_{.chunk_size = kChunkSize};

 private:
  int64_t time_ns_ = 0;
};

TEST_F(CheckerTest, RejectsStaleReadUnlessClocksAreUncertain) {
  add_append("x", "a");
  add_append("x", "b");
  add_append("x", "a");
  add_read("y", "a", {1});
  EXPECT_EQ(get_verdict(), "P1 4 1 3");
  history_.clock_uncertainty_ns = 30;
  EXPECT_EQ(get_verdict(), "ok");
}

TEST_F(CheckerTest, RejectsStaleContentOfEqualSize) {
  add_append("x", "a");
  add_append("x", "a").set_append(false);
  add_read("y", "a", {2});
  EXPECT_EQ(get_verdict(), "ok");
  add_read("z", "a", {1});
  EXPECT_EQ(get_verdict(), "P1 4 1 2");
}

TEST_F(CheckerTest, RejectsStaleAttributes) {
  add_append("x", "a");
  Record& status = add_stat("y", "a", 1);
  EXPECT_EQ(get_verdict(), "ok");
  const Record original = status;
  status.set_size(0);
  EXPECT_EQ(get_verdict(), "P2 2 1");
  (status = original).set_link_count(2);
  EXPECT_EQ(get_verdict(), "P2 2 1");
  (status = original).set_mode(S_IFREG | 0777);
  EXPECT_EQ(get_verdict(), "P2 2 1");
}

TEST_F(CheckerTest, RejectsLostFile) {
  add_append("x", "a");
  add_record("y", Record::STAT, "a", ENOENT);
  EXPECT_EQ(get_verdict(), "P2 2 1");
  records_.pop_back();
  add_listing("y", {});
  EXPECT_EQ(get_verdict(), "P2 2 1");
}

TEST_F(CheckerTest, RejectsMissingTargetDuringReplacement) {
  add_append("x", "a");
  add_append("x", "b");
  Record& rename = add_rename("x", "a", "b");
  add_record("y", Record::STAT, "b", ENOENT);
  rename.mutable_call()->set_end_ns(advance_clock());
  EXPECT_EQ(get_verdict(), "P2 4 2 3");
}

TEST_F(CheckerTest, RejectsRenameThatSucceedsTwice) {
  add_append("x", "a");
  Record& rename = add_rename("x", "a", "b");
  add_rename("y", "a", "b");
  rename.mutable_call()->set_end_ns(advance_clock());
  EXPECT_THAT(get_verdict(), testing::StartsWith("P2"));
  rename.mutable_call()->set_error(ENOENT);
  EXPECT_EQ(get_verdict(), "ok");
}

TEST_F(CheckerTest, RejectsEffectOfStaleOrInterruptedCall) {
  Record& creation = add_record("x", Record::MKDIR, "d0", EIO);
  add_record("y", Record::UNLINK, "a", ENOENT).mutable_call()->set_start_ns(1);
  add_listing("y", {"d0"});
  EXPECT_EQ(get_verdict(), "ok");
  for (const int error : {ESTALE, ENOMEM}) {
    creation.mutable_call()->set_error(error);
    EXPECT_THAT(get_verdict(), testing::StartsWith("P2"));
  }
  creation.mutable_call()->set_error(EINTR);
  EXPECT_EQ(get_verdict(), "P1 1");
}

TEST_F(CheckerTest, RejectsStaleErrorWithoutRace) {
  Record& append = add_append("x", "a", ESTALE);
  EXPECT_EQ(get_verdict(), "P1 1");
  append.mutable_close()->set_error(0);
  const Record& status = add_record("x", Record::STAT, "a", ESTALE);
  Record& removal = add_record("y", Record::UNLINK, "a");
  EXPECT_EQ(get_verdict(), "P1 2");
  removal.mutable_call()->set_start_ns(status.call().start_ns());
  EXPECT_EQ(get_verdict(), "ok");
}

TEST_F(CheckerTest, AcceptsPartOfLargeChunkOnlyBesideLocalWrite) {
  history_.chunk_size = 8192;
  Record& append = add_append("x", "a");
  Record& status = add_stat("y", "a", 0);
  status.set_size(4096);
  *status.mutable_call() = append.transfer();
  EXPECT_EQ(get_verdict(), "P4 2");
  status.set_node("x");
  EXPECT_EQ(get_verdict(), "ok");
}

TEST_F(CheckerTest, RejectsLookupErrorFromDescriptor) {
  Record& append = add_append("x", "a", EIO);
  EXPECT_EQ(get_verdict(), "ok");
  for (const int error : {EINTR, ENOMEM}) {
    append.mutable_close()->set_error(error);
    EXPECT_EQ(get_verdict(), "P1 1");
  }
}

TEST_F(CheckerTest, RejectsRetryThatReportsItsOwnEffect) {
  add_record("x", Record::MKDIR, "d0", EEXIST);
  add_listing("y", {"d0"});
  EXPECT_EQ(get_verdict(), "P2 1");
}

TEST_F(CheckerTest, RejectsAppendThatIsAppliedTwice) {
  add_append("x", "a", EIO);
  add_read("y", "a", {1, 1});
  EXPECT_EQ(get_verdict(), "P1 2 1");
}

TEST_F(CheckerTest, UnknownOutcomeTakesEffectLateButOnlyOnce) {
  add_append("y", "a");
  add_record("x", Record::UNLINK, "a").mutable_call()->set_end_ns(0);
  add_listing("y", {"a"});
  add_listing("y", {});
  add_append("y", "a");
  EXPECT_EQ(get_verdict(), "ok");
  add_listing("y", {});
  EXPECT_EQ(get_verdict(), "P2 6 1 2 5");
}

TEST_F(CheckerTest, FailedMutationCannotFollowTheNodesNextMutation) {
  add_record("x", Record::MKDIR, "d0", EIO);
  Record& next = add_record("y", Record::MKDIR, "d1");
  add_listing("y", {"d1"});
  add_listing("y", {"d0", "d1"});
  EXPECT_EQ(get_verdict(), "ok");
  next.set_node("x");
  EXPECT_EQ(get_verdict(), "P2 4 2");
}

TEST_F(CheckerTest, EachPathComponentIsItsOwnRead) {
  add_record("x", Record::MKDIR, "d0");
  Record& status = add_stat("y", "d0/a", 1);
  add_rename("x", "d0", "d1");
  // No file ever has the path d0/a.
  add_append("x", "d1/a");
  status.mutable_call()->set_end_ns(advance_clock());
  EXPECT_EQ(get_verdict(), "ok");
  status.mutable_call()->set_start_ns(records_.back().call().start_ns());
  EXPECT_EQ(get_verdict(), "P2 2");
}

TEST_F(CheckerTest, EachDirectoryEntryIsItsOwnRead) {
  add_append("x", "a");
  Record& listing = add_listing("y", {"a", "b"});
  add_rename("x", "a", "b");
  EXPECT_EQ(get_verdict(), "P2 2 1");
  listing.mutable_call()->set_end_ns(advance_clock());
  EXPECT_EQ(get_verdict(), "ok");
}

TEST_F(CheckerTest, ConcurrentChmodCanChangeEitherInode) {
  add_append("x", "a");
  add_append("x", "b");
  Record& change = add_record("y", Record::CHMOD, "b");
  change.set_mode(0777);
  add_rename("x", "a", "b");
  change.mutable_call()->set_end_ns(advance_clock());
  Record& status = add_stat("z", "b", 1);
  EXPECT_EQ(get_verdict(), "ok");
  status.set_mode(S_IFREG | 0777);
  EXPECT_EQ(get_verdict(), "ok");
}

TEST_F(CheckerTest, OnlyTheWritersNodeMayLoseUncommittedData) {
  add_append("x", "a", EIO);
  Record& early_read = add_read("x", "a", {1});
  add_read("y", "a", {});
  EXPECT_EQ(get_verdict(), "ok");
  early_read.set_node("z");
  EXPECT_EQ(get_verdict(), "P1 3 1");
}

TEST_F(CheckerTest, RejectsWriteThatLandsAfterFence) {
  add_append("x", "a", EIO);
  add_fence("x");
  add_read("y", "a", {});
  add_read("y", "a", {1});
  EXPECT_EQ(get_verdict(), "P1 3 1");
  history_.faults.clear_fences();
  EXPECT_EQ(get_verdict(), "ok");
}

TEST_F(CheckerTest, RejectsAcknowledgementOnFencedHandle) {
  Record& write = add_open("x", "a");
  add_fence("x");
  run_call(*write.mutable_transfer());
  run_call(*write.mutable_close());
  EXPECT_EQ(get_verdict(), "P3 1");
  write.mutable_close()->set_error(EIO);
  EXPECT_EQ(get_verdict(), "ok");
}

TEST_F(CheckerTest, RejectsAnswerWithoutLease) {
  Faults::Outage& outage = *history_.faults.add_outages();
  outage.set_start_ns(advance_clock());
  add_record("x", Record::STAT, "a", EIO);
  add_record("x", Record::STAT, "a", ENOENT);
  outage.set_end_ns(advance_clock());
  EXPECT_EQ(get_verdict(), "P3 2");
}

TEST_F(CheckerTest, RejectsForeignZeroTornAndPartialChunks) {
  add_append("x", "a").set_inode_number(10);
  add_append("x", "b").set_inode_number(11);
  add_append("x", "a").set_inode_number(10);
  Record& read = add_read("y", "a", {1, 3});
  read.set_inode_number(10);
  EXPECT_EQ(get_verdict(), "ok");
  const Record original = read;
  read.mutable_chunks(0)->set_writer_ids(0, 2);
  EXPECT_EQ(get_verdict(), "P4 4 2");
  for (const uint64_t writer_id : {0, 99, 3}) {
    (read = original).mutable_chunks(0)->add_writer_ids(writer_id);
    EXPECT_EQ(get_verdict(), "P4 4");
  }
  (read = original).set_size(2 * kChunkSize + 1);
  EXPECT_EQ(get_verdict(), "P4 4");
}

TEST_F(CheckerTest, RejectsFailedFinalReadAndUnexpectedErrors) {
  Record& record = add_record("x", Record::READ, "a", EIO);
  EXPECT_EQ(get_verdict(), "ok");
  record.set_is_final(true);
  EXPECT_EQ(get_verdict(), "P1 1");
  records_.clear();
  add_record("x", Record::MKDIR, "d0", EACCES);
  EXPECT_EQ(get_verdict(), "P2 1");
}

TEST_F(CheckerTest, SearchLimitIsNotSuccess) {
  add_append("x", "a");
  history_.records.assign(records_.begin(), records_.end());
  const GroupVerdict verdict = check_group(history_, /*max_state_count=*/1);
  EXPECT_TRUE(verdict.is_inconclusive);
  EXPECT_EQ(verdict.violations.size(), 1);
}

}  // namespace
}  // namespace arenafs::history
