// The definition of libc's symbols, and the calls of their next definitions.
#pragma once

#include <dlfcn.h>

#include <atomic>

// Exports `function`, which has C linkage, as `symbol`. Unlike a definition
// under that name, it does not inherit libc's `nonnull` attributes.
#define EXPORT_FUNCTION(function, symbol)                          \
  extern "C" decltype(function) exported_##symbol __asm__(#symbol) \
      __attribute__((alias(#function), visibility("default")))

// Returns the definition of `symbol` that the program would call without this
// library. It has the type of `function`.
#define GET_NEXT_FUNCTION(function, symbol)                 \
  [] {                                                      \
    static std::atomic<void*> cached_address;               \
    void* address = cached_address;                         \
    if (address == nullptr) {                               \
      cached_address = address = dlsym(RTLD_NEXT, #symbol); \
    }                                                       \
    return reinterpret_cast<decltype(&function)>(address);  \
  }()
