#include "lun_fence/process_identity.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <sstream>

#include "base/checksum.h"
#include "lun_fence/system_calls.h"
#include "system/host_identity.h"

namespace arenafs::fence {
namespace {

// Returns an empty string if `path` is no symbolic link.
std::string read_link(const char* path) {
  std::error_code error;
  return std::filesystem::read_symlink(path, error);
}

Result<uint64_t> read_start_time(pid_t process_id) {
  // Counted from the end of the process name, which can contain any character.
  constexpr size_t kStartTimeIndex = 20;
  const std::string path = fmt::format("/proc/{}/stat", process_id);
  std::ostringstream stream;
  stream << std::ifstream(path).rdbuf();
  const std::string text = stream.str();
  const std::vector<std::string> fields =
      absl::StrSplit(text.substr(text.rfind(')') + 1), ' ');
  uint64_t start_time_ticks = 0;
  if (fields.size() <= kStartTimeIndex ||
      !absl::SimpleAtoi(fields[kStartTimeIndex], &start_time_ticks)) {
    return make_error(ErrorCode::kIoError, "cannot read the start time in {}",
                      path);
  }
  return start_time_ticks;
}

}  // namespace

Result<proto::WriterIdentity> identify_process(const std::string& server_name) {
  const std::string boot = read_first_line("/proc/sys/kernel/random/boot_id");
  if (boot.empty() || read_link("/proc/self") != std::to_string(getpid())) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a fence method requires that /proc is mounted for the "
                      "PID namespace of this process");
  }
  // The copies of one disk image share /etc/machine-id.
  const std::string machine =
      fmt::format("{}\n{}\n{}", read_first_line("/etc/machine-id"),
                  read_first_line("/sys/class/dmi/id/product_uuid"),
                  read_first_line("/proc/sys/kernel/hostname"));
  const std::string namespaces =
      read_link("/proc/self/ns/pid") + read_link("/proc/self/ns/time");
  ASSIGN_OR_RETURN(const uint64_t start_time_ticks, read_start_time(getpid()));

  proto::WriterIdentity identity;
  identity.set_server_name(server_name);
  identity.set_machine_id(compute_checksum(to_bytes(machine)));
  identity.set_boot_id(compute_checksum(to_bytes(boot)));
  identity.set_namespace_id(compute_checksum(to_bytes(namespaces)));
  identity.set_process_id(getpid());
  identity.set_start_time_ticks(start_time_ticks);
  return identity;
}

bool is_process_visible(const proto::WriterIdentity& own,
                        const proto::WriterIdentity& target) {
  return own.boot_id() == target.boot_id() &&
         own.namespace_id() == target.namespace_id();
}

Result<Descriptor> open_process(const proto::WriterIdentity& target) {
  const std::string name = fmt::format("process {}", target.process_id());
  const Error exit_error =
      make_error(ErrorCode::kNotFound, "{} has exited", name);
  Descriptor pidfd = open_pidfd(target.process_id());
  if (pidfd.get() < 0) {
    // The last two mean that a thread of another process has the id.
    if (errno == ESRCH || errno == EINVAL || errno == ENOENT) return exit_error;
    return make_system_error("open a pidfd of", name);
  }
  // If `target` has the id after pidfd_open(), it also had it during that call.
  const Result<uint64_t> start_time = read_start_time(target.process_id());
  if (wait_for_exit(pidfd, 0s)) return exit_error;
  if (start_time.has_error()) return start_time.get_error();
  if (start_time.get_value() != target.start_time_ticks()) return exit_error;
  return pidfd;
}

bool has_process_ended(const proto::WriterIdentity& own,
                       const proto::WriterIdentity& target) {
  if (own.boot_id() != target.boot_id()) {
    return own.machine_id() == target.machine_id() && !can_machine_be_cloned();
  }
  return is_process_visible(own, target) &&
         open_process(target).has_error(ErrorCode::kNotFound);
}

}  // namespace arenafs::fence
