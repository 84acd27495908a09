# Without `CAP_DAC_READ_SEARCH`, the kernel's size stays stale through a lock

**Found by** an independent test of mounts, by a model: a store under a lock was lost after another mount's append, although `fsync` succeeded.

**Cause.** Such a daemon refreshes an inode through a descriptor of its last opener. If that process had exited or was invisible, nothing was refreshed, and writeback ended at the old size.

**Fix.** After an unverified refresh, the next lock repeats it through its caller's descriptor.

**Failed attempts.** The daemon raised the size by sending the last byte with `FUSE_NOTIFY_STORE`. An independent test, by a model, showed that this overwrote a concurrent store to that
byte, and made locks depend on the array. An empty notification leaves the size. Then a writeback that the kernel had cut at a stale size gave EIO. That dropped valid stores below
the old size, and was removed too.

**Tests.** The cases `exited_opener_keeps_old_size` and `container_mount_keeps_old_size`.

**Cost.** That repeated refresh. It was not measured.

A lock's caller outside the daemon's PID namespace, as in the second case, needed [another fix](bug-stale-kernel-size.md#a-daemon-that-cannot-open-its-inodes-part-of-n56).
