# A direct read misses a mapped store before Linux 6.6

Found by an independent test of the client, by a model.

**Symptom.** On Linux 6.1, a thread stored through a mapping, and its `pread` through a descriptor with `O_DIRECT` or `O_APPEND` returned the earlier bytes, 30 times of 30.
Linux 6.12 and 7.3 were right, also with `ARENAFS_BASELINE_KERNEL=1`.

**Cause.** Those descriptors bypass the page cache. In older kernels, `fuse_direct_io` (`fs/fuse/file.c`) waits for pages under writeback, but starts none.

**Fix.** If the mount buffers its other reads, a direct READ first writes the file's dirty pages back. The pages stay cached, so a read into a mapping keeps its buffer.
Direct reads are never background requests here, so they cannot take the slots that the writeback needs.

**Regression.** An independent test of this fix, by a model, lost an AIO read into a mapping of the same file, 5 times of 5. With a write lease or after a lazy unmount, the daemon
cannot open the file, and dropped all its pages instead. It now drops only those of the source range (`mappings/direct_read_drops_its_destination`). From the code, a destination
in those same pages can still be lost, which N54 lists.

**Test.** `mappings/read_misses_mapped_store` can fail only on such a kernel, so run it with `scripts/test-kernel.sh`. With the fix, one run on Linux 6.1 had no stale read in 90.

**Cost.** Before Linux 6.6, each direct read of a file that has cached pages and an `O_RDWR` descriptor starts a thread, and waits for the inode's lock. An independent test measured 3 to 35 times the latency, and 6 s behind a blocked write (N320). The open emits `inotify` events.
Such a read can also trigger N167.
