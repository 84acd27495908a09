#include "block_server/ownership/lun_path.h"

#include <spdlog/spdlog.h>

#include "protocol/limits.h"
#include "protocol/lun_paths.h"

namespace arenafs::block {
namespace {

constexpr Duration kRegistrationCheckInterval = 1s;
constexpr Duration kFenceRetryInterval = 2s;
constexpr Duration kLockTimeout = 1s;
constexpr Duration kLockRetryInterval = 20ms;

}  // namespace

Task<Result<void>> send_lun_release(LeaderChannel& leader, LunId lun_id,
                                    uint64_t incarnation, TimePoint deadline,
                                    bool extends_quarantine) {
  proto::MetadataRequest request;
  request.mutable_release_lun()->set_lun_id(to_integer(lun_id));
  request.mutable_release_lun()->set_incarnation(incarnation);
  request.mutable_release_lun()->set_extends_quarantine(extends_quarantine);
  CO_RETURN_IF_ERROR(co_await leader.call(request, deadline));
  co_return {};
}

LunPath::LunPath(Runtime& runtime, LeaderChannel& leader,
                 const BlockServerConfig& server, const LunConfig& lun,
                 bool is_preferred, std::unique_ptr<LunFence> fence)
    : runtime_(runtime),
      leader_(leader),
      lun_id_(lun.id),
      fence_(std::move(fence)),
      relies_on_storage_(lun.fence == FenceMethod::kScsi ||
                         lun.fence == FenceMethod::kNvme),
      route_received_(runtime) {
  description_.set_server_name(server.name);
  description_.set_server_address(server.address);
  description_.set_is_fence_destructive(lun.fence == FenceMethod::kProcess ||
                                        lun.fence == FenceMethod::kAgent);
  description_.set_is_preferred(is_preferred);
}

Task<Result<void>> LunPath::register_writer() {
  // The locks of a process can outlive it for a moment.
  const TimePoint deadline = runtime_.get_time() + kLockTimeout;
  Result<std::string> identity = co_await fence_->register_writer();
  while (identity.has_error(ErrorCode::kBusy) &&
         runtime_.get_time() < deadline) {
    co_await runtime_.sleep_for(kLockRetryInterval);
    identity = co_await fence_->register_writer();
  }
  if (identity.has_error()) co_return identity.get_error();
  description_.set_identity(std::move(identity).get_value());
  is_registration_lost_ = false;
  was_committed_ = false;
  co_return {};
}

Task<void> LunPath::run_registration_checker() {
  while (true) {
    co_await runtime_.sleep_for(kRegistrationCheckInterval);
    if (is_registration_lost_) continue;
    const Result<void> result = co_await fence_->check_registration();
    if (!result.has_error(ErrorCode::kFenced)) continue;
    spdlog::warn("LUN {}: {}", lun_id_, result.get_error().message);
    is_registration_lost_ = true;
    route_received_.notify_all();
  }
}

void LunPath::apply_route(const proto::LunRoute& route) {
  route_ = route.lun();
  was_committed_ |= is_committed();
  route_received_.notify_all();
  for (const proto::UnfencedWriter& writer : route_.unfenced_writers()) {
    const bool is_due =
        writer.path().identity() == description_.identity()
            ? !undrained_.contains(writer.incarnation())
            : writer.incarnation() == route.incarnation_to_fence();
    if (is_due && !std::exchange(is_fencing_, true)) {
      runtime_.spawn(fence_writer(writer));
    }
  }
}

Task<void> LunPath::fence_writer(proto::UnfencedWriter writer) {
  Result<void> result;
  const bool has_drained =
      writer.path().identity() == description_.identity() ||
      (!released_identity_.empty() &&
       writer.path().identity() == released_identity_);
  if (!has_drained) {
    spdlog::warn("LUN {}: fencing {} with incarnation={}", lun_id_,
                 writer.path().server_name(), writer.incarnation());
    result = co_await fence_->fence_writer(writer.path().identity());
  }
  if (!result.has_error()) {
    result = co_await send_lun_release(
        leader_, lun_id_, writer.incarnation(),
        runtime_.get_time() + kMaxServerWait,
        /*extends_quarantine=*/!has_drained && relies_on_storage_);
  }
  // The store refuses a release that the writer itself has already sent.
  if (result.has_error()) {
    spdlog::warn("LUN {}: the fence of {} is not recorded: {}", lun_id_,
                 writer.path().server_name(), result.get_error().message);
    co_await runtime_.sleep_for(kFenceRetryInterval);
  }
  is_fencing_ = false;
}

Task<void> LunPath::wait_for_route() {
  co_await route_received_.wait(runtime_.get_time() + 1s);
}

bool LunPath::is_committed() const {
  const proto::LunPath* path =
      find_lun_path(route_, description_.server_name());
  return path != nullptr && path->identity() == description_.identity();
}

bool LunPath::is_standby() const {
  return is_committed() && route_.server_name() != description_.server_name();
}

bool LunPath::needs_registration() const {
  // The preferred server adds a LUN, adopts it, and gives it a fence method.
  return route_.paths().empty() ? description_.is_preferred() : !is_standby();
}

}  // namespace arenafs::block
