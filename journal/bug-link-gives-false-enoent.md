# `link` gives ENOENT for an existing file (N169)

**Found by** an independent test of the client, by a model. Processes repeated `link(f, name)` and `unlink(name)` while others
wrote `f`. With no fault, 13 of 96 runs of 3 s got ENOENT.

**Cause.** `vfs_link` (`fs/namei.c`) returns ENOENT without a request if the cached link count is zero. After a reply to UNLINK or
RENAME, `fuse_entry_unlinked` (`fs/fuse/dir.c`) decrements that count, whatever its origin. It reached zero in two ways:

1. Another reply had already reported the count after the removal, so the removal counted twice.
2. The removed name came from another mount, and the kernel had discarded the replies with the higher count, as it does beside writes.

The next LOOKUP does not correct it if it loses to a write too, or if `link` already waits for the inode's lock.

**Fix** (`src/fuse/link_counts.cc`). From the start of a removal until its caller has run again, the kernel caches one link more
than a file with several links has. `stat` returns a reply's count, so its reply stays exact, and an invalidation makes the kernel
discard it. Before the removal's reply, a daemon thread refreshes the count. The caller's inode lock excludes most writes meanwhile.
The thread opens the file by its handle or, without `CAP_DAC_READ_SEARCH`, through an opener's descriptor.

A first version without that fallback passed the three workloads of cause 1, and failed 131 of 310 links in that of cause 2.
So the two causes are separate.

**Tests.** `names/link_beside_unlink_gives_enoent` and `mounts/link_without_capability_gives_enoent`. Before the fix, the four
workloads of the first failed 49 of 195, 27 of 511, 3 of 175 and 105 of 256 links.

**Cost** (not measured). Removing a name of a file that has had several links takes a thread and a GETATTR. Removing an open file
takes one attribute query. Two tables take up to 1 MiB each. `statx` with `AT_STATX_DONT_SYNC` can show one link too many until the
next reply.

**A daemon that sees neither file handles nor openers** refreshes the count before the mutation, through the name that is being removed. The caller has pinned
that entry, so the lookup needs no lock. If another mount has changed the name, the removal waits for 250 ms. The test is `mounts/container_link_gives_enoent`.

**A second link that another mount adds during the removal of the first.** The daemon takes the removal of a closed file with one link for final, without a query.
A LOOKUP of the new name that overlapped the end of that `unlink` was then decremented or discarded. Such removals are now recorded, and a LOOKUP that still finds
the file refreshes the count before its reply (`verify_removal`). The test is `names/link_beside_last_unlink_gives_enoent`, which failed 4 of 4 runs on 0.3.0.
Its LOOKUP is answered before the `unlink`, so it passes without `verify_removal`. `names/lookup_across_last_unlink_gives_enoent` holds the LOOKUP until the `unlink` has returned, and fails without it.
The cost is a third table of 1 MiB.

**A caller outside the daemon's PID namespace** was assumed to run within 250 ms of the reply. After that time the daemon now also takes the lock of the directory,
which the caller holds until it has decremented the count. That has no test of its own. Like the wait for any other caller, it ends after 5 s.

**SIGTERM during such a removal hung the mount.** An independent test of the core, by a model, found that. A stopping `LockBarrier` refuses the refresh, so the fallback
through an opener's descriptor ran, and waited for a GETATTR that the daemon no longer read. The fallback now runs under `LockBarrier` too, whose `stop` waits for it
and refuses later ones. The test is `daemon/sigterm_during_unlink_hangs_mount`.
