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
