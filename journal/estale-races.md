# ESTALE without a fault

## Problem

The history test without faults had one ESTALE from a write in 1 of 60 runs. The rolling restart had one call with an
unknown outcome in 3 of 530 runs. The kernel repeats a call once after ESTALE, so it hides most such replies.

## Method

A private build logged every ESTALE reply. Each column is 16 runs of `test_history_without_faults` and 5 of
`test_restart_every_server_in_turn`, at a load average of about 150. No call in them failed.

| Cause of the reply | Before | After |
|---|--:|--:|
| `open(O_CREAT)` found no name, and then lost to a symbolic link | 21 | 0 |
| `rmdir` or `rename` found another directory than the kernel had looked up | 20 | 2 |
| The inode was reclaimed | 0 | 0 |

**Wrong guess.** Reclaim was the suspect. With a grace period of 0 instead of 100 ms, 6 runs had 5 such replies, and no
call failed. The other two races need no delay, only a change by another mount during one mutation.

The first race reaches the caller: beside a mount that creates and removes a link, 4 to 8 of 2,000 opens failed with
ESTALE. It is the only one of the two that a write can meet. The original failures left no log, so their cause is inferred.

## Changes

- With `O_NOFOLLOW`, which the history's opens use, the daemon answers ELOOP itself.
- The store refuses a removal only if the directory that the kernel will mark as dead still has a link.
- A rename makes that check last, so one that fails anyway returns its own error.

## What remains

Only the kernel can follow a link, and it marks the directory that it looked up as dead after any success. An open without
`O_NOFOLLOW`, or a removal whose directory was renamed, can therefore still lose twice. `docs/posix.md` lists both.

## The second loss

A name that differs from two lookups in a row changes often. After a thread's second loss, the daemon therefore repeats the
mutation for up to 1 s, until the name matches again. The two new tests, with a link that comes and goes and with exchanged
directories, failed before and pass now. ESTALE remains if the second change is the last.

| Rejected option | Reason |
|---|---|
| ENOENT from `rmdir` | The name is never absent during an exchange |
| Keep the first result for the lookup of the retry | The retry may take another path, and a later call would get the old result |
| Let the kernel mark the wrong directory as dead | Every process inside it would get ENOENT |

## A new file

Asking the write lease's holder before a reclaim missed read-only creates and revoked leases. A session now says that creates
are in progress which it cannot list, and the leader asks it about every inode until they end. Delaying the session until
then needs no new field, but the creates would wait for the old cache leases, which adds 1 s to a failover.

## An `O_PATH` descriptor (N25)

This was reasoned, not built. When the leader asks about an unlinked file that the kernel still has, the mount could send `FUSE_NOTIFY_PRUNE`
and delay its report until FORGET. That needs Linux 6.18, and a report that takes over 250 ms makes the leader count the file as open,
which can cause ENOSPC.
