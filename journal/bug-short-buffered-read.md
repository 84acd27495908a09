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

## What stays open: N22 and N180

`filemap_read` (`mm/filemap.c`) and `fuse_direct_io` (`fs/fuse/file.c`) return the count of the bytes that they have copied, whatever error follows. So only a failure before the first byte fails a call.
Before it, `fuse_cache_read_iter` (Linux 6.12.124) sends only a GETATTR, into which `fuse_do_getattr` (`fs/fuse/dir.c`) puts the handle and no range. Failing that request for a call of unknown range
would take a read of the whole file for each call, and would make the intact parts of a damaged file unreadable.
The returned bytes are right, and the next call gives the error.

| Case | Why the first request cannot fail |
|---|---|
| `asynchronous_read_is_short_at_damage` (N22) | The GETATTR has no range, and does not identify one of several submitted reads |
| `buffered_read_is_short_at_fence` (N22), found by the history checker | The fence follows the first byte. Another reader has dropped the loaded pages, and a fenced handle must not get new ones. It showed in 2 to 4 calls per 10 fences, and in none of 30 fences for a lone reader of an unchanged file |
| `large_read_is_short_at_damage` (N180), on every kernel | The first READ covers only 1 MiB |

For N180, a prototype inspected each READ of 1 MiB, and read the whole range of a `pread` before its first reply. It passed that case. One sequential reader, in MiB/s, in three alternating runs
with the array on tmpfs at a load average near 50:

| Call | Unchanged | The range is read twice | The range is kept in memory |
|---|---|---|---|
| 1 MiB | 851, 812, 1,044 | 414, 422, 423 | 667, 817, 758 |
| 4 MiB | 1,519, 1,640, 1,666 | 726, 759, 855 | 1,381, 1,526, 1,648 |
| 64 MiB | 1,559, 1,910, 1,552 | 922, 1,164, 1,244 | 923, 826, 837 |

It was not adopted. It halves the speed of large reads, a call of up to 2 GiB exceeds `memory_limit` and so must be read twice, and callers that cannot be inspected keep the short count, which POSIX permits.
