# N9: `syncfs` commits nothing (open)

Found by an independent test of suspected bugs, by a model.

**Symptom.** `syncfs` returns 0, and a crash of the mount within the next second loses the accepted writes of open files.

**Cause.** `fuse_sync_fs` (`fs/fuse/inode.c`) returns 0 without a request unless `fc->sync_fs` is set. Only `virtio_fs_get_tree` sets it,
and from Linux 6.18 a `fuseblk` mount (commit d3906d8f3cee). So the daemon never learns of the call.

| Attempt | Result |
|---|---|
| The INIT flag `FUSE_HAS_SYNCFS` (bit 43), which a patch for later kernels adds | Linux 7.3 does not offer it, even to root: its highest flag is bit 42. An implementation could not be tested |
| Mount as `fuseblk` on a loop device | Tried with a minimal FUSE server on Linux 7.3: one `syncfs` sends one SYNCFS as `fuseblk`, and none as `fuse`. Rejected for the daemon: it does nothing before Linux 6.18, needs root and a block device on every node, changes the file system type, and makes each `sync` of the node wait for a paused daemon |
| Commit every write before its reply | Measured with `dd oflag=dsync` against `conv=fsync`, on ext4 at a load average of 35, medians of three alternating runs: 66 against 420 MB/s for 1 MiB writes, and 0.23 against 18.7 MB/s for 4 KiB. Rejected: every job would pay that for a call that no promise names. It is the only right answer that the kernel allows |
| Keep a dirty page of a hidden file, and commit when it is written back | Tried with a one-file FUSE server that delays each WRITE by 1 s. On Linux 7.3, `syncfs` returned 0 within 1 ms, twice. Older kernels end the writeback when they have copied the page |
| Keep an inode dirty, so that `fuse_write_inode` sends a SETATTR and waits | In Linux 6.12, `fs/fuse` marks an inode dirty only without `S_NOCMTIME`, which needs `writeback_cache`. That mode ignores other mounts' sizes |
| Fail that writeback, so that `syncfs` gives an error | Reasoned only. `syncfs` reports `s_wb_err` once per descriptor, without a request, so its repetition would succeed |

**Other kernels.** In `fuse_sync_fs`, every statement that waits or can fail follows the test of `fc->sync_fs`, so a plain mount can give neither a commit nor an error there.
The maintainer accepted `FUSE_HAS_SYNCFS` on 25 August 2026 ("fuse: allow FUSE_SYNCFS for privileged userspace servers"). With that patch, `fuse_new_init` offers the flag
if the daemon opened `/dev/fuse` with `CAP_SYS_ADMIN` in the initial user namespace, and `process_init_reply` then sets `fc->sync_fs`.
That is the fix once a kernel with it can be tested. `WritebackBarrier` calls `syncfs` itself, so the handler must ignore the daemon's own threads.

**Test.** `syncfs_commits_nothing`, as an expected failure.
