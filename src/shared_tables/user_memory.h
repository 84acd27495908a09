#pragma once

#include <memory>

#include "base/result.h"
#include "runtime/runtime.h"
#include "runtime/synchronization.h"
#include "system/descriptor.h"

namespace arenafs {

// A memfd that the processes of a domain write. While they punch holes in it, a
// read, a page fault or an munmap(2) can wait for any time. The daemon
// therefore never maps it, and reads it on one thread at a time, without the
// runtime's lock.
class UserMemory {
 public:
  static Result<std::unique_ptr<UserMemory>> create_memory(Runtime& runtime,
                                                           size_t size);
  UserMemory(Runtime& runtime, Descriptor descriptor)
      : runtime_(runtime), descriptor_(std::move(descriptor)) {}

  int get_descriptor() const { return descriptor_.get(); }
  // Leaves `copy` unchanged after an error.
  Task<void> read_bytes(size_t offset, std::span<std::byte> copy);
  template <typename T>
  Task<void> read_object(size_t offset, T& copy) {
    return read_bytes(offset, std::as_writable_bytes(std::span(&copy, 1)));
  }

 private:
  Runtime& runtime_;
  Descriptor descriptor_;
  Semaphore read_permits_{runtime_, 1};
};

}  // namespace arenafs
