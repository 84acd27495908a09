# Without `CAP_DAC_READ_SEARCH`, the kernel's size stays stale through a lock

**Found by** an independent test of mounts, by a model: a store under a lock was lost after another mount's append, although `fsync` succeeded.

**Cause.** Such a daemon refreshes an inode through a descriptor of its last opener. If that process had exited or was invisible, nothing was refreshed, and writeback ended at the old size.

**Fix.** After an unverified refresh of a resized file, the daemon sends the last byte with `FUSE_NOTIFY_STORE`, which raises the kernel's size, and then drops the pages.

**Tests.** The cases `exited_opener_keeps_old_size` and `container_mount_keeps_old_size`.

**Cost.** One read and one notification for each such change.
