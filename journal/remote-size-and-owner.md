# The leader pushes sizes and owners to other kernels (N17)

**Problem.** `filemap_fault`, `filemap_splice_read` and `fuse_direct_IO` stop at the kernel's size, and `setattr_prepare` refuses by its owner, before any request.
Each mount polled the sizes of its open files once per second, and nothing updated an owner.

| Option | Verdict |
|---|---|
| Query on a recall, then acknowledge | [Measured earlier](bug-stale-kernel-size.md): 955 ms per `close`, because the query waits for the acknowledgement. A recall also ends the lease, so the second append would be missed |
| On a recall, raise the kernel's size to the maximum, so that every read sends a request | Not built. Appends take their offset from that size, and lowering it truncates pages |
| A notice with the new value, to each member to which the inode was revealed | Chosen. The leader already has that set for reclaim, and it survives recalls |

The mutation waits for the notice as for a recall, so a paused mount delays it by one cache lease at most. A mount with an open file now renews that lease without a gap.

**Size.** `FUSE_NOTIFY_STORE` sets the size and then locks the last page, which a READ can hold while it waits for the same mutation. So the mount acknowledges
when a probe shows the size, not when the notification returns. It ignores a notice that arrives after its lease, because the file can have been truncated since.

**Owner.** Only a reply changes it. A thread of the daemon calls `statx`, and gets the kernel's own attributes with the new owner: another size or time would drop pages.
The first version took 1 s per `chown` of a directory, and still failed. The thread's open of the mount's root waited for the search for moved directories, which queried the changed one,
and for the root's attributes, which the `chown` of a child changes too. Only the inode's own keys now wait for the notice.

**Cost.** One notice per extending commit and active mount that has seen the inode in its session, even if it has closed the file. A file that one mount writes before others look costs nothing.
A member cannot withdraw from the set, because its report would race with its next open from the cache. This was not measured with many mounts.

**What remains.** A mount without a cache lease is not awaited, and a new leader knows only the open inodes. No daemon can make a call wait that sends no request.
