// Keeps the library's descriptors and mappings from changing what a program
// does.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <cerrno>
#include <cstdarg>

#include "preload/block_attachments.h"
#include "preload/interposition.h"
#include "preload/process_state.h"

namespace arenafs::preload {
namespace {

// A block cache can be larger than the whole limit. Another thread can attach
// one until the limit is set.
int change_limit(int resource, const rlimit* limit, const auto& make_call) {
  if (resource != RLIMIT_AS || limit == nullptr) return make_call();
  detach_all_block_caches();
  const int result = make_call();
  detach_all_block_caches();
  return result;
}

}  // namespace

extern "C" {

int wrap_setrlimit(int resource, const rlimit* limit) {
  return change_limit(resource, limit, [&] {
    return GET_NEXT_FUNCTION(wrap_setrlimit, setrlimit)(resource, limit);
  });
}

int wrap_prlimit(pid_t process_id, int resource, const rlimit* limit,
                 rlimit* old_limit) {
  return change_limit(resource, limit, [&] {
    return GET_NEXT_FUNCTION(wrap_prlimit, prlimit)(process_id, resource, limit,
                                                    old_limit);
  });
}

// It would allocate every page of a block cache.
int wrap_mlockall(int flags) {
  disable_block_caches();
  return GET_NEXT_FUNCTION(wrap_mlockall, mlockall)(flags);
}

int wrap_mprotect(void* address, size_t size, int protection) {
  if ((protection & PROT_READ) == 0)
    record_protection(reinterpret_cast<uintptr_t>(address), size);
  return GET_NEXT_FUNCTION(wrap_mprotect, mprotect)(address, size, protection);
}

// A thread changes its rights to `key` without a system call.
int wrap_pkey_mprotect(void* address, size_t size, int protection, int key) {
  record_protection(reinterpret_cast<uintptr_t>(address), size);
  return GET_NEXT_FUNCTION(wrap_pkey_mprotect, pkey_mprotect)(address, size,
                                                              protection, key);
}

// bash undoes the redirection of a descriptor that has FD_CLOEXEC.
int wrap_fcntl(int descriptor, int command, ...) {
  va_list arguments;
  va_start(arguments, command);
  const auto argument = va_arg(arguments, uintptr_t);
  va_end(arguments);
  if (command == F_GETFD && is_private_descriptor(descriptor)) {
    errno = EBADF;
    return -1;
  }
  return GET_NEXT_FUNCTION(wrap_fcntl, fcntl)(descriptor, command, argument);
}

// AddressSanitizer otherwise exits unless it is the first library.
const char* get_sanitizer_options() { return "verify_asan_link_order=0"; }

}  // extern "C"

EXPORT_FUNCTION(wrap_setrlimit, setrlimit);
EXPORT_FUNCTION(wrap_setrlimit, setrlimit64);
EXPORT_FUNCTION(wrap_prlimit, prlimit);
EXPORT_FUNCTION(wrap_prlimit, prlimit64);
EXPORT_FUNCTION(wrap_mlockall, mlockall);
EXPORT_FUNCTION(wrap_mprotect, mprotect);
EXPORT_FUNCTION(wrap_pkey_mprotect, pkey_mprotect);
EXPORT_FUNCTION(wrap_fcntl, fcntl);
EXPORT_FUNCTION(wrap_fcntl, fcntl64);
EXPORT_FUNCTION(get_sanitizer_options, __asan_default_options);

}  // namespace arenafs::preload
