// The definition of libc's symbols, and the calls of their next definitions.
#pragma once

#include <dlfcn.h>

#include <array>

// Exports `function`, which has C linkage, as `symbol`. Unlike a definition
// under that name, it does not inherit libc's `nonnull` attributes.
#define EXPORT_FUNCTION(function, symbol)                          \
  extern "C" decltype(function) exported_##symbol __asm__(#symbol) \
      __attribute__((alias(#function), visibility("default")))

// Returns the definition of `symbol` that the program would call without this
// library. It has the type of `function`.
#define GET_NEXT_FUNCTION(function, symbol) \
  reinterpret_cast<decltype(&function)>(    \
      ::arenafs::preload::NextSymbol<std::to_array(#symbol)>::get_address())

namespace arenafs::preload {

// Resolved when the library is loaded. A later dlsym(3) would wait for another
// thread's dlopen(3), and free the message of dlerror(3).
template <std::array kName>
class NextSymbol {
 public:
  static void* get_address() {
    return kAddress != nullptr ? kAddress : find_address();
  }

 private:
  // Also for a call from a constructor that precedes those of this library.
  static void* find_address() {
    // The caller of dlsym(3) must be in this library, so it is no tail call.
    void* volatile const address = dlsym(RTLD_NEXT, kName.data());
    return address;
  }

  // NOLINTNEXTLINE(bugprone-dynamic-static-initializers)
  static inline void* const kAddress = find_address();
};

}  // namespace arenafs::preload
