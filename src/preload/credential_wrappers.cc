// The calls that change what a process may reach. It must then keep no
// descriptor or mapping that the library has obtained earlier.
#include <sys/syscall.h>
#include <sys/types.h>

#include <array>
#include <cstdarg>
#include <cstdint>

#include "preload/fork_deferral.h"
#include "preload/interposition.h"
#include "preload/process_state.h"

namespace arenafs::preload {
namespace {

// For a call that returns zero on success.
template <typename Result>
Result finish_change(Result result) {
  if (result == 0) reset_process_state();
  return result;
}

// For setfsuid(2) and setfsgid(2), which return the previous ID and ignore -1.
int64_t finish_id_change(uid_t id, int64_t result) {
  if (id != static_cast<uid_t>(-1) && id != static_cast<uid_t>(result))
    reset_process_state();
  return result;
}

bool is_fork_call(int number) {
#ifdef SYS_fork
  if (number == SYS_fork) return true;
#endif
  return number == SYS_clone || number == SYS_clone3;
}

}  // namespace

#define WRAP_CHANGE(name, parameters, arguments)                          \
  extern "C" int wrap_##name parameters {                                 \
    return finish_change(GET_NEXT_FUNCTION(wrap_##name, name) arguments); \
  }                                                                       \
  EXPORT_FUNCTION(wrap_##name, name)

WRAP_CHANGE(setuid, (uid_t id), (id));
WRAP_CHANGE(setgid, (gid_t id), (id));
WRAP_CHANGE(seteuid, (uid_t id), (id));
WRAP_CHANGE(setegid, (gid_t id), (id));
WRAP_CHANGE(setreuid, (uid_t real, uid_t effective), (real, effective));
WRAP_CHANGE(setregid, (gid_t real, gid_t effective), (real, effective));
WRAP_CHANGE(setresuid, (uid_t real, uid_t effective, uid_t saved),
            (real, effective, saved));
WRAP_CHANGE(setresgid, (gid_t real, gid_t effective, gid_t saved),
            (real, effective, saved));
WRAP_CHANGE(setgroups, (size_t count, const gid_t* ids), (count, ids));
WRAP_CHANGE(initgroups, (const char* user, gid_t id), (user, id));
WRAP_CHANGE(capset, (void* header, const void* data), (header, data));
WRAP_CHANGE(unshare, (int flags), (flags));
WRAP_CHANGE(setns, (int descriptor, int type), (descriptor, type));
WRAP_CHANGE(chroot, (const char* path), (path));
WRAP_CHANGE(pivot_root, (const char* root, const char* old_root),
            (root, old_root));

extern "C" int wrap_setfsuid(uid_t id) {
  return finish_id_change(id, GET_NEXT_FUNCTION(wrap_setfsuid, setfsuid)(id));
}
EXPORT_FUNCTION(wrap_setfsuid, setfsuid);

extern "C" int wrap_setfsgid(gid_t id) {
  return finish_id_change(id, GET_NEXT_FUNCTION(wrap_setfsgid, setfsgid)(id));
}
EXPORT_FUNCTION(wrap_setfsgid, setfsgid);

// Programs use it to change one thread, and for calls that libc lacks.
extern "C" int64_t wrap_syscall(int64_t number, ...) {
  va_list list;
  va_start(list, number);
  std::array<uintptr_t, 6> values;
  for (uintptr_t& value : values) value = va_arg(list, uintptr_t);
  va_end(list);
  const bool is_fork = is_fork_call(static_cast<int>(number));
  if (is_fork) begin_fork();
  const int64_t result = GET_NEXT_FUNCTION(wrap_syscall, syscall)(
      number, values[0], values[1], values[2], values[3], values[4], values[5]);
  if (is_fork && result != 0) end_fork();
  switch (static_cast<int>(number)) {
    case SYS_setuid:
    case SYS_setgid:
    case SYS_setreuid:
    case SYS_setregid:
    case SYS_setresuid:
    case SYS_setresgid:
    case SYS_setgroups:
    case SYS_capset:
    case SYS_landlock_restrict_self:
    case SYS_unshare:
    case SYS_setns:
    case SYS_chroot:
    case SYS_pivot_root:
      return finish_change(result);
    case SYS_setfsuid:
    case SYS_setfsgid:
      return finish_id_change(values[0], result);
    default:
      return result;
  }
}
EXPORT_FUNCTION(wrap_syscall, syscall);

}  // namespace arenafs::preload
