# N57: a failed AIO write truncates the file

**Found by** an independent test of the client, by a model: 0 of 2,097,152 closed bytes of another mount remained.

**Cause.** After a failed extending write, `fuse_direct_IO` truncates the file to the kernel's cached size, which can be stale.
That SETATTR equals the one of `ftruncate`.

**Fix.** Only `do_truncate` first asks for `security.capability`. For a file that has had an `O_DIRECT` handle, `TruncationFilter`
refuses a truncation through a handle unless its thread has sent that GETXATTR since its last write. The kernel ignores the error.
`HANDLE_KILLPRIV_V2` would suppress the GETXATTR, so it must stay off.

The first version recorded the GETXATTR only for such files, so a truncation that raced with the first `O_DIRECT` open got EPERM.

Reading `/proc/TID/syscall` was rejected on paper, because it fails for io_uring and for callers in other PID namespaces.

**Tests.** The case `failed_aio_write_truncates`, and `tests/posix/test_asynchronous_writes.py`, which also checks `ftruncate`.

**Cost.** None was seen. Callers outside the daemon's PID namespace share one record, so the `ftruncate` of one can get EPERM if
the write of another fails at that moment.

**Without `O_DIRECT`.** An independent test of mounts, by a model, lost 1,024,000 closed bytes to an io_uring append that exceeded a quota. Linux 7.3 sends every
asynchronous call on a handle that bypasses the page cache through `fuse_direct_IO`. The filter now covers each such writable handle. The case is `failed_io_uring_append_truncates`.

That made the shared record of hidden callers matter in plain use: 157 of 163 truncations beside a failing writer got EPERM (the case `container_truncation_gives_eperm`). Only a truncation to
a size that the kernel can have is suspected now. If the file has that size, it succeeds without a mutation.

**N166.** If another mount also writes the file, the new size can be one that the kernel has had, and the truncation still got EPERM. But a rollback has the handle
and the lock owner of its write, so a failure now affects only such a truncation. The tests are `container_truncation_of_shared_log_gives_eperm` and `container_failed_append_truncates`.

**Still open** for two threads with one descriptor (`container_truncation_of_shared_descriptor_gives_eperm`). `fuse_do_truncate` (fs/fuse/file.c) then makes `fuse_do_setattr`
(fs/fuse/dir.c) send the same request as `ftruncate`, and the error is safer than the loss of closed data.
