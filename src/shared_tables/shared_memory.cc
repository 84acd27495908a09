#include "shared_tables/shared_memory.h"

#include <fcntl.h>
#include <sys/mman.h>

namespace arenafs {

Result<SharedMemory> SharedMemory::create_memory(size_t size,
                                                 bool is_writable_by_others) {
  Descriptor descriptor(
      memfd_create("arenafs-preload", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  const int number = descriptor.get();
  void* const address =
      number < 0 || ftruncate(number, size) != 0
          ? MAP_FAILED
          : mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, number, 0);
  if (address != MAP_FAILED) {
    SharedMemory memory(std::move(descriptor), address, size);
    const int seals =
        F_SEAL_SHRINK | F_SEAL_GROW |
        (is_writable_by_others ? 0 : F_SEAL_FUTURE_WRITE | F_SEAL_SEAL);
    if (fcntl(number, F_ADD_SEALS, seals) == 0) return memory;
  }
  return make_error(ErrorCode::kIoError,
                    "cannot create shared memory of size={}: {}", size,
                    describe_errno(errno));
}

void SharedMemory::Unmapper::operator()(void* address) const {
  munmap(address, size);
}

}  // namespace arenafs
