# N35: SIGKILL during an invalidation hangs the daemon and its callers

**Found by** an independent test of the cluster, by a model.

**Cause.** `invalidate_inode_pages2_range` waits uninterruptibly for a page whose READ the dead daemon never answers. The thread's `write` keeps
`/dev/fuse` open, so the kernel never ends the connection.

**Fix.** `ConnectionWatchdog` forks a process that holds only the connection's `abort` file. It writes to that when the thread that forked it dies. Where `fusectl`
is not mounted, the daemon opens an instance without a mount point.

Rejected on paper: notifications through a cloned descriptor. The clone keeps the connection, so requests that nobody has read would wait for ever.

**Test.** The case `sigkill_during_invalidation`.

**Cost.** One idle process per mount. If it is killed together with the daemon, or the daemon has neither `fusectl` nor `CAP_SYS_ADMIN`, the hang needs `umount -f`.

## Open: a killed reader

A read that waits for a dead block server ignores SIGKILL (`cluster/killed_reader_waits_for_array`), because the daemon does not end a direct READ at an INTERRUPT.

A prototype passed a predicate to `FileReader::read_pieces`, which tested it every 200 ms: the request is interrupted, and `is_abandoned` holds. The script then passed, in one run in each kernel mode.
The prototype has had no other test, and is not merged. It covers neither page READs nor writes.
