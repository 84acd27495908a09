# A hidden caller's write gives EINTR (N185)

**Found by** the history recorder, run by a model against a daemon in its own PID namespace: 6 of 13,883 operations. The manual described the error, but no known issue did.

**Cause.** A WRITE has no flag for `RWF_APPEND`, so one at a stale end of the file can be an append or an overwrite. `is_append_call` refuses to guess if it cannot inspect the caller.

**The error stays** (`writes/container_write_gives_eintr`). In Linux 6.12.124, `fuse_write_flags` (fs/fuse/file.c) adds only the two sync flags of the call to those of the file, and
`fuse_dio_wr_exclusive_lock` takes the same lock for an append and for any write past the cached size. Either guess can overwrite or misplace data. The daemon cannot make the kernel repeat the call:
`fuse_dev_do_write` (fs/fuse/dev.c) rejects a reply of ERESTARTSYS. A [prototype](bug-permissions-not-rechecked.md#prototypes-for-what-stays-open) that refreshed the size at each recall left EINTR in 200 of 200 writes.

**The slow `close` is fixed.** The write lease waited a third of `membership_lease` for the retry, also if the caller closed or unlocked the file instead. Those calls now limit that wait to 100 ms.
The test is `mounts/close_waits_after_interrupted_write`. The first version ended it at once, so that retries beside closes gave EINTR up to 21 times in a row, as an independent test, by a model, showed (`appends/close_starves_hidden_append`).
