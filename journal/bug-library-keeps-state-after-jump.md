# The preload library kept root's table after a jump, skipped fanotify, and crashed on a protected path (J34, J39)

**Found by** a failure of `test_calls_are_right_in_handlers_and_children[longjmp]` under load, and by a model's reading of the manual.

| How it showed | Cause | Fix | Case in `tests/cases/preload` |
|---|---|---|---|
| After a handler's `siglongjmp` out of `stat`, `setuid` left root's table mapped | Only a blocked `open` had a cleanup handler, so the state stayed locked | Every `StateLock` has one, which also resets the state. Signals wait while a mapping or a descriptor is not yet recorded | `jump_out_of_library_keeps_root_table` |
| A served `pread` could not be denied with `FAN_ACCESS_PERM` | The empty `preadv` that raises `IN_ACCESS` returns before `rw_verify_area` | `sendfile` to the descriptor -1. `do_sendfile` (`fs/read_write.c`) checks the input first, and sends no request | `served_read_skips_fanotify` |
| A path in protected heap or stack memory gave SIGSEGV | Those paths are not probed | They are, once `mprotect` or `pkey_mprotect` has touched either region | `protected_path_gives_sigsegv` |

An empty `pread` raises the event too, but costs a GETATTR before Linux 6.6.

**Cost.** No request. One more system call for each served `pread`, and [64](bug-library-blocks-fatal-signals.md) for each attachment, reset and directory that the library opens.

## What remains

**A change of credentials in inline assembly** (`inline_setuid_keeps_root_table`). `commit_creds` (`kernel/cred.c`) changes no mapping and no descriptor, and calls no file system.

| Option (reasoned) | Why it fails |
|---|---|
| The daemon polls `/proc`, or listens to the process connector | It learns of the change afterwards, when the process can have copied the table. It cannot unmap another process's memory either |
| The library checks at each call | It does, but the memory is readable without a call |
| A seccomp filter traps those calls | It needs `no_new_privs` or `CAP_SYS_ADMIN`, and outlasts `execve`, after which no handler exists |
| Serve no process that can change its IDs | It closes the hole, but turns the library off for root, and so in most containers. Such a process also keeps its own descriptors and memory |

**A page of the heap or the stack that is unmapped or replaced** (`unmapped_path_gives_sigsegv`). Only a probe in every call finds that. It was built, and made a local `ls -lR` [about 50% slower](preload-job-starts.md).
