#include "shared_tables/shared_memory.h"

#include <fcntl.h>
#include <sys/mman.h>

namespace arenafs {

Result<Descriptor> create_memory_file(size_t size) {
  Descriptor descriptor(
      memfd_create("arenafs-preload", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (descriptor.get() >= 0 && ftruncate(descriptor.get(), size) == 0)
    return descriptor;
  return make_error(ErrorCode::kIoError,
                    "cannot create shared memory of size={}: {}", size,
                    describe_errno(errno));
}

Result<void> seal_memory_file(const Descriptor& descriptor, int seals) {
  seals |= F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL;
  if (fcntl(descriptor.get(), F_ADD_SEALS, seals) == 0) return {};
  return make_error(ErrorCode::kIoError,
                    "cannot add seals={:#x} to shared memory: {}", seals,
                    describe_errno(errno));
}

Result<SharedMemory> SharedMemory::create_memory(size_t size,
                                                 bool allows_hole_punching) {
  ASSIGN_OR_RETURN(Descriptor descriptor, create_memory_file(size));
  void* const address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED,
                             descriptor.get(), 0);
  if (address == MAP_FAILED) {
    return make_error(ErrorCode::kIoError,
                      "cannot map shared memory of size={}: {}", size,
                      describe_errno(errno));
  }
  SharedMemory memory(std::move(descriptor), address, size);
  RETURN_IF_ERROR(seal_memory_file(
      memory.descriptor_, allows_hole_punching ? 0 : F_SEAL_FUTURE_WRITE));
  return memory;
}

void SharedMemory::Unmapper::operator()(void* address) const {
  munmap(address, size);
}

}  // namespace arenafs
