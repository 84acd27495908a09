# Part of N22, and N50: a buffered read is short at a failure

**Found by** an independent test of the client, by a model.

**How it showed.** Before Linux 6.6, a `pread` across a damaged block returned the bytes before it. So did one during which the daemon was killed, which failed
`test_acknowledged_files_survive_sigkill_of_every_process` in 17 of 72 runs with `ARENAFS_BASELINE_KERNEL=1`.

**Cause.** `filemap_read` copies each page when it arrives, and prefers that count to a later error. No reply to a READ changes that.

**Fix.** The failure of the GETATTR in `fuse_cache_read_iter` does fail the whole call. Before that reply, `ReadPreloader` reads the call's range from `/proc`, duplicates
the descriptor with `pidfd_getfd`, and loads the pages with a `sendfile` to `/dev/null`. The call then only copies cached pages. A read within one page needs none of that.

| Rejected on paper | Why |
|---|---|
| Verify the range through the client | Reads the array twice, and does nothing for a killed daemon |
| `FUSE_NOTIFY_STORE` | Overwrites dirty pages |
| Open the file by its handle | Breaks file leases, has no readahead state, and fails after a lazy unmount |
| Let `arenafs-bench` continue a short read | Hides the bug |

**Tests.** The case `buffered_read_is_short_at_damage`, now for `read`, `pread`, `readv` and `preadv`, and the test above.

**Cost.** Only before Linux 6.6: an inspection for each read, and a thread and a FLUSH for each one of several pages. `fuse_flush` takes the inode's lock and writes back dirty pages.

**What remains.** The GETATTR has no range, so asynchronous reads, 32-bit programs and callers that cannot be inspected keep the short count. So does a read whose pages are dropped
after the load, if their second READ fails.

One sequential reader, in MiB/s, in three alternating runs with `ARENAFS_BASELINE_KERNEL=1` at a load average of 25 to 35:

| Call | Before | After |
|---|---|---|
| 4 KiB | 90, 100, 149 | 42, 84, 83 |
| 16 KiB | 174, 233, 272 | 26, 30, 32 |
| 1 MiB | 961, 1,008, 902 | 454, 441, 445 |

Not tried: reusing the thread, and skipping the load for a range that is known to be cached.
