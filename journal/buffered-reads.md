# Reads through the page cache

## Problem

Before Linux 6.6, `fuse_file_mmap` refuses a shared mapping of a direct handle, and `mmap` sends no request. The headers
of Enterprise Linux 9.5 (5.14.0-503) have protocol 7.36 and no backport of the later flag. So every handle that might be
mapped must use the page cache, also for `read`. `kernel-coherence.md` dropped such handles because reads returned zeros.

The same race existed on a current kernel. With 8 threads in `sendfile` during 400 appends, 7 to 17 calls per run returned zeros
on Linux 7.3. `fuse_splice_read` of 6.12.124 bypasses the cache for a direct handle, so this depends on the version.

## Where zeros and stale sizes come from

| Kernel behaviour | Defence in `BufferedIo` |
|---|---|
| A short READ leaves zeros in the last page. `fuse_change_attributes` raises the size before it drops that page | Record the offset of each short READ. Invalidate from there before any reply or direct write raises the size |
| `filemap_read` takes a page reference, and reads the size afterwards | After the invalidation, wait until each reader has slept or run in user mode |
| The caller that applies a new size calls `truncate_pagecache` later, and so zeroes newer data in that page | Before a larger size is sent, wait for those callers too |
| A buffered write cannot wait for them | Make the kernel discard the other replies until the writer has applied its own, for 1 s at most |
| A buffered write unlocks its page before it is sent, so another thread can replace the page. `sendfile` returned zeros in 4 of 21 runs; the previous row was the wrong guess at the cause | Invalidate the range if another thread has read it since the last write. That write can also have locked the page, so after 20 ms the wait continues only for [a page that lacks the data](bug-page-undoes-write.md#buffered-writes-beside-stores) |
| Any invalidation, write or other reply makes the kernel discard an attribute reply | Track the range of sizes that the kernel can have. If it is not one value, a thread of the daemon calls `statx` on the inode until the cached size is right |
| After a truncation, a short READ lowers the size only if nothing else touched the inode | Hold the READ until a probe shows that the size is low enough |
| `AUTO_INVAL_DATA` drops pages in one caller, while others already read them | The daemon invalidates before it answers the GETATTR of a read. This replaces the altered modification time |
| Before 6.6, a direct write neither writes back nor drops pages | The daemon does both |

A file whose size never changes while the mount knows it needs no probe and no invalidation.

## Options

| Option | Result |
|---|---|
| Buffer only `O_RDWR` handles | Not built. Read-only shared mappings, the default of Python's `mmap`, would still fail |
| Wait for every `read` in progress before a size changes | Rejected on paper. A reader can wait for a page or an inode lock that the delayed write holds |
| Accept a probed size if any recent reply carried it | 13 wrong reads in a run of 400 appends. A delayed reply can carry an old size. The probe now compares with its own reply |
| Without the third row above | 5 wrong reads in 1 of 3 runs, and later failures in 4 of 4. The first guess, a stale size, was wrong or incomplete |
| Raise the size with an empty `FUSE_NOTIFY_STORE`, which truncates nothing | The sources of 5.10 and 6.12 allow it. On 7.3 the call succeeds and leaves the size: about 300 short reads per run |
| Readahead of 1 MiB instead of 128 KiB, through sysfs | `farm` on a loaded machine: 11.6, 11.3 and 12.5 frames/s against 9.9, 10.6 and 11.6. Not adopted: it was not measured on a quiet one, and it multiplies the bytes that a page fault reads |

## Cost

`farm` on the quiet machine, in frames/s for three alternating rounds: 81.9, 104.2 and 141.9 with direct reads; 62.9, 82.7 and 90.4 buffered.
The host's load fell from round to round. The loss of 21% to 36% is why `shared_mmap = false` exists.

## What remains

- `filemap_read` returns the bytes that it has copied when a later page fails. `arenafs-bench` reads a tile with one `pread` and counts
  missing bytes as wrong, so `test_acknowledged_files_survive_sigkill_of_every_process` failed in 17 of 72 runs with buffered reads.
  In the 13 failures that a marked build examined, every returned byte was right. A dead daemon cannot prevent this, and the test was not relaxed.
- A buffered write or a truncation holds locks that an invalidation needs, so it cannot wait. A `read` that overlaps it can see
  zeros in a range that another mount wrote during that `read`. No test has shown that.
- Callers outside the daemon's PID namespace cannot be awaited, and a daemon without `CAP_DAC_READ_SEARCH` cannot probe. It
  keeps direct handles, and its `sendfile` has no defence.
- After a lazy unmount, a probe needs a caller's descriptor. Without one, the last page of a truncated file cannot be read.
- Invalidations are more frequent before 6.6, and a daemon that is killed inside one hangs until `umount -f`.
