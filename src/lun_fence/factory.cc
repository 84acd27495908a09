#include "lun_fence/factory.h"

#include "lun_fence/agent_fencer.h"
#include "lun_fence/nvme_path.h"
#include "lun_fence/process_identity.h"
#include "lun_fence/reservation_fencer.h"
#include "lun_fence/scsi_path.h"
#include "system/event_loop.h"

namespace arenafs {
namespace {

// Runs the calls of a Fencer one at a time, outside the event loop's threads.
class SystemLunFence final : public LunFence {
 public:
  SystemLunFence(SystemRuntime& runtime, std::string server_name,
                 std::unique_ptr<fence::Fencer> fencer,
                 std::shared_ptr<fence::FenceAgents> agents)
      : runtime_(runtime),
        server_name_(std::move(server_name)),
        fencer_(std::move(fencer)),
        agents_(std::move(agents)),
        mutex_(runtime, 1) {}

  Task<Result<std::string>> register_writer() override {
    const uint64_t random_value = runtime_.get_random();
    proto::WriterIdentity identity;
    const auto call = [&]() -> Result<void> {
      own_.reset();
      ASSIGN_OR_RETURN(identity, fence::identify_process(server_name_));
      RETURN_IF_ERROR(fencer_->register_writer(identity, random_value));
      own_ = identity;
      return {};
    };
    CO_RETURN_IF_ERROR(co_await run_call(call));
    co_return identity.SerializeAsString();
  }

  Task<Result<void>> fence_writer(std::string identity) override {
    proto::WriterIdentity target;
    if (!target.ParseFromString(identity) ||
        (target.process_id() <= 0 && !identity.empty())) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "the writer identity of {} bytes is malformed",
                           identity.size());
    }
    const auto call = [&]() -> Result<void> {
      RETURN_IF_ERROR(require_registration());
      return fencer_->fence_writer(*own_, target);
    };
    co_return co_await run_call(call);
  }

  Task<Result<void>> check_registration() override {
    const auto call = [&]() -> Result<void> {
      RETURN_IF_ERROR(require_registration());
      return fencer_->check_registration(*own_);
    };
    co_return co_await run_call(call);
  }

  std::set<uint64_t> list_ended_boots() const override {
    return agents_->list_ended_boots();
  }
  void add_ended_boot(uint64_t boot) override { agents_->add_ended_boot(boot); }

 private:
  Result<void> require_registration() const {
    if (own_.has_value()) return {};
    return make_error(ErrorCode::kFenced, "{} is not registered as a writer",
                      server_name_);
  }

  Task<Result<void>> run_call(absl::FunctionRef<Result<void>()> function) {
    const Semaphore::Permit permit = co_await mutex_.acquire();
    Result<void> result;
    const auto call = [&] {
      result = function();
      return 0;
    };
    co_await runtime_.get_event_loop().submit_call(CallDuration::kPooled, call);
    co_return result;
  }

  SystemRuntime& runtime_;
  const std::string server_name_;
  const std::unique_ptr<fence::Fencer> fencer_;
  const std::shared_ptr<fence::FenceAgents> agents_;
  // Guards `fencer_` and `own_`.
  Semaphore mutex_;
  std::optional<proto::WriterIdentity> own_;
};

std::unique_ptr<fence::Fencer> make_fencer(
    const LunConfig& lun, const std::shared_ptr<fence::FenceAgents>& agents) {
  switch (lun.fence) {
    case FenceMethod::kProcess:
      return std::make_unique<fence::ProcessFencer>(lun.path, lun.direct_io);
    case FenceMethod::kScsi:
      return std::make_unique<fence::ReservationFencer>(lun.path,
                                                        fence::open_scsi_paths);
    case FenceMethod::kNvme:
      return std::make_unique<fence::ReservationFencer>(lun.path,
                                                        fence::open_nvme_paths);
    case FenceMethod::kAgent:
      return std::make_unique<fence::AgentFencer>(lun.path, agents);
    case FenceMethod::kNone:
      break;
  }
  return nullptr;
}

}  // namespace

LunFenceFactory make_lun_fence_factory(SystemRuntime& runtime,
                                       const Config& config,
                                       const std::string& server_name) {
  auto agents = std::make_shared<fence::FenceAgents>(config.block_servers);
  return [&runtime, server_name,
          agents](const LunConfig& lun) -> std::unique_ptr<LunFence> {
    std::unique_ptr<fence::Fencer> fencer = make_fencer(lun, agents);
    if (!fencer) return nullptr;
    return std::make_unique<SystemLunFence>(runtime, server_name,
                                            std::move(fencer), agents);
  };
}

}  // namespace arenafs
