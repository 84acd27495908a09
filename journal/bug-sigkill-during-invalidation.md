# N35: SIGKILL during an invalidation hangs the daemon and its callers

**Found by** an independent test of the cluster, by a model.

**Cause.** `invalidate_inode_pages2_range` waits uninterruptibly for a page whose READ the dead daemon never answers. The thread's `write` keeps
`/dev/fuse` open, so the kernel never ends the connection.

**Fix.** `ConnectionWatchdog` forks a process that holds only the connection's `abort` file. It writes to that when the thread that forked it dies. Where `fusectl`
is not mounted, the daemon opens an instance without a mount point.

Rejected on paper: notifications through a cloned descriptor. The clone keeps the connection, so requests that nobody has read would wait for ever.

**Test.** The case `sigkill_during_invalidation`.

**Cost.** One idle process per mount. If it is killed together with the daemon, or the daemon has neither `fusectl` nor `CAP_SYS_ADMIN`, the hang needs `umount -f`.

## A killed reader

A read that waited for a dead block server ignored SIGKILL, because the daemon did not end a direct READ at an INTERRUPT.

**Fix.** `FileReader::read_pieces` tests every 200 ms whether the request is interrupted and `/proc` shows a pending SIGKILL. A first prototype used `is_abandoned`,
which takes any signal as fatal if `/proc` does not show the thread, so a handled signal would have given EINTR.

**Test.** `daemon/killed_reader_waits_for_array`. **Cost.** A waiting direct read wakes five times a second.

**Open.** Page READs, callers that `/proc` does not show, and calls that wait for writes (`daemon/killed_writer_waits_for_array`).

**Failed attempt.** A prototype answered an FSYNC with EINTR once its caller was killed, and left the commit running. The case still failed in both runs, because the process waits in the `write` before it, also for a whole block.
From the code, ending that request too would only move the wait if an earlier write was accepted: the exit closes the file, and that FLUSH waits for the commit before it releases the process's locks.
