# N4, N80: appends overwrite or interleave

**Found by** independent tests of the cluster and of the client, by models.

| Bug | Cause | Fix |
|---|---|---|
| `RWF_APPEND` through io_uring, or from another PID namespace, overwrote another mount's records | A WRITE lacks the call's flags, and the daemon took an unreadable call for a positional write | The daemon finds the io_uring entry or the AIO control block by file, length and first 128 bytes. If that fails and the offset is a stale size of the kernel, it corrects that size and returns EINTR. The repeated call has one meaning |
| A first `O_SYNC` append over 1 MiB was split | The flush of its first part requested a release of the write lease, which waited for the next part | No release before the last part |
| An append of over 256 buffers was split | Only requests of 512 KiB were inspected | Every append from 256 bytes on is inspected |
| An append that ended early left its remaining length behind | It belonged to the handle | It applies only to the same thread and call length, and ends at `RLIMIT_FSIZE` (N124) |

The first version matched only the first part of a call, so a tester's AIO writes above 1 MiB were short.

The write lease waits for the repeated call, or a busy writer elsewhere could starve it. Where the kernel accepts no size, as
during a buffered write before Linux 6.6, the error is ESTALE, because a retry would never end.

Treating the ambiguous write as an append was rejected on paper: it moves the data of a program that fills its own range of a
shared file. The design follows an earlier attempt that never landed.

**Tests.** The cases `append_flag_overwrites`, `synchronous_append_is_split`, `small_vectored_append_is_split` and
`short_append_splits_later_appends`, and
`tests/posix/test_asynchronous_writes.py`.

**Cost.** One read of `/proc/TID/syscall` for each append from 256 bytes on. A caller that the daemon cannot inspect can get EINTR
or ESTALE for a positional write at the old end of a file that another mount has just resized.

**What remains.** Appends of such callers are atomic only within one request, and their `RWF_NOAPPEND` is ignored. On the kernels
where an inspection takes a clock tick, only requests from 512 KiB on are inspected. The offset after an append (N23) has no fix:
the kernel computes it before the request, and the reply has only a length.
