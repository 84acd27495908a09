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

**What remains.** For up to 1 s, and without a lock, those calls still end at the old size, and a store above it is not written.
A stopped daemon invalidates nothing.

The case `unlocked_store_above_stale_size` shows the lost store. `fuse_send_writepage` cuts the page at the kernel's size, and `fuse_retrieve` does too (Linux 6.12), so the
daemon never sees those bytes. Only a recall of the size before the other mount's commit would help. That was not attempted.

A pause of the daemon could hide a whole lapse from the watch that drops the pages. It now compares the start times of the lease.

## A write lease that was revoked without notice (N16)

`get_remote_data_version` trusted the lease. It now always reads the attributes, and believes the lease only if their `write_version` is the writer's own.
The case `revoked_write_lease_keeps_old_pages` could pass without the fix, because the lapse drops the page once. It now loads the page again before a second remote write.
The cost, not measured, is one cache lookup or query for each writeback and revalidation under a write lease.

## A daemon that cannot open its inodes (part of N56)

In its own PID namespace and without `CAP_DAC_READ_SEARCH`, the daemon cannot cause a GETATTR. It now raises the size with `FUSE_NOTIFY_STORE`.
An empty store does not work: `fuse_write_update_attr` requires a length. A real byte could replace a store. So the notification has one byte in a null buffer,
whose copy fails after the size is set. The case is `container_mount_keeps_old_size`. It ran on Linux 7.3 only.

## The unlocked second (the rest of N56, and the size in N17)

These designs were reasoned from Linux 6.12's source. None was built.

| Design | Why not |
|---|---|
| Raise the size during a writeback that was cut, and retrieve the page's tail | The tail can be zeros, from the load or from `truncate_pagecache`. `sendfile` would return them, and a merge would take them for stores |
| Raise the size during a READ | Covers only pages that are loaded after the append, and a `sendfile` that holds the earlier page would return its zeros |
| Fail a writeback that was cut below the file's size | Also fails every store below the old size beside an appender |
| Drop the pages before a recall is acknowledged | The most promising. It needs leases on hot inodes, recalls that tell data from attributes, and an answer to READs that hold a page lock while they wait for that recall |
| Keep pages only under the write lease | Readers with `O_RDWR` descriptors would take turns |
