#include "monitoring/mechanism_errors.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <map>
#include <mutex>
#include <utility>

namespace arenafs {
namespace {

std::mutex mechanism_mutex;
std::map<std::string, std::string> mechanism_errors;

}  // namespace

void set_mechanism_error(const std::string& mechanism,
                         const std::string& message) {
  const std::lock_guard lock(mechanism_mutex);
  if (std::exchange(mechanism_errors[mechanism], message) != message) {
    spdlog::warn("{}: {}", mechanism, message);
  }
}

void clear_mechanism_error(const std::string& mechanism) {
  const std::lock_guard lock(mechanism_mutex);
  if (mechanism_errors.erase(mechanism) > 0)
    spdlog::info("{} works again", mechanism);
}

std::string describe_mechanism_errors() {
  const std::lock_guard lock(mechanism_mutex);
  return absl::StrJoin(mechanism_errors, "; ", absl::PairFormatter(": "));
}

}  // namespace arenafs
