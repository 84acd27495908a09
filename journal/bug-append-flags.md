# N4, N80: appends overwrite or interleave

**Found by** independent tests of the cluster and of the client, by models.

| Bug | Cause | Fix |
|---|---|---|
| `RWF_APPEND` through io_uring, or from another PID namespace, overwrote another mount's records | A WRITE lacks the call's flags, and the daemon took an unreadable call for a positional write | The daemon finds the io_uring entry or the AIO control block by file, length and first 128 bytes. If that fails and the offset is a stale size of the kernel, it corrects that size and returns EINTR. The repeated call has one meaning |
| A first `O_SYNC` append over 1 MiB was split | The flush of its first part requested a release of the write lease, which waited for the next part | No release before the last part |
| An append of over 256 buffers was split | Only requests of 512 KiB were inspected | Every append from 256 bytes on is inspected |
| An append that ended early left its remaining length behind | It belonged to the handle | It applies only to the same thread and call length, and ends at `RLIMIT_FSIZE` (N124) |

The first version matched only the first part of a call, so AIO writes above 1 MiB were short in an independent test, by a model (`writes/large_aio_write_is_short`).

The write lease waits for the repeated call, or a busy writer elsewhere could starve it. Where the kernel accepts no size, as
during a buffered write before Linux 6.6, the error is ESTALE, because a retry would never end.

Treating the ambiguous write as an append was rejected on paper: it moves the data of a program that fills its own range of a
shared file. The design follows an earlier attempt that never landed.

**Tests.** The cases `append_flag_overwrites`, `synchronous_append_is_split`, `small_vectored_append_is_split` and
`short_append_splits_later_appends`, and
`tests/posix/test_asynchronous_writes.py`.

**Cost.** One read of `/proc/TID/syscall` for each append from 256 bytes on. A caller that the daemon cannot inspect can get EINTR
or ESTALE for a positional write at the old end of a file that another mount has just resized.

**What remains.** Appends of such callers are atomic only within one request, and their `RWF_NOAPPEND` is ignored.

## N80 on Linux 6.12.0 to 6.12.53 and 6.13 to 6.17

An inspection takes a clock tick there, so only requests from 512 KiB on were inspected, and an append of over 64 buffers could interleave. Every kernel now has
the same threshold of 256 bytes, which `small_vectored_append_is_split` covers. The cost on those kernels, up to a tick for each such append, was not measured.

## N164 (open): a reused io_uring entry

An independent test of the mounts, by a model, showed EINTR for a write at a stale size whose submission entry the program had reused (`reused_submission_entry_gives_eintr`). That entry is the only
copy of the call's flags outside the kernel, so the daemon cannot tell an append from a positional write, and either guess could overwrite or misplace data.

A prototype corrected the kernel's size, and then replied with EAGAIN or with a length of 0, so that the kernel would repeat the write. Both gave EAGAIN in 10 of 10 writes. In Linux 6.12, a worker
repeats a write only on a polled ring (`io_wq_submit_work` in `io_uring/io_uring.c`, `io_rw_should_reissue` in `io_uring/rw.c`). So the error stays.

## N23 (open): the offset after an append

No reply can correct it. In Linux 6.12, `fuse_direct_write_iter` (fs/fuse/file.c) calls `generic_write_checks`, which sets `ki_pos` from the cached `i_size`, before it
sends any request. `fuse_direct_io` then adds only the length in the reply, and `fuse_send_write` turns a length above the request's into EIO. `fuse_file_llseek` answers
`SEEK_CUR` without a request.

| Alternative, compared by reasoning | Why not |
|---|---|
| Refresh the size during the append | `ki_pos` is already set |
| Push each new size to every mount that has the file open | Another append can still come between the kernel's read of the size and the request |
| Fail an append at a stale size with EINTR | The kernel does not restart it, so `echo >> log` would fail on a shared log, for the sake of an offset that it never reads |
