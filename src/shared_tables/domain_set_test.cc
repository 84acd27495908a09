#include "shared_tables/domain_set.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include "simulation/simulation.h"

namespace arenafs {
namespace {

constexpr uint64_t kMemoryLimit = 8 * kMiB;

class DomainSetTest : public testing::Test {
 protected:
  Result<std::shared_ptr<Domain>> acquire_domain(uid_t uid,
                                                 uint64_t root_id = 1) {
    return domains_.acquire_domain({.uid = uid}, InodeId{root_id});
  }

  // Returns the size of the pages that the table has afterwards.
  uint64_t fill_table(Domain& domain) {
    const std::string value(1000, 'v');
    for (uint64_t inode_id = 0; inode_id < 10'000; ++inode_id) {
      domains_.insert_record(
          domain, {shared_cache::RecordKind::kLinkTarget, inode_id}, value);
    }
    struct stat status {};
    EXPECT_EQ(fstat(domain.table_memory.get_descriptor(), &status), 0);
    return status.st_blocks * 512;
  }

  Simulation simulation_;
  DomainSet domains_{simulation_.start_process("mount"), kMemoryLimit};
};

TEST_F(DomainSetTest, TablesStayWithinLimit) {
  for (const uid_t uid : {1, 2}) {
    const uint64_t size = fill_table(*acquire_domain(uid).get_value());
    EXPECT_GT(size, kMemoryLimit / 4);
    EXPECT_LE(size, kMemoryLimit / 2);
  }
  EXPECT_TRUE(acquire_domain(3).has_error(ErrorCode::kBusy));
  simulation_.advance_clock(11s);
  EXPECT_FALSE(acquire_domain(3).has_error());
}

TEST_F(DomainSetTest, RetiredTableCountsWhileItIsMapped) {
  void* mapping = nullptr;
  {
    const std::shared_ptr<Domain> domain = acquire_domain(1).get_value();
    fill_table(*domain);
    mapping = mmap(nullptr, 1, PROT_READ, MAP_SHARED,
                   domain->table_memory.get_descriptor(), 0);
  }
  simulation_.advance_clock(11s);
  EXPECT_TRUE(acquire_domain(1, /*root_id=*/2).has_error(ErrorCode::kBusy));
  EXPECT_FALSE(acquire_domain(2).has_error());
  ASSERT_EQ(munmap(mapping, 1), 0);
  EXPECT_FALSE(acquire_domain(1, /*root_id=*/2).has_error());
}

}  // namespace
}  // namespace arenafs
