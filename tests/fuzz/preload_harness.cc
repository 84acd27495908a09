// Writes a domain's mailbox as a program can, and has the daemon serve it.
#include <sys/stat.h>
#include <unistd.h>

#include "client/session/session.h"
#include "fuzz_inputs.pb.h"
#include "shared_tables/record_publisher.h"
#include "tests/fuzz/harness.h"
#include "tests/fuzz/servers.h"

namespace arenafs::fuzz {
namespace {

constexpr uid_t kUserId = 1000;
// Of a link in a directory that kUserId cannot search.
constexpr std::string_view kSecretTarget = "the target of private/link";

// Gives every domain the permissions of other users.
class OtherUserView : public KernelView {
 public:
  shared_cache::InodeValue convert_inode(
      const shared_cache::DomainCredentials& /*credentials*/,
      const proto::Attributes& attributes,
      const proto::QueryResult& /*result*/) const override {
    return {
        attributes.mode() & (R_OK | X_OK),
        1,
        {.st_nlink = attributes.link_count(), .st_mode = attributes.mode()}};
  }
  bool needs_kernel_status(
      const proto::Attributes& /*attributes*/) const override {
    return false;
  }
  std::optional<std::string> convert_listing(
      uint64_t /*inode_id*/, const proto::QueryResult& result) const override {
    return result.SerializeAsString();
  }
};

void write_mailbox(const Domain& domain, size_t offset, const auto& value) {
  CHECK(pwrite(domain.mailbox_memory->get_descriptor(), &value, sizeof(value),
               offset) == sizeof(value));
}

class PreloadRun {
 public:
  PreloadRun() {
    CHECK(servers_.start_replica() && servers_.start_block_server());
    simulation_
        .run_task(process_, client_.wait_until_live(process_.get_time() + 30s))
        .get_value();
    client_.get_session().add_cache_mirror(domains_);
    create_node(create_node(kRootInodeId, "private", S_IFDIR | 0700), "link",
                S_IFLNK, kSecretTarget);
    create_node(create_node(kRootInodeId, "shot", S_IFDIR | 0755), "frame",
                S_IFREG | 0644);
    create_node(kRootInodeId, "latest", S_IFLNK, "shot/../private/link");
    create_node(kRootInodeId, "loop", S_IFLNK, "./loop");
  }

  bool run_step(const PreloadInput::Step& step) {
    const std::shared_ptr<Domain> domain =
        domains_.acquire_domain({.uid = kUserId}, kRootInodeId).get_value();
    using shared_cache::DomainMailbox;
    shared_cache::FillRequest request{};
    request.goal = static_cast<shared_cache::WalkGoal>(step.goal());
    request.follows_last_link = step.follows_last_link();
    request.path_length =
        step.path().copy(request.path.data(), request.path.size()) +
        step.extra_length();
    write_mailbox(*domain,
                  offsetof(DomainMailbox, requests) +
                      step.request_index() % DomainMailbox::kRequestCount *
                          sizeof(request),
                  request);
    write_mailbox(*domain, offsetof(DomainMailbox, counters),
                  step.call_count());
    // The first request only makes the client ask for a cache lease.
    std::ignore = client_.has_cache_lease();
    servers_.advance_clock(step.delay_ms());

    const Result<void> result = simulation_.run_task(
        process_,
        publisher_.fill_table(kUserId ^ step.uid_change(), kRootInodeId,
                              domain->token ^ step.token_change(),
                              step.request_index()));
    CHECK(result.has_error() ||
              (step.uid_change() == 0 && step.token_change() == 0),
          "another user or token was served");
    has_sent_secret_ |= step.path().find(kSecretTarget) != std::string::npos;
    const std::string_view heap(domain->table.heap.data(),
                                domain->writer.get_heap_size());
    CHECK(
        heap.find(kSecretTarget) == std::string_view::npos || has_sent_secret_,
        "a record behind a private directory was published");
    has_records_ |= heap.find_first_not_of('\0') != std::string_view::npos;
    return !result.has_error();
  }

  bool has_records() const { return has_records_; }

 private:
  InodeId create_node(InodeId parent_id, const std::string& name, uint32_t mode,
                      std::string_view target = "") {
    proto::Create request;
    request.set_parent_id(to_integer(parent_id));
    request.set_name(name);
    request.set_mode(mode);
    request.set_symlink_target(std::string(target));
    return InodeId{simulation_.run_task(process_, client_.create_node(request))
                       .get_value()
                       .inode_id()};
  }

  Servers servers_;
  Simulation& simulation_ = servers_.get_simulation();
  SimulatedProcess& process_ = simulation_.start_process("node");
  DomainSet& domains_ = process_.create_object<DomainSet>(process_, 32 * kMiB);
  Client& client_ = process_.create_object<Client>(
      process_, servers_.get_config(), get_credentials({Role::kMount, "node"}));
  OtherUserView view_;
  RecordPublisher publisher_{process_, client_, domains_, view_};
  bool has_sent_secret_ = false;
  bool has_records_ = false;
};

bool run_preload_input(const PreloadInput& input) {
  PreloadRun run;
  bool is_accepted = true;
  for (const PreloadInput::Step& step : input.steps())
    is_accepted &= run.run_step(step);
  return is_accepted && run.has_records();
}

}  // namespace

std::vector<Harness> make_preload_harnesses() {
  return {make_harness("preload_requests", run_preload_input,
                       {"steps <delay_ms: 200 goal: 3 path: 'shot/./frame'> "
                        "steps <goal: 5 path: 'shot/'>",
                        "steps <delay_ms: 200 goal: 4 path: 'private/link'>"
                        "steps <goal: 3 follows_last_link: true path: "
                        "'latest'> steps <goal: 1 path: 'loop/x'>"})};
}

}  // namespace arenafs::fuzz
