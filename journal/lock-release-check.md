# A lock outlived `close` (N28)

**Problem.** The kernel ends a `flock` or a description lock with RELEASE, which `fuse_file_release` only queues. FLUSH is synchronous, but comes
for every `close` and does not say which is the last. So `close` on A returned, and `flock(LOCK_NB)` on B was refused. B polled for 50 ms to hide that,
which failed behind a link with 200 ms of delay, and made every rightful refusal take 50 ms. `F_OFD_SETLK` and `F_GETLK` hid nothing.

| Option | Verdict |
|---|---|
| Poll for longer | No bound is enough, and each refusal pays all of it |
| Unlock at FLUSH | Wrong for a duplicate, or a descriptor that a child has inherited |
| Ask the holder before a refusal | Chosen |

**Design.** After a refusal, the member sends `TestLock.checks_releases`. The leader sends a notice to the holder of the first conflict. That mount reads
`/dev/fuse` until it is empty, waits for the inode's closes and unlocks, and confirms. If its lock is gone, the leader goes on to the next holder. The member then repeats
its mutation once. A lock that is granted at once costs nothing more, and a refusal costs three more round trips to the leader, and one from the leader to the holder.

A holder that does not answer within 2 s counts as holding its lock, and is not waited for again until it has answered. A non-blocking call must not wait for a fence.

**`EDEADLK`.** A blocking request whose call is unknown used to count as a record lock, and so could get a false `EDEADLK`. It now counts as a description lock, which is exempt.
POSIX requires the error only for a deadlock that the system detects.
