#include "client/array/path_selector.h"

#include <algorithm>

#include "base/counter.h"
#include "client/session/membership.h"

namespace arenafs {
namespace {

constexpr Duration kNextPathDelay = 500ms;
constexpr Duration kAvoidancePeriod = 10s;

}  // namespace

struct PathSelector::Read {
  explicit Read(Scheduler& scheduler) : changed(scheduler) {}

  Condition changed;
  Sender send;
  std::string owner_name;
  std::vector<std::string> tried_names;
  size_t pending_count = 0;
  std::optional<Error> error;
  std::optional<Response> response;
};

Task<PathSelector::Response> PathSelector::send_read(const proto::Lun& lun,
                                                     Sender send) {
  const auto read = std::make_shared<Read>(scheduler_);
  read->send = std::move(send);
  read->owner_name = lun.server_name();
  std::vector<proto::LunPath> paths(lun.paths().begin(), lun.paths().end());
  const TimePoint now = scheduler_.get_time();
  std::ranges::stable_sort(paths, {}, [&](const proto::LunPath& path) {
    const auto expiry = avoidance_expiries_.find(path.server_name());
    return std::pair(expiry == avoidance_expiries_.end()
                         ? now
                         : std::max(now, expiry->second),
                     path.server_name() != read->owner_name);
  });
  for (proto::LunPath& path : paths) {
    if (!read->tried_names.empty()) COUNT_EVENT("client.read_next_path");
    read->tried_names.push_back(path.server_name());
    ++read->pending_count;
    scheduler_.spawn(run_attempt(read, std::move(path)));
    co_await read->changed.wait(scheduler_.get_time() + kNextPathDelay);
    if (read->response) break;
  }
  while (!read->response && read->pending_count > 0) {
    co_await read->changed.wait();
  }
  if (read->response) co_return std::move(*read->response);
  co_return *read->error;
}

Task<void> PathSelector::run_attempt(std::shared_ptr<Read> read,
                                     proto::LunPath path) {
  Response response = co_await read->send(path);
  --read->pending_count;
  if (read->response) co_return;
  read->changed.notify_all();
  const bool is_owner = path.server_name() == read->owner_name;
  if (!response.has_error()) {
    for (const std::string& name : read->tried_names) {
      if (name == path.server_name()) break;
      avoidance_expiries_[name] = scheduler_.get_time() + kAvoidancePeriod;
    }
    read->response.emplace(std::move(response));
  } else if (is_owner && !is_transport_error(response.get_error())) {
    read->response.emplace(std::move(response));
  } else if (is_owner || !read->error) {
    read->error = response.get_error();
  }
}

}  // namespace arenafs
