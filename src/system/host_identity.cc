#include "system/host_identity.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/btrfs.h>
#include <linux/btrfs_tree.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <filesystem>
#include <fstream>
#include <set>

#include "base/checksum.h"
#include "system/descriptor.h"
#include "system/storage_id.h"
#include "system/system_network.h"

namespace arenafs {
namespace {

constexpr const char* kBootIdPath = "/proc/sys/kernel/random/boot_id";

// Returns an empty string if `path` cannot be read.
std::string read_first_line(const std::filesystem::path& path) {
  std::string line;
  std::ifstream file(path);
  std::getline(file, line);
  return line;
}

// Never zero.
uint64_t compute_id(const std::string& description) {
  return compute_checksum(to_bytes(description)) | 1;
}

// Returns the lowest permanent address of a physical network adapter.
std::string read_adapter_address() {
  std::set<std::string> addresses;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/sys/class/net", error), end;
       !error && entry != end; entry.increment(error)) {
    const std::filesystem::path& adapter = entry->path();
    if (access((adapter / "device").c_str(), F_OK) != 0) continue;
    addresses.insert(read_first_line(adapter / "bonding_slave/perm_hwaddr"));
    // NET_ADDR_PERM.
    if (read_first_line(adapter / "addr_assign_type") == "0") {
      addresses.insert(read_first_line(adapter / "address"));
    }
  }
  addresses.erase("");
  return addresses.empty() ? "" : *addresses.begin();
}

// The copies of one disk image share the machine id, so the hardware and the IP
// address count too.
std::string describe_machine(const std::string& ip_address) {
  return fmt::format("{}\n{}\n{}\n{}", read_first_line("/etc/machine-id"),
                     read_first_line("/sys/class/dmi/id/product_uuid"),
                     read_adapter_address(), ip_address);
}

// False unless the processor is known to run without a hypervisor.
bool is_physical_machine() {
  std::ifstream file("/proc/cpuinfo");
  for (std::string line; std::getline(file, line);) {
    if (!line.starts_with("flags")) continue;
    return line.find(" hypervisor") == std::string::npos &&
           read_first_line("/sys/hypervisor/type").empty();
  }
  return false;
}

// Whether only one kernel at a time can mount the file system of `path`.
bool is_on_local_file_system(const std::string& path) {
  constexpr uint32_t kZfsMagic = 0x2fc12fc1;
  const std::set<uint32_t> local_types{EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC,
                                       BTRFS_SUPER_MAGIC, TMPFS_MAGIC,
                                       kZfsMagic};
  struct statfs status {};
  return statfs(path.c_str(), &status) == 0 &&
         local_types.contains(static_cast<uint32_t>(status.f_type));
}

// Distinguishes the file system of `path` from all others in this kernel. Btrfs
// assigns st_dev anew at each mount, but mounts each of its ids only once.
std::string describe_file_system(const std::string& path,
                                 const struct stat& status) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  btrfs_ioctl_fs_info_args file_system{};
  btrfs_ioctl_ino_lookup_args subvolume{.objectid = BTRFS_FIRST_FREE_OBJECTID};
  if (ioctl(file.get(), BTRFS_IOC_FS_INFO, &file_system) != 0 ||
      ioctl(file.get(), BTRFS_IOC_INO_LOOKUP, &subvolume) != 0) {
    return std::to_string(status.st_dev);
  }
  return fmt::format("btrfs {:02x} {}", fmt::join(file_system.fsid, ""),
                     subvolume.treeid);
}

bool is_loopback_literal(const std::string& address,
                         const std::string& ip_address) {
  return address.starts_with("[::1]:") ||
         (ip_address.starts_with("127.") &&
          address.starts_with(ip_address + ":"));
}

}  // namespace

// Only a hypervisor gives two machines the same permanent adapter address.
bool can_machine_be_cloned() {
  return !is_physical_machine() || read_adapter_address().empty();
}

Result<HostIdentity> read_host_identity(const std::string& address,
                                        const std::string& path) {
  ASSIGN_OR_RETURN(const std::string ip_address, resolve_ip_address(address));
  const uint64_t storage_id = read_storage_id(path);
  // No other host can take over such an address.
  if (is_loopback_literal(address, ip_address))
    return HostIdentity{.storage_id = storage_id};

  const std::string boot_id = read_first_line(kBootIdPath);
  if (boot_id.empty()) {
    return make_error(ErrorCode::kIoError,
                      "cannot read {}, which identifies this host",
                      kBootIdPath);
  }
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) {
    return make_error(ErrorCode::kIoError, "cannot stat {}: {}", path,
                      describe_errno(errno));
  }
  // The lock of a device covers all of its nodes.
  const std::string locked_object =
      S_ISBLK(status.st_mode)
          ? fmt::format("device {}", status.st_rdev)
          : fmt::format("file {} {}", describe_file_system(path, status),
                        status.st_ino);
  const bool excludes_other_boots =
      (S_ISREG(status.st_mode) && is_on_local_file_system(path)) ||
      !can_machine_be_cloned();
  return HostIdentity{compute_id(describe_machine(ip_address)),
                      compute_id(boot_id), compute_id(locked_object),
                      excludes_other_boots, storage_id};
}

uint64_t read_pid_namespace_id() {
  const std::string boot_id = read_first_line(kBootIdPath);
  struct stat status {};
  if (boot_id.empty() || stat("/proc/self/ns/pid", &status) != 0) return 0;
  return compute_id(fmt::format("{} {}", boot_id, status.st_ino));
}

}  // namespace arenafs
