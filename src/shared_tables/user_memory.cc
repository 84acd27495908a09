#include "shared_tables/user_memory.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/units.h"
#include "shared_tables/shared_memory.h"

namespace arenafs {

Result<std::unique_ptr<UserMemory>> UserMemory::create_memory(Runtime& runtime,
                                                              size_t size) {
  ASSIGN_OR_RETURN(Descriptor descriptor, create_memory_file(size));
  RETURN_IF_ERROR(seal_memory_file(descriptor, /*seals=*/0));
  return std::make_unique<UserMemory>(runtime, std::move(descriptor));
}

Task<void> UserMemory::read_bytes(size_t offset, std::span<std::byte> copy) {
  // Makes run_unlocked() hand the other tasks to another thread.
  constexpr uint64_t kLongCallByteCount = kMiB;
  const Semaphore::Permit permit = co_await read_permits_.acquire();
  const auto read_file = [&] {
    std::ignore = pread(descriptor_.get(), copy.data(), copy.size(), offset);
  };
  co_await runtime_.run_unlocked(kLongCallByteCount, read_file);
}

}  // namespace arenafs
