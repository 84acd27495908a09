// The calls that copy a process without the handlers of pthread_atfork(3). The
// wrapper of syscall(2) is in credential_wrappers.cc.
#include <sched.h>
#include <sys/types.h>

#include <array>
#include <cstdarg>

#include "preload/fork_deferral.h"
#include "preload/interposition.h"

namespace arenafs::preload {

extern "C" pid_t wrap_fork_without_handlers() {
  begin_fork();
  const pid_t result = GET_NEXT_FUNCTION(wrap_fork_without_handlers, _Fork)();
  if (result != 0) end_fork();
  return result;
}
EXPORT_FUNCTION(wrap_fork_without_handlers, _Fork);

extern "C" int wrap_clone(int (*function)(void*), void* stack, int flags,
                          void* argument, ...) {
  va_list list;
  va_start(list, argument);
  std::array<void*, 3> values;
  for (void*& value : values) value = va_arg(list, void*);
  va_end(list);
  const bool is_copy = (flags & CLONE_VM) == 0;
  if (is_copy) begin_fork();
  const int result = GET_NEXT_FUNCTION(wrap_clone, clone)(
      function, stack, flags, argument, values[0], values[1], values[2]);
  if (is_copy) end_fork();
  return result;
}
EXPORT_FUNCTION(wrap_clone, clone);

}  // namespace arenafs::preload
