# N56, N17, N16: the kernel's size and pages stay stale

**Found by** independent tests of histories, of the client and of the cluster, by models.

**How it showed.** A store under a lock was lost after another mount's append (N56). Mappings, `sendfile`, `splice`,
`copy_file_range` and AIO reads ended at an old size for ever, and `SEEK_DATA` missed stores (N17). A fenced mount served
overwritten data from its pages (N16).

**Cause.** These calls use the kernel's size and pages without a request. `PageCache` revalidated only files with pages, did so
one after another behind one mutex, and ignored a failed check.

**Fix.**

- Every open regular file is revalidated each second and at each lock. A file that has changed gets its own task, and up to 24
  files are invalidated at once.
- The pages are dropped when the lease lapses or the generation ends. [Dirty ones are kept](bug-lost-mapped-stores.md).
- A page fault then waits up to 60 s for the lease, or every running program would get SIGBUS in a 6 s outage. `sendfile` and
  `splice` fail at once. The daemon tells them apart by `/proc/TID/syscall`. The first version failed a caller that it could not
  inspect, which a tester showed to kill every program of a daemon in a container. Such a caller now waits, also in `sendfile`.
- `SEEK_DATA` and `SEEK_HOLE` write the dirty pages back first.

**Tests.** The cases `mapped_store_lost_under_lock`, `stale_size_never_expires`, `aio_read_false_end_of_file` and
`fenced_mount_serves_old_data`, and `tests/posix/test_shared_mappings.py`.

**Cost.** One query per second for each open file whose attributes are not cached. Programs that run from the volume stall
during a lapse.

**What remains.** For up to 1 s, and without a lock, those calls still end at the old size. A stopped daemon invalidates nothing.

A pause of the daemon could hide a whole lapse from the watch that drops the pages. It now compares the start times of the lease.

## A write lease that was revoked without notice (N16)

`get_remote_data_version` trusted the lease. It now always reads the attributes, and believes the lease only if their `write_version` is the writer's own.
The case `revoked_write_lease_keeps_old_pages` could pass without the fix, because the lapse drops the page once. It now loads the page again before a second remote write.
The cost, not measured, is one cache lookup or query for each writeback and revalidation under a write lease.

## A daemon that cannot open its inodes (part of N56)

In its own PID namespace and without `CAP_DAC_READ_SEARCH`, the daemon cannot cause a GETATTR. It now raises the size with `FUSE_NOTIFY_STORE`.
An empty store does not work: `fuse_write_update_attr` requires a length. A real byte could replace a store. So the notification has one byte in a null buffer,
whose copy fails after the size is set. The case is `container_mount_keeps_old_size`. It ran on Linux 7.3 only.

## A store above the kernel's size (part of N56)

**Cause.** Writeback cuts the last page at the kernel's size, and `fuse_retrieve` does too, so the daemon never sees the bytes above it.
With iomap, `iomap_writeback_handle_eof` also zeroes them. That is the likely reason why, in a stress run, zeros even replaced 78 of 622 bytes that the other mount had appended.

**Attempt, in `7685069` and `918b243`, and reverted.** `LastPages` loads the partial last page of a file with an `O_RDWR` handle under a lease on a new cache key, `/size`.

- Only another member's extension recalls that key, and hot files are leased too. The key is not in the retry records, so the replicated state is unchanged.
- The mount acknowledges the recall once the invalidation of that one page has ended or is blocked. It cannot wait longer: the page's WRITE or READ can be waiting for that recall.
- The page's next READ raises the kernel's size with `FUSE_NOTIFY_STORE`, after the threads that can still read or zero the old page have made progress.

**Result.** B appends and syncs one byte at a time, and A stores to the newest byte without a lock, in runs of 6 or 8 s with and without a `sendfile` beside it.
Before, 1,159 of 1,263 stores were lost. With it, 2 of 1,177 were, over both kernel modes, and no byte became zero in those runs.

**Failed attempt.** A READ that repeated its wait for a caller stalled for 3.3 s, because that caller was truncating the READ's page. It now gives up after 100 ms.

**Regression**, found by an independent test of this fix, by a model. The end of a session recalls every size, so a leader's death stalled a mount with 15,000 mapped files for 4 s.
A recall now waits for at most 200 ms, and the drops continue afterwards. That stall took 0.84 s in one run. There is no test of it.

**Tests.** The case `unlocked_store_above_stale_size` passed with it.

**Cost.** One query when a mappable file's last page is first loaded, and after each recall. Before Linux 6.6, that includes a `read` through an `O_RDWR` descriptor. Beside a process that
keeps loading that page, B made 790 synced appends in 6 s, and before 1,350 in 8 s. The slowest access took 263 ms. A stopped mount with such a page delays one extension by a cache lease.

**What remains.** The READ raises no size if a caller is truncating its page, which is the likely cause of the 2 losses, or after 32 recalls. A daemon that is paused or cut off, or needs over 200 ms to start the drop, misses the recall.

**Why it was reverted.** Another independent test, by a model, added a thread that calls `fstat` (`zeros_replace_appended_bytes`). Zeros then replaced bytes that B had synced
in 7 of 30 files, and in 9 of 12 with the daemon in a PID namespace, against 0 of 30 and 0 of 12 without the attempt. Its heavier load also showed zeros without it, in 1 of 4 runs.
In a PID namespace, each page fault also took about 1 s. Skipping the lease for hidden callers removed only their zeros. The likely cause, which was not traced: the kernel zeroes the page above
its size, the base keeps B's bytes, and once the size has risen, the next WRITE shows the zeros as stores. Destroying the data of a plain appender is worse than losing an unlocked store.

## Zeros replace appended bytes (part of N56)

