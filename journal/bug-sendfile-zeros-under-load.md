# `sendfile` returned zeros under load (N341, N214)

`writes/sendfile_zeros_after_log_rotation` failed one CI run: 1 of 676 calls returned 3,312 zeros. With 40 to 80 copies of the case at once on 32 cores and Linux 7.3:

| Version | Runs | With zeros | Most zeros in a call |
|---|--:|--:|--:|
| 0.5.0 | 80 | 1 | 1,000 |
| 0.6.0 | 120 | 2 | 2,400 |

## Wrong guesses

- The size notices of 0.6.0 (`raise_size`). 0.5.0 fails too.
- N214: the reader gets no CPU for 1 s between taking the last page and reading the size. No failing run was traced, because 12 copies on 4 CPUs made 7,800 calls
  without a zero. But that kernel runs with `preempt=none`, and has almost no preemption point in that step.

## Cause

The counts gave it away. Records have 100 bytes, and 3,312 = 15,600 − 3 × 4,096. So the zeros ran from a page's start to the end of a record: the page was empty, and the *size* was old.

`fuse_direct_write_iter` (fs/fuse/file.c) calls `fuse_write_update_attr` in the writer's thread, whenever that runs after the reply. Meanwhile another mount can truncate the file,
and a load can lower the kernel's size and fill a page with zeros. The writer then raises the size over that page. The daemon knew this step only for appends at a stale offset,
and took a probed size as proof of it, although its own `FUSE_NOTIFY_STORE` can have set that size.

`writes/late_write_size_exposes_zeros` starves the writer, and returned zeros in 10 of 24 rounds of 0.6.0.

## Fix

Each file records the threads of its writes and copies, and their highest end. A load that finds the file shorter waits until each has its reply, and has slept or left the kernel.
That replaces the record of stale appends.

| Option | Verdict |
|---|---|
| Pass the inode's lock | A buffered write holds it while it waits for the page of the READ |
| Probe until the size has reached the write's end | No proof, see above, and a `stat` before the first load can lower the size unseen |
| Sample the writers in `/proc` | Chosen. It costs nothing unless the file has shrunk |

New writes wait during the load, so it no longer has to hit a gap between appends: the case made 270 to 700 calls in 10 s instead of 73 in 5 s and 500 to 760 in 100 s (a busy machine).

## The same for attribute changes

A script then starved the thread of six calls (`fchmod`, `ftruncate`, `fallocate`, `copy_file_range`, `pwrite`, `fstat`) beside another mount's truncation or append, 24 times each.
Five rounds of `fchmod` and `ftruncate` were wrong: `fuse_do_setattr` (fs/fuse/dir.c) writes the reply's size unconditionally, and so undid the notice of an append. `sendfile` then ended early,
although the mount had its cache lease. Only refreshes had waited for that thread. Loads and size notices now do too, the latter for at most 1 s, after which the lease has ended (N17).

`attributes/late_chmod_hides_extension` was wrong in 24 of 64 rounds before, and in none after. A variant that reads only above the old size, and so needs the wait of the notice, was wrong in 11 of 32, and in none.

## Three more holes, found by reading

| Hole | Change |
|---|---|
| An append at a stale offset waited for the readers *before* it dropped the true last page | It waits again afterwards |
| A load overtook a write that was waiting for the write lease, if another mount's size notice was waiting for the page. The write had already dropped its pages | A load never overtakes a change that has begun. A recall no longer waits for such a notice, which would deadlock |
| The wait for readers ended after 1 s (N214), and knew only threads that had loaded the last page | It has no bound, but waits only for threads that need a CPU. The GETATTR before each buffered `read` registers its thread |

None of them was reproduced. `appends/load_overtakes_waiting_append` reaches the order of the second, but 0.6.0 passes it too, on Linux 6.1 and 7.3.

## What remains of N214

`filemap_splice_read` (mm/filemap.c) takes no lock and sends no request for a cached page, so a thread that never loaded the last page is unknown. `filemap_get_pages` can also sleep with that page,
for a readahead above the end of the file.

| Option | Verdict |
|---|---|
| Wait for the page's references, by `POSIX_FADV_DONTNEED` | [Built and rejected](bug-unwritten-zeros.md). `fuse_direct_io` detaches the page before it sends the WRITE |
| Sample every thread of the machine | Not built. A busy thread proves its progress only by a clock tick, so each append after a read would take at least 10 ms |
| Write the new bytes into the old page first, as local file systems do | `fuse_notify_store` sets the size before it copies |

Kernels whose `fuse_splice_read` honours `FOPEN_DIRECT_IO`, such as 6.12.124, have no such step.
