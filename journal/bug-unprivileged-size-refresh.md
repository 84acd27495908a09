# Without `CAP_DAC_READ_SEARCH`, the kernel's size stays stale through a lock

**Found by** an independent test of mounts, by a model: a store under a lock was lost after another mount's append, although `fsync` succeeded.

**Cause.** Such a daemon refreshes an inode through a descriptor of its last opener. If that process had exited or was invisible, nothing was refreshed, and writeback ended at the old size.

**Fix.** After an unverified refresh, the next lock repeats it through its caller's descriptor. If that caller is invisible too, a writeback that the kernel has cut at a stale size gives EIO.

**A failed attempt.** The daemon raised the size by sending the last byte with `FUSE_NOTIFY_STORE`. An independent test, by a model, showed that this overwrote a concurrent store to that
byte, and made locks depend on the array. An empty notification leaves the size.

**Tests.** The cases `exited_opener_keeps_old_size` and `container_mount_keeps_old_size`.

**Cost.** A daemon without the capability in its own PID namespace gives that EIO, or SIGBUS above the old last page, unless the program calls `fstat` after its lock.