**Found by** two independent tests of mounts, by models. The second showed it without a race, and with every byte locked.

**Symptom.** A stores to a mapped header just after B's synced append, and the appended bytes of that page become zeros. An append on A itself could end the same way.

**Cause.** A READ loads the whole page, with the bytes above the kernel's size, and they enter its base. The kernel zeroes them without a request: at each writeback
(`iomap_writeback_handle_eof` in `fs/iomap/buffered-io.c`) and, as observed on Linux 7.3, when a SETATTR, `fallocate` or a buffered write raises the size. The next WRITE showed these zeros as stores.

**Fix.** `KnownSizes` tracks the size that the kernel certainly has. The bytes that a READ loads above it are volatile: a zero in their place is no store.

- Their pages are dropped before a lock, an open or a `stat` reveals a larger size, so a later store of zero counts.
- Before the reply to a direct write that extends such a file, the daemon raises the kernel's size with `FUSE_NOTIFY_STORE`, and then drops those pages.

**Failed attempt.** Trusting a GETATTR reply in a daemon that cannot refresh its inodes left 8 zeros in 1 of 24 files. There, only a revalidation now raises the known size of a file with pages.

**Tests.** The cases `locked_store_zeroes_remote_slot`, `attribute_change_zeroes_remote_append` and `zeros_replace_appended_bytes`, and the tests with `append` in
`tests/posix/test_shared_mappings.py`.

**Cost.** One notification for each extending write to a file that has an `O_RDWR` handle and loaded pages. The volatile bytes take up to 1/128 of `memory_limit`.
An unlocked store of zero above the known size is now always lost, where other values can be kept.

**Regressions and gaps** of the first version. An independent test of it, by a model, found all but the last.

| Case | Fix |
|---|---|
| `locked_zero_store_after_page_write_is_lost` | The bytes of a buffered write are no longer volatile |
| `zero_store_after_extension_is_lost` | `fallocate` and a buffered write drop the volatile pages. `SEEK_HOLE` and a SETATTR without a size revalidate |
| `append_after_remote_truncation_is_zeroed` | The reply to such a SETATTR can lower the known size |
| `extension_beside_fault_zeroes_remote_append` | The kernel zeroes after the reply to a truncation or `fallocate`, so those bytes stay volatile for other threads until the next revalidation |

The last row has a cost: for up to 1 s after such a call, another thread's unlocked store of zero to the other mount's new bytes is lost
(`zero_store_from_other_thread_is_lost`, open under N56).

**Open as N213.** With a truncation on B before its appends, that test's random load zeroed records in 4 of 174 files. Lowering the known size for each reply with a newer data version
left 1 of 153, and merging every volatile page then 0 of 270. That is too few to call it fixed. `append_after_remote_truncation_is_zeroed` has that load, and usually passes.

**Known only from reading.** Later volatile pages can evict the record of a page (N271). Four scripts of an independent test, by a model, did not show a loss from that. A prototype kept one flag for each page,
and failed a writeback with a new zero after such an eviction. It passed the stress tests, but was rejected: it would also refuse a header's own store of zero.

## `sendfile` returns the zeros of volatile bytes (N214)

**Cause.** The size rose before a volatile page was dropped, and `sendfile` takes no page lock. 0.3.0 returns those zeros too.

**Failed attempt, for a direct write on the same mount (`8fb95a4`).** If the file had had a writeback, the write first dropped the volatile pages, and a READ that would load them again waited for up to 10 ms.

| Build | Wrong reads in each file of `sendfile_returns_zeros_for_local_append` | Files with wrong reads, without that case's pauses |
|---|---|---|
| Before | 293 to 734 | Not run |
| Only the drop | 0 in 32 files | 5 of 32 |
| The drop and the wait | The case passed 20 of 20 runs | 0 of 32 |

An independent test of that change, by a model, showed that it was worse than the bug, so it was reverted. In baseline mode, a buffered extending write after a direct one became zeros in the file
(`mixed_appends_become_zeros`: 10 of 100 files, none of 98 in 0.3.1, and none of 66 without the drop). In the default mode, `sendfile` beside a `stat` returned zeros in 57 of 120 rounds, against 5 of 118.

After another mount's append, any reply with attributes raises the size (`sendfile_returns_zeros_for_remote_append`, 5 of 12 files). Nothing was built for that.

## A store that repeats a stale byte (the rest of N56)

The case is `store_repeats_stale_byte`. The store leaves the page equal to its base, so only a drop of the page before B's commit is acknowledged can save it.

| Design | Why not |
|---|---|
| Recall the key for every commit, and drop all pages | Built. It lost 0 of 10 stores instead of 10 if the mapping was clean, but still 10 of 10 with a dirty page below the store's. The invalidation stops at that page, whose WRITE waits for the recall. Two mounts that synced different halves of a file took 1.1 s instead of 0.7 s |
| Fail the writeback of an unchanged page that B has changed | Not built. It also fails a job that stores zeros to its part of a new file, beside B's part of the same page |
| Keep pages only under the write lease | Not built. Readers with `O_RDWR` descriptors would take turns |

## The stale size of `sendfile`, AIO and pages above the last (part of N17)

These calls end at the kernel's size without a request. Two prototypes leased the size of every file with pages. In 20 rounds, B appended a byte and closed, and A then called `sendfile` at the old size.

| On a recall | False ends of file | Median of B's `close` |
|---|--:|--:|
| Nothing, as now | 20 | 4 ms |
| Acknowledge, and revalidate at once | 20 | 6 ms |
| Revalidate, then acknowledge | 20 | 955 ms |

The query for the new size waits for the recall's acknowledgement, so the last variant waits until the cache lease expires. A recall that carries the size was not built.
It would need a lease at every open, and each append would wait for every mount that has the file open.
