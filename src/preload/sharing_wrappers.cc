// The calls that give an open file another user, or use its offset or the
// kernel's size of it. See private_files.h.
#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <climits>
#include <cstdarg>
#include <string_view>

#include "preload/descriptor_check.h"
#include "preload/interposition.h"
#include "preload/private_files.h"
#include "preload/system_calls.h"

namespace arenafs::preload {
namespace {

int duplicate_descriptor(int descriptor, const auto& make_call) {
  prepare_duplicate(descriptor);
  const int duplicate = make_call();
  record_duplicate(descriptor, duplicate);
  return duplicate;
}

// Whether fcntl(2), or the next write, takes the kernel's size without a
// request.
bool uses_file_size(int command, uintptr_t argument) {
  if (command == F_SETFL) return (argument & O_APPEND) != 0;
  const bool is_lock = command == F_GETLK || command == F_SETLK ||
                       command == F_SETLKW || command == F_OFD_GETLK ||
                       command == F_OFD_SETLK || command == F_OFD_SETLKW;
  const auto* const lock = std::bit_cast<const struct flock*>(argument);
  const int saved_errno = errno;
  const bool is_from_end = is_lock && is_readable_memory(lock, sizeof(*lock)) &&
                           lock->l_whence == SEEK_END;
  errno = saved_errno;
  return is_from_end;
}

void share_sent_files(const msghdr* message) {
  const int saved_errno = errno;
  if (has_private_files() && is_readable_memory(message, sizeof(*message)) &&
      message->msg_controllen > 0) {
    share_all_files();
  }
  errno = saved_errno;
}

}  // namespace

extern "C" {

off_t wrap_lseek(int descriptor, off_t offset, int origin) {
  const OffsetUse use(descriptor);
  return GET_NEXT_FUNCTION(wrap_lseek, lseek)(descriptor, offset, origin);
}

int wrap_dup(int descriptor) {
  return duplicate_descriptor(
      descriptor, [&] { return GET_NEXT_FUNCTION(wrap_dup, dup)(descriptor); });
}

int wrap_dup2(int descriptor, int duplicate) {
  return duplicate_descriptor(descriptor, [&] {
    return GET_NEXT_FUNCTION(wrap_dup2, dup2)(descriptor, duplicate);
  });
}

int wrap_dup3(int descriptor, int duplicate, int flags) {
  return duplicate_descriptor(descriptor, [&] {
    return GET_NEXT_FUNCTION(wrap_dup3, dup3)(descriptor, duplicate, flags);
  });
}

int wrap_fcntl(int descriptor, int command, ...) {
  va_list arguments;
  va_start(arguments, command);
  const auto argument = va_arg(arguments, uintptr_t);
  va_end(arguments);
  const auto make_call = [&] {
    return GET_NEXT_FUNCTION(wrap_fcntl, fcntl)(descriptor, command, argument);
  };
  if (command == F_DUPFD || command == F_DUPFD_CLOEXEC)
    return duplicate_descriptor(descriptor, make_call);
  if (uses_file_size(command, argument)) refresh_size(descriptor);
  return make_call();
}

int wrap_ioctl(int descriptor, uintptr_t command, ...) {
  va_list arguments;
  va_start(arguments, command);
  const auto argument = va_arg(arguments, uintptr_t);
  va_end(arguments);
  if (command == FIONREAD && can_have_stale_size(descriptor))
    refresh_size(descriptor);
  return GET_NEXT_FUNCTION(wrap_ioctl, ioctl)(descriptor, command, argument);
}

ssize_t wrap_sendmsg(int socket, const msghdr* message, int flags) {
  share_sent_files(message);
  return GET_NEXT_FUNCTION(wrap_sendmsg, sendmsg)(socket, message, flags);
}

int wrap_sendmmsg(int socket, mmsghdr* messages, unsigned count, int flags) {
  for (unsigned index = 0; index < std::min<unsigned>(count, IOV_MAX); ++index)
    share_sent_files(&messages[index].msg_hdr);
  return GET_NEXT_FUNCTION(wrap_sendmmsg, sendmmsg)(socket, messages, count,
                                                    flags);
}

// A received descriptor can have the number of a closed private one.
ssize_t wrap_recvmsg(int socket, msghdr* message, int flags) {
  const ssize_t result =
      GET_NEXT_FUNCTION(wrap_recvmsg, recvmsg)(socket, message, flags);
  if (result >= 0 && message->msg_controllen > 0) share_all_files();
  return result;
}

int wrap_recvmmsg(int socket, mmsghdr* messages, unsigned count, int flags,
                  timespec* timeout) {
  const int result = GET_NEXT_FUNCTION(wrap_recvmmsg, recvmmsg)(
      socket, messages, count, flags, timeout);
  for (int index = 0; index < result; ++index) {
    if (messages[index].msg_hdr.msg_controllen > 0) share_all_files();
  }
  return result;
}

// The data of one SHARE_FILES_BEFORE().
struct NextFunction {
  std::atomic<void*> address;
  const char* name;
};

__attribute__((used)) void* prepare_sharing_call(NextFunction& function) {
  const int saved_errno = errno;
  share_all_files();
  if (function.address == nullptr) {
    void* address = dlsym(RTLD_NEXT, function.name);
    // Before glibc 2.36, that is the version which runs a script with sh(1).
    if (std::string_view(function.name).starts_with("posix_spawn") &&
        address == dlvsym(RTLD_NEXT, function.name, "GLIBC_2.2.5")) {
      address = dlvsym(RTLD_NEXT, function.name, "GLIBC_2.15");
    }
    function.address = address;
  }
  errno = saved_errno;
  return function.address;
}

}  // extern "C"

EXPORT_FUNCTION(wrap_lseek, lseek);
EXPORT_FUNCTION(wrap_lseek, lseek64);
EXPORT_FUNCTION(wrap_dup, dup);
EXPORT_FUNCTION(wrap_dup2, dup2);
EXPORT_FUNCTION(wrap_dup3, dup3);
EXPORT_FUNCTION(wrap_fcntl, fcntl);
EXPORT_FUNCTION(wrap_fcntl, fcntl64);
EXPORT_FUNCTION(wrap_ioctl, ioctl);
EXPORT_FUNCTION(wrap_sendmsg, sendmsg);
EXPORT_FUNCTION(wrap_sendmmsg, sendmmsg);
EXPORT_FUNCTION(wrap_recvmsg, recvmsg);
EXPORT_FUNCTION(wrap_recvmmsg, recvmmsg);

// vfork(2) allows no wrapper's frame, and C++ cannot forward the arguments of
// execl(3). This calls prepare_sharing_call() for the data at label 1, and
// jumps to its result with the caller's arguments.
#if defined(__x86_64__)
#define JUMP_TO_NEXT_FUNCTION                                         \
  "endbr64\n"                                                         \
  ".irp name, rdi, rsi, rdx, rcx, r8, r9, rax\n push %\\name\n"       \
  ".cfi_adjust_cfa_offset 8\n .endr\n"                                \
  "lea 1f(%rip), %rdi\n call prepare_sharing_call\n mov %rax, %r11\n" \
  ".irp name, rax, r9, r8, rcx, rdx, rsi, rdi\n pop %\\name\n"        \
  ".cfi_adjust_cfa_offset -8\n .endr\n"                               \
  "jmp *%r11\n"
#elif defined(__aarch64__)
#define JUMP_TO_NEXT_FUNCTION                                              \
  "hint 34\n stp x29, x30, [sp, -80]!\n"                                   \
  "stp x0, x1, [sp, 16]\n stp x2, x3, [sp, 32]\n"                          \
  "stp x4, x5, [sp, 48]\n stp x6, x7, [sp, 64]\n"                          \
  "adrp x0, 1f\n add x0, x0, :lo12:1f\n bl prepare_sharing_call\n"         \
  "mov x16, x0\n ldp x0, x1, [sp, 16]\n ldp x2, x3, [sp, 32]\n"            \
  "ldp x4, x5, [sp, 48]\n ldp x6, x7, [sp, 64]\n ldp x29, x30, [sp], 80\n" \
  "br x16\n"
#else
#error "the preload library supports only x86-64 and AArch64"
#endif

#define SHARE_FILES_BEFORE(symbol)                            \
  __asm__(".pushsection .text\n .balign 16\n .globl " #symbol \
          "\n .type " #symbol ", %function\n" #symbol         \
          ":\n .cfi_startproc\n" JUMP_TO_NEXT_FUNCTION        \
          ".cfi_endproc\n .section .data\n .balign 8\n"       \
          "1: .quad 0, 2f\n 2: .asciz \"" #symbol "\"\n .popsection")

SHARE_FILES_BEFORE(vfork);
SHARE_FILES_BEFORE(_Fork);
SHARE_FILES_BEFORE(clone);
SHARE_FILES_BEFORE(posix_spawn);
SHARE_FILES_BEFORE(posix_spawnp);
SHARE_FILES_BEFORE(system);
SHARE_FILES_BEFORE(popen);
SHARE_FILES_BEFORE(wordexp);
SHARE_FILES_BEFORE(execl);
SHARE_FILES_BEFORE(execle);
SHARE_FILES_BEFORE(execlp);
SHARE_FILES_BEFORE(execv);
SHARE_FILES_BEFORE(execve);
SHARE_FILES_BEFORE(execveat);
SHARE_FILES_BEFORE(execvp);
SHARE_FILES_BEFORE(execvpe);
SHARE_FILES_BEFORE(fexecve);
#if __GLIBC_PREREQ(2, 39)
SHARE_FILES_BEFORE(pidfd_spawn);
SHARE_FILES_BEFORE(pidfd_spawnp);
#endif

}  // namespace arenafs::preload
