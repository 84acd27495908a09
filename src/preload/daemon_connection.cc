#include "preload/daemon_connection.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <type_traits>

#include "preload/descriptor_transfer.h"
#include "preload/system_calls.h"

namespace arenafs::preload {
namespace {

using shared_cache::DomainMailbox;
using shared_cache::make_request_name;
using shared_cache::Table;

template <typename T>
T* map_object(int descriptor, int protection) {
  const int64_t address = syscall(SYS_mmap, nullptr, sizeof(T), protection,
                                  MAP_SHARED, descriptor, off_t{0});
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return address == -1 ? nullptr : reinterpret_cast<T*>(address);
}

// A child of another thread's fork(2) unmaps each address that it finds, and
// no other. An anonymous mapping therefore holds it until `pointer` is null.
template <typename T>
void unmap_object(T*& pointer) {
  if (pointer == nullptr) return;
  auto* const address = const_cast<std::remove_const_t<T>*>(pointer);
  map_memory(address, sizeof(T), PROT_NONE,
             MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE);
  pointer = nullptr;
  syscall(SYS_munmap, address, sizeof(T));
}

}  // namespace

bool DomainMemory::attach_to_mount(const char* mount_point, uint64_t device) {
  ForkDeferral deferral;
  shared_cache::Attachment attachment;
  const TransferSocket socket(deferral, attachment.transfer);
  const auto name = make_request_name(shared_cache::kAttachPrefix,
                                      attachment.transfer.socket_id);
  std::array<int, 2> descriptors{};
  // The path can have led to another file system meanwhile.
  if (!socket.is_bound() ||
      syscall(SYS_getxattr, mount_point, name.data(), &attachment,
              sizeof(attachment)) != sizeof(attachment) ||
      attachment.device != device ||
      !socket.receive_descriptors(attachment.transfer, descriptors)) {
    return false;
  }
  *this = {map_object<const Table>(descriptors[0], PROT_READ),
           map_object<DomainMailbox>(descriptors[1], PROT_READ | PROT_WRITE),
           attachment.token};
  for (const int descriptor : descriptors) close_descriptor(descriptor);
  if (table == nullptr || mailbox == nullptr) unmap_memory();
  return table != nullptr;
}

void DomainMemory::unmap_memory() {
  if (table == nullptr && mailbox == nullptr) return;
  const SignalDeferral deferral;
  unmap_object(table);
  unmap_object(mailbox);
}

bool DomainMemory::request_records(int directory, const char* start_path,
                                   std::string_view path,
                                   shared_cache::WalkOptions options) const {
  // fgetxattr(2) refuses a descriptor with O_PATH.
  const auto link = make_descriptor_path(directory);
  if (start_path == nullptr) start_path = link.data();
  const size_t index = mailbox->request_count++ % mailbox->requests.size();
  shared_cache::FillRequest& request = mailbox->requests[index];
  request.goal = options.goal;
  request.follows_last_link = static_cast<uint8_t>(options.follows_last_link);
  request.path_length = path.size();
  std::copy(path.begin(), path.end(), request.path.begin());
  const auto name =
      make_request_name(shared_cache::kFillPrefix, {token, index});
  return syscall(SYS_getxattr, start_path, name.data(), nullptr, 0) == 0;
}

}  // namespace arenafs::preload
