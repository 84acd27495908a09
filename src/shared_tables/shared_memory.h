#pragma once

#include <memory>

#include "base/result.h"
#include "system/descriptor.h"

namespace arenafs {

// A mapped memfd whose size is sealed.
class SharedMemory {
 public:
  // Unless `is_writable_by_others`, only this mapping can ever change it.
  // Otherwise they can add that seal.
  static Result<SharedMemory> create_memory(size_t size,
                                            bool is_writable_by_others);

  int get_descriptor() const { return descriptor_.get(); }
  template <typename T>
  T& get_object() const {
    return *static_cast<T*>(mapping_.get());
  }
  // For memory that others can write: a page fault would wait while they punch
  // holes. Leaves `copy` unchanged after an error.
  template <typename T>
  void read_object(size_t offset, T& copy) const {
    std::ignore = pread(descriptor_.get(), &copy, sizeof(copy), offset);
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
