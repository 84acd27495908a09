#include "fuse/transport/reply_writer.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <fstream>
#include <thread>

#include "system/system_runtime.h"

namespace arenafs::fuse {
namespace {

struct Reply {
  fuse_out_header header{};
  fuse_attr_out attributes{};
};

// Stands in for the device and one caller, which checks each reply.
class Caller {
 public:
  Caller() {
    CHECK(pipe(pipe_.data()) == 0);
    thread_ = std::thread([this] { receive_replies(); });
    thread_id.wait(0);
  }
  ~Caller() {
    close(pipe_[1]);
    thread_.join();
    close(pipe_[0]);
  }

  int get_device() const { return pipe_[1]; }

  std::atomic<pid_t> thread_id = 0;
  std::atomic<uint64_t> reply_count = 0;

 private:
  void receive_replies() {
    thread_id = gettid();
    thread_id.notify_one();
    Reply reply;
    while (read(pipe_[0], &reply, sizeof(reply)) == sizeof(reply)) {
      EXPECT_EQ(reply.header.unique, reply_count + 1);
      EXPECT_EQ(reply.attributes.attr.ino, reply.header.unique);
      ++reply_count;
    }
  }

  std::array<int, 2> pipe_{};
  std::thread thread_;
};

// Returns the number of write calls that the current thread has made.
uint64_t get_write_call_count() {
  std::ifstream file("/proc/thread-self/io");
  uint64_t count = 0;
  for (std::string name; file >> name >> count && name != "syscw:";) {
  }
  return count;
}

enum class Load { kIdle, kBusy, kOverloaded };

struct Traffic {
  Load load = Load::kIdle;
  // The sender calls settle_replies(), as the poller does.
  bool is_poller = false;
  uint32_t timeout_ns = 0;
};

// Returns a file with the format of /proc/loadavg.
Descriptor create_load_file(Load load) {
  cpu_set_t cpus;
  CHECK(sched_getaffinity(0, sizeof(cpus), &cpus) == 0);
  const std::string text =
      fmt::format("0 0 0 {}/1 1\n", static_cast<int>(load) * CPU_COUNT(&cpus));
  Descriptor file(memfd_create("loadavg", MFD_CLOEXEC));
  CHECK(write(file.get(), text.data(), text.size()) == std::ssize(text));
  return file;
}

// Sends one reply at a time for 1 s. Returns how many were forwarded.
Task<uint64_t> send_replies(Runtime& runtime, ReplyWriter& writer,
                            Caller& caller, Traffic traffic) {
  const Descriptor load_file = create_load_file(traffic.load);
  CpuLoad load(fmt::format("/proc/self/fd/{}", load_file.get()).c_str());
  // The load is an average.
  for (int count = 100; count > 0; --count)
    load.is_busy(runtime.get_time() - count * 2ms);
  writer.start(caller.get_device());
  const uint64_t initial_call_count = get_write_call_count();
  const TimePoint end_time = runtime.get_time() + 1s;
  uint64_t request_id = 0;
  while (runtime.get_time() < end_time) {
    ++request_id;
    Reply reply;
    reply.header = {.len = sizeof(Reply), .unique = request_id};
    reply.attributes.attr_valid_nsec = traffic.timeout_ns;
    reply.attributes.attr.ino = request_id;
    const std::array<iovec, 2> vectors{
        {{&reply.header, sizeof(reply.header)},
         {&reply.attributes, sizeof(reply.attributes)}}};
    writer.observe_request({.opcode = FUSE_GETATTR,
                            .unique = request_id,
                            .pid = static_cast<uint32_t>(caller.thread_id)},
                           load);
    EXPECT_EQ(writer.write_reply(caller.get_device(), vectors), sizeof(Reply));
    // Half of the replies are left to their thread or to its watch.
    while (traffic.is_poller && request_id % 2 == 1 && writer.settle_replies())
      std::this_thread::yield();
    do {
      co_await runtime.yield();
    } while (caller.reply_count < request_id &&
             runtime.get_time() < end_time + 60s);
  }
  writer.stop();
  EXPECT_EQ(caller.reply_count, request_id);
  co_return request_id - (get_write_call_count() - initial_call_count);
}

uint64_t count_forwarded_replies(Traffic traffic) {
  const auto run_traffic = [&] {
    Caller caller;
    SystemRuntime runtime;
    ReplyWriter writer(runtime);
    return runtime.run(send_replies(runtime, writer, caller, traffic));
  };
#ifdef __SANITIZE_ADDRESS__
  // UBSan writes to a pipe at its first check of each dynamic type.
  run_traffic();
#endif
  return run_traffic();
}

TEST(ReplyWriterTest, EachReplyArrivesOnceAndInOrder) {
  if (count_forwarded_replies({}) == 0) {
    GTEST_SKIP() << "forwarding needs CAP_SYS_NICE and two idle CPUs";
  }
}

TEST(ReplyWriterTest, ReplyWithTimeoutIsWrittenByItsSender) {
  EXPECT_EQ(count_forwarded_replies({.timeout_ns = 1}), 0U);
}

TEST(ReplyWriterTest, EachReplyOfThePollerArrivesOnceOnABusyMachine) {
  if (count_forwarded_replies({.load = Load::kBusy, .is_poller = true}) == 0) {
    GTEST_SKIP() << "forwarding needs CAP_SYS_NICE and two idle CPUs";
  }
}

TEST(ReplyWriterTest, EachReplyOfAHelperArrivesOnceOnABusyMachine) {
  if (count_forwarded_replies({.load = Load::kBusy}) == 0) {
    GTEST_SKIP() << "forwarding needs CAP_SYS_NICE and two idle CPUs";
  }
}

TEST(ReplyWriterTest, NoReplyIsForwardedWithoutASpareCpu) {
  EXPECT_EQ(
      count_forwarded_replies({.load = Load::kOverloaded, .is_poller = true}),
      0U);
}

TEST(ReplyWriterTest, RepliesArriveWhileOtherThreadsPreemptTheReplyThread) {
  std::array<std::jthread, 4> competitors;
  for (std::jthread& competitor : competitors) {
    competitor = std::jthread([](const std::stop_token& token) {
      while (!token.stop_requested()) {
        std::this_thread::sleep_for(500us);
        const auto end_time = std::chrono::steady_clock::now() + 10ms;
        while (std::chrono::steady_clock::now() < end_time) {
        }
      }
    });
  }
  count_forwarded_replies({});
  count_forwarded_replies({.load = Load::kBusy, .is_poller = true});
}

}  // namespace
}  // namespace arenafs::fuse
