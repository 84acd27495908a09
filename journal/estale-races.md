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

`fstat` and a reopen through `/proc/self/fd` gave ESTALE once another mount had replaced the file, as did a bind mount of it. Neither sends OPEN,
so the mount reported the file as closed.

When the leader asks about a file that the kernel has and that has no handle, `UnlinkedNodes` now sends `FUSE_NOTIFY_PRUNE`, which evicts it unless it is
in use (`fuse_try_prune_one_inode` in `fs/fuse/inode.c`). An invalidation then gives ENOENT if it is gone. Otherwise the report waits, and the check is
repeated, in the end every 32 ms. An inotify watch also keeps an inode, so the daemon makes the kernel read the link count of zero, which ends the watch.

The first version waited up to 256 ms, longer than the 100 ms for which the leader awaits the report of a close. An independent test of this fix, by a model,
then got EDQUOT after closing such a descriptor (`quotas/closed_path_descriptor_gives_edquot`).

Tests: `tests/posix/test_path_descriptors.py`. `wait_for_reclaim` had relied on that ESTALE, and now observes a replaced directory.
Cost: one more system call per deleted file that the kernel has cached, and one per 512 of them. Its effect on the time of a reclaim was not measured.

What remains:

- Before Linux 6.18, `fuse_notify` has no eviction by node ID (`names/path_descriptor_of_replaced_file`). Waiting for FORGET would keep every cached file.
  An invalidation by name needs a record of each name and the parent's lock, and detaches the mounts on the file that has the name by then.
- A file that has a handle when the leader asks is reported at its last close. A check would come after the reply to RELEASE, so a write that follows
  the close could get ENOSPC.
- A new session lists only the open and the retained inodes, so its leader does not ask about another one until the mount has read it again.
- Without `CAP_DAC_READ_SEARCH` the daemon cannot end a watch, so it releases the file after about 10 ms.
- The second loss of a race: `retry_estale` in `include/linux/namei.h` allows one retry, and the request has no path with which the daemon could do more.
  `names/create_loses_twice_to_symbolic_link` shows it behind a slow link.
