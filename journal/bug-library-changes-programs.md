# The preload library changed what ordinary programs do

**Found by** an independent test of the client, by a model. The last two rows were known limits.

| How it showed | Cause | Fix |
|---|---|---|
| `dlopen` deadlocked with a plugin's thread, and `dlerror` lost its message | Each wrapper called `dlsym` at its first use | All symbols are resolved when the library is loaded |
| bash undid `exec 900>lock` | It restores a descriptor that has `FD_CLOEXEC` | `F_GETFD` reports the library's descriptors as closed |
| A plugin with `RTLD_DEEPBIND` hung in `readdir` | The library's `DIR` was not libc's | It has libc's layout, and only `readdir` is wrapped |
| Allocations failed after `ulimit -v` | The block cache stayed mapped, and a detachment kept its addresses | `setrlimit` and `prlimit` unmap it once no read uses it |
| Programs with AddressSanitizer exited | The runtime checks that it is the first library | The library's `__asan_default_options` turns that check off |
| Valgrind reported each probe of a pointer | The probe was an invalid `rt_sigprocmask` | It is `madvise(MADV_POPULATE_READ)` |
| A read-only output buffer gave SIGSEGV | The probe showed only that it was readable | `MADV_POPULATE_WRITE` |
| `mlockall` would allocate the whole block cache | | It unmaps the cache |

## Options for the directory stream (reasoned)

| Option | Outcome |
|---|---|
| libc's `fdopendir`, and a separate table of listings | Rejected. It costs a GETATTR per directory, and a stream that both libraries read would repeat entries |
| **libc's layout, and a seek to the end of a served listing** | Chosen. The layout is not public, so the library first compares it with a real stream, and otherwise leaves all streams to libc |

## Cost and limits

Each process resolves all symbols, also those that it never calls. A probe now takes the lock of the address space.
CPU time of the program, for cache hits on one thread, in three alternating runs on a busy machine. "After" includes the other fixes of the library.

| | Before | After |
|---|--:|--:|
| `stat`, us | 1.9 to 2.5 | 2.7 to 3.6 |
| `pread` of 4 KiB, us | 0.8 | 1.1 to 1.7 |
| `pread` of 1 MiB, us | 78 to 84 | 90 to 113 |
| Start of `/bin/true`, ms | 0.99 to 1.07 | 1.13 to 1.16 |

A call from a constructor that precedes the library's still uses `dlsym`. A path in protected heap or stack memory still gives SIGSEGV, because a probe would slow the calls on every other file system.

## Tests

`tests/cases/preload`: `preload_deadlocks_plugin_thread`, `preload_frees_dlerror_message`, `bash_redirection_is_undone`, `deep_bound_plugin_hangs_in_readdir`, `address_space_limit_fails_allocations`,
`sanitized_program_does_not_start` and `valgrind_reports_library_errors`. `test_block_cache_is_unmapped_for_a_limit` and `test_invalid_calls_give_the_kernels_errors` in `tests/posix/test_preload_reads.py`.
