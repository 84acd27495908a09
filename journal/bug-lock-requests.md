# N87, N28, N138: smaller bugs of locks

Found by independent tests of the client and of the store, and by readings of the code, by models.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| N87 | For a holder on another node, `F_GETLK` gave 0, or the ID of an unrelated local process | The kernel looks the ID up in the daemon's PID namespace | A lock records its kernel and PID namespace, and any other reports 0 | `locks/lock_holder_pid_names_other_process` |
| N28 | A wait for an open file description lock got EDEADLK | Its request equals that for a record lock | After a conflict, the daemon inspects the caller, and the leader omits such waits from its graph, as Linux does | `test_description_lock_is_part_of_no_deadlock` |
| N138 | With over 4,096 waiters on a mount, its other calls were slow | The waits filled the member's requests at the leader | At most 3,584 are sent. They last 2 s, so the others get their turn | `locks/lock_waiters_exhaust_request_limit` |

`client/lock_holder_pid_is_zero` expects the holder's own ID, and is still expected to fail. No reply can deliver it: `convert_fuse_file_lock` (fs/fuse/file.c, Linux 6.12) passes it through `find_pid_ns`. A local
file system also reports 0 for a holder outside the caller's PID namespace. The new script checks what can be wrong, which is a nonzero ID.

**Cost.** A blocking record lock that conflicts takes one more refused mutation, and a read of `/proc/TID/syscall`. Above 3,584 waiters, one can notice a release or a signal
2 s late for each further 3,584. A caller that the daemon cannot inspect still has its description locks in the graph.

## N28: a ninth name with one hash

It cannot be provoked. A cookie has 60 bits of a hash whose key is random for each volume, and never leaves the store. Among 10^9 names in one directory, the
chance that nine share a hash is below 10^-68. The row was deleted.

## N28: `LOCK_NB` beside a slow commit

The 50 ms that `LOCK_NB` waits for a RELEASE included its own first mutation, so a slow store left none. They now start at the refusal, and end with a
second mutation, which the log orders after an unlock that the leader has received. A refusal costs that mutation. The test is `locks/flock_outlives_close_on_slow_store`.

## N28 (open): a false EDEADLK

`fuse_setlk` and `fuse_lk_fill` (fs/fuse/file.c, Linux commit 00793ca5d443) send the handle, a scrambled owner, the range, the type and the process ID, and not
`FL_OFDLCK`. Without `/proc`, a cycle of description locks equals one of record locks. The daemon returns the error, because the alternative hangs real deadlocks.

## N28 (open): a lock outlives `close`

`fuse_file_release` (fs/fuse/file.c, Linux 6.12) sends the RELEASE that ends a `flock` or description lock in the background, except on virtio-fs. The FLUSH that `close` waits
for is the same for the last descriptor and for any other. So the unlock reaches the store after `close` has returned, and `LOCK_NB` waits only 50 ms for it.

A prototype marked the lock as possibly closing for 100 ms at each FLUSH, and made `LOCK_NB` wait up to 2 s for the marks. It passed `flock_outlives_close`, which shows the bug with a
slow link. But each child of a script that holds a lock closes a duplicate. Beside such a script a refusal took 2.06 s instead of 0.06 s, and the `close` of a read-only duplicate waited
for the whole of a 3 s stall of the store instead of returning at once (one run each, on a busy machine). That is worse than the bug, so it was dropped.
