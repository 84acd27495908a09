#pragma once

#include <memory>

#include "base/result.h"
#include "system/descriptor.h"

namespace arenafs {

Result<Descriptor> create_memory_file(size_t size);
// Adds `seals`, and those against a change of the size and against further
// seals.
Result<void> seal_memory_file(const Descriptor& descriptor, int seals);

// A mapped memfd that only the daemon writes.
class SharedMemory {
 public:
  // Unless `allows_hole_punching`, only this mapping can ever change it.
  // Otherwise processes must get a read-only descriptor.
  static Result<SharedMemory> create_memory(size_t size,
                                            bool allows_hole_punching);

  int get_descriptor() const { return descriptor_.get(); }
  template <typename T>
  T& get_object() const {
    return *static_cast<T*>(mapping_.get());
  }

 private:
  struct Unmapper {
    void operator()(void* address) const;
    size_t size;
  };

  SharedMemory(Descriptor descriptor, void* address, size_t size)
      : descriptor_(std::move(descriptor)), mapping_(address, {size}) {}

  Descriptor descriptor_;
  std::unique_ptr<void, Unmapper> mapping_;
};

}  // namespace arenafs
