#include "metadata/events.h"

#include "metadata/tests/fixture.h"

namespace arenafs::metadata {
namespace {

class EventsTest : public StateTest {
 public:
  void report_failures(size_t count, std::string_view kind,
                       std::string_view cause) {
    for (size_t index = 0; index < count; ++index) {
      ASSERT_EQ(
          run_mutation("report_failed_close {inode_id: $ kind: $ cause: '$'}",
                       file.inode_id, kind, cause),
          kSuccess);
    }
  }

  LeasedFile file = create_leased_file("frame");
};

TEST_F(EventsTest, ClassesDoNotDisplaceEachOther) {
  report_failures(1, "LOST_WRITE", "lost");
  report_failures(1, "FAILED_READ", "unreadable");
  report_failures(kMaxEventCount + 3, "REFUSED_WRITE", "quota");
  const proto::EventList list = machine.list_events();
  ASSERT_EQ(list.events_size(), kMaxEventCount + 2);
  EXPECT_EQ(list.events(0).cause(), "lost");
  EXPECT_EQ(list.events(1).kind(), proto::Event::FAILED_READ);
  EXPECT_EQ(list.discarded_count(), 3U);

  proto::ListEvents request;
  request.set_max_count_per_class(2);
  EXPECT_EQ(machine.list_events(request).events_size(), 4);
}

TEST_F(EventsTest, PagesListEachEventOnce) {
  const std::string cause(kMaxEventCauseLength, 'c');
  report_failures(2000, "REFUSED_WRITE", cause);
  report_failures(2000, "LOST_WRITE", cause);
  proto::ListEvents request;
  std::vector<int64_t> times;
  int page_count = 0;
  do {
    const proto::EventList page = machine.list_events(request);
    for (const proto::Event& event : page.events()) {
      times.push_back(event.time().seconds());
    }
    request.set_first_event_id(page.next_event_id());
    ++page_count;
  } while (request.first_event_id() != 0);
  EXPECT_GT(page_count, 1);
  EXPECT_EQ(times.size(), 4000U);
  EXPECT_EQ(std::ranges::adjacent_find(times, std::greater_equal()),
            times.end());
}

TEST_F(EventsTest, OldLogReplaysWithOneLimit) {
  rules_version = 0;
  report_failures(kMaxEventCount + 1, "LOST_WRITE", "old");
  EXPECT_EQ(machine.list_events().events_size(), kMaxEventCount);
  rules_version = kRulesVersion;
  report_failures(1, "LOST_WRITE", "new");
  EXPECT_EQ(machine.list_events().events().rbegin()->cause(), "new");
}

}  // namespace
}  // namespace arenafs::metadata
