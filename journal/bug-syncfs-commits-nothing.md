# N9: `syncfs` commits nothing

Found by an independent test of suspected bugs, by a model.

**Symptom.** `syncfs` returns 0, and a crash of the mount within the next second loses the accepted writes of open files.

**Cause.** `fuse_sync_fs` (`fs/fuse/inode.c`) returns 0 without a request unless `fc->sync_fs` is set. Only `virtio_fs_get_tree` sets it,
and from Linux 6.18 a `fuseblk` mount (commit d3906d8f3cee). So the daemon never learns of the call.

## Fix

`sync_filesystem` (`fs/sync.c`) waits for the writeback of the mount's dirty inodes, and `fuse_write_inode` waits for the reply to its SETATTR.
So `SyncBarrier` keeps one inode dirty from before the reply to a write until the next writeback, and answers its SETATTR after a commit of all files.

- The inode is a `MarkerFile`, which has no name and is not in the store. Without `writeback_cache`, the only path to `mark_inode_dirty` that a search of
  Linux 6.12 found is in `generic_file_direct_write` (`mm/filemap.c`), for a write that ends above the size. The daemon lowers the size during a direct write of its own.
  That is no documented interface: on a kernel that changes it, `syncfs` returns early again, and the tests fail.
- The kernel ignores an error of that SETATTR. After a failed commit, or any loss of accepted data since the last one, the daemon fails the writeback of a page
  of another marker. That sets `s_wb_err`, which `syncfs` returns. It also dirties the next marker, so that a repeated call fails too.
- The markers are open on a detached clone of the mount, so they do not fail `umount`.

**Tests.** `dropped_data/syncfs_commits_nothing` and `tests/posix/test_syncfs.py`.

**Cost.** The first write after each writeback took 2.8 ms instead of 0.12 ms (medians of 300, at a load average of 83 on 32 cores). The kernel starts a writeback about
30 s after that write, and at once while the machine is above its threshold of dirty pages. Each commits all files, at least 20 ms after the previous one, so a loop of
`write` and `syncfs` took 21 ms per round. The mount's background writeback of mapped pages waits for that commit. `syncfs`, and `sync` on a kernel where it
waits for FUSE, now wait for a paused daemon. Before Linux 5.16, a read-only remount gives EBUSY until the next writeback.

## What remains

| Case | Basis |
|---|---|
| Stores to mappings (`dropped_data/syncfs_misses_mapped_stores`) | No request reports a store, and `syncfs` does not wait for the pages that it sends. See the prototype below |
| The daemon dies before the commit (`dropped_data/syncfs_misses_killed_daemon`) | `writeback_sb_inodes` (`fs/fs-writeback.c`) drops the result of `__writeback_single_inode`, and only a page's error reaches `s_wb_err` |
| A daemon without `CAP_SYS_ADMIN` or `CAP_DAC_READ_SEARCH`, or after a lazy unmount | It has no clone, or cannot open a marker. A descriptor of the mount itself would fail `umount`, or keep a detached mount for ever |

## Earlier attempts

| Attempt | Result |
|---|---|
| The INIT flag `FUSE_HAS_SYNCFS` (bit 43), which a patch for later kernels adds | Linux 7.3 does not offer it, even to root: its highest flag is bit 42. An implementation could not be tested |
| Mount as `fuseblk` on a loop device | Tried with a minimal FUSE server on Linux 7.3: one `syncfs` sends one SYNCFS as `fuseblk`, and none as `fuse`. Rejected for the daemon: it does nothing before Linux 6.18, needs root and a block device on every node, changes the file system type, and makes each `sync` of the node wait for a paused daemon |
| Commit every write before its reply | Measured with `dd oflag=dsync` against `conv=fsync`, on ext4 at a load average of 35, medians of three alternating runs: 66 against 420 MB/s for 1 MiB writes, and 0.23 against 18.7 MB/s for 4 KiB. Rejected: every job would pay that for a call that no promise names. It is the only right answer that the kernel allows |
| Keep a dirty page of a hidden file, and commit when it is written back | Tried with a one-file FUSE server that delays each WRITE by 1 s. On Linux 7.3, `syncfs` returned 0 within 1 ms, twice. Older kernels end the writeback when they have copied the page |

**Other kernels.** In `fuse_sync_fs`, every statement that waits or can fail follows the test of `fc->sync_fs`, so a plain mount can give neither a commit nor an error there.
The maintainer accepted `FUSE_HAS_SYNCFS` on 25 August 2026 ("fuse: allow FUSE_SYNCFS for privileged userspace servers"). With that patch, `fuse_new_init` offers the flag
if the daemon opened `/dev/fuse` with `CAP_SYS_ADMIN` in the initial user namespace, and `process_init_reply` then sets `fc->sync_fs`.
That replaces the markers once a kernel with it can be tested. `WritebackBarrier` calls `syncfs` itself, so the handler must ignore the daemon's own threads.

## A prototype for stores to mappings

It kept a marker dirty while any file with an `O_RDWR` handle had pages. Unless the stack of the kernel's flusher showed a background writeback, the marker's SETATTR
called `PageWriter::write_back_pages` for each such file in turn. `dropped_data/syncfs_misses_mapped_stores` and `test_syncfs.py` passed in one run on Linux 7.3. It was not landed, because it harms programs that never call `syncfs`:

| Effect | Measurement, three runs each |
|---|---|
| The daemon must open a file to wait for its pages. That breaks a write lease of `F_SETLEASE` whose holder it cannot find, and the SETATTR names no process to search | With the opening thread ended, a second `mmap` of another file sent the holder SIGIO, which is fatal by default, in 3 runs. Without the prototype it did in none |
| The daemon's own `syncfs`, which that `mmap` causes, looks the same. It holds the mount's writeback until every mapped file has been opened and closed | With 300 clean mappings, `syncfs` took 1.0 to 2.0 s. A repeated round of 16 MiB of stores and an `mmap` took 0.21 to 0.78 s instead of 0.14 to 0.17 s |

Ignoring the daemon's own call would miss a program's concurrent one, and any `syncfs` would still send that signal. An invalidation needs no open, but detaches the pages that a direct read has pinned. Neither was built.
