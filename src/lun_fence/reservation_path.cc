#include "lun_fence/reservation_path.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include "lun_fence/system_calls.h"

namespace arenafs::fence {
namespace {

Result<std::set<std::string>> list_path_devices(
    const std::string& device_path) {
  struct stat status {};
  if (stat(device_path.c_str(), &status) != 0) {
    return make_system_error("stat", device_path);
  }
  const std::filesystem::path directory = fmt::format(
      "/sys/dev/block/{}:{}", major(status.st_rdev), minor(status.st_rdev));
  const bool is_mapped = !read_first_line(directory / "dm/name").empty();
  if (!S_ISBLK(status.st_mode) ||
      !read_first_line(directory / "partition").empty() ||
      (is_mapped &&
       !read_first_line(directory / "dm/uuid").starts_with("mpath-"))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a reservation requires a whole disk or its multipath "
                      "device, but {} is a file, partition or logical volume",
                      device_path);
  }
  if (!is_mapped) return std::set{device_path};

  std::set<std::string> devices;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory / "slaves", error),
       end;
       !error && entry != end; entry.increment(error)) {
    // A command on a disconnected path waits for the transport's timeout.
    const std::string state = read_first_line(entry->path() / "device/state");
    if (state == "running" || state == "live") {
      devices.insert("/dev" / entry->path().filename());
    }
  }
  return devices;
}

}  // namespace

Result<void> ReservationPath::explain_missing_persistence(
    Result<void> registration) {
  if (!registration.has_error(ErrorCode::kNotSupported)) return registration;
  return make_error(
      ErrorCode::kNotSupported,
      "{}. The array must support reservations that persist through a power "
      "loss (APTPL, PTPL): enable them, or set fence = \"agent\"",
      registration.get_error().message);
}

Result<ReservationPaths> open_reservation_paths(
    const std::string& device_path, const ReservationPathFactory& make_path) {
  ASSIGN_OR_RETURN(const auto devices, list_path_devices(device_path));
  Error error = make_error(ErrorCode::kUnavailable, "{} has no connected path",
                           device_path);
  ReservationPaths paths;
  for (const std::string& device : devices) {
    // udev probes a device whenever a writable descriptor is closed.
    auto descriptor = open_descriptor(device, O_RDONLY | O_NONBLOCK);
    if (descriptor.has_error()) {
      error = descriptor.get_error();
    } else {
      paths.push_back(make_path(device, std::move(descriptor.get_value())));
    }
  }
  if (paths.empty()) return error;
  return paths;
}

}  // namespace arenafs::fence
