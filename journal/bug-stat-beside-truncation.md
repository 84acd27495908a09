# `stat` returns an old size while a local call extends the file

**Found by** an independent test of the core, by a model. Also in 0.2.0.

**Symptom.** While A's `ftruncate` waited for B's write lease, `stat` on A returned the size from before B's completed `fsync`. Beside a series of `truncate` calls, 19 of 11,601 sizes were below one that B had returned.

**Cause.** While a truncation or `fallocate` extends a file, Linux 7.3 replaces a larger size in a GETATTR reply with its own. A minimal FUSE server showed that; the source was not read. Linux 6.12 returns the
reply (`fuse_do_getattr` in `fs/fuse/dir.c`). A refresh compared that result with the kernel's size, so it took the old size for current. And the size of a closed file was never refreshed.

**Fix.** The kernel must have the size before a reply carries it.

- A refresh rejects a result below every size that the daemon has seen since its start, and so waits for the extending call. After 10 s it fails with EIO.
- The GETXATTR that precedes a truncation of a closed file refreshes its size, and so does every later request that sees a change.
- After a truncation has raised the size, another thread's first request refreshes it. Without that, 26 of 8,107 sizes were still old.

**Test.** The case `stat_beside_waiting_truncation_is_stale`.

**Cost.** A `stat` or an `open` can wait for a local call that extends the file, as on older kernels. Each of those refreshes starts a thread.

**Regression**, found by an independent test, by a model. A `chown` sends the same GETXATTR, so each later `stat` that saw a new size took 4 ms instead of 0.6 ms.
Its SETATTR now withdraws that expectation. The test is `tests/posix/test_size_refresh.py`.
