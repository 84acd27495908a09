# Store round trips of serial programs

## Problem

`tar -x`, `rsync` and `git clone` make one call at a time, so their time is the number of round trips to the store.
Each mutation recalled the sender's own cache, and the kernel's next requests read the same keys again. After four
recalls the directory counted as hot, and each of its permission checks became a query. `du` and `ls -l` sent one
query per entry.

## Options

| Option | Verdict |
|---|---|
| The leader skips the sender's recall, and the sender updates its cache from the reply | Not linearizable: between the apply and the reply, its other threads serve the old value while other members see the new one |
| The sender drops the keys first, and says so in the mutation | Chosen. No recall, so a lone writer never makes a key hot |
| The reply carries the new values, leased | Chosen, for the keys that were cached and for a new name |
| Attributes with every listing | Each is a lease that a writer must recall, and `find` and Python's imports use few of them |
| Prefetch from the second lookup of a listed name, 4, 20, 84 and then 128 at a time | Chosen |
| Release the write lease with the commit that precedes `futimens` | Chosen. `close` then needs no mutation |

Dropping has two races. A query that overlaps the mutation can be leased and then forgotten by the leader, so the
client does not cache it (`DroppedKeyTable`). A delayed copy of the mutation could drop a newer lease, so the leader
ignores sequences that are not above the session's last update, and a barrier counts as an update.

## Measurements

`bench/compare_programs.py` on a quiet 32-core EPYC virtual machine, array on tmpfs, log on disk, 203 entries.
Milliseconds of two alternating runs, just before and after these changes.

| Program | Before | After | The changes that it uses |
|---|--:|--:|---|
| `du` | 67, 59 | 30, 33 | Prefetch |
| Python imports | 191, 226 | 147, 141 | Prefetch |
| `rm -rf` | 584, 493 | 312, 315 | Drop and refill; prefetch |
| `git clone` | 1,159, 1,157 | 1,054, 1,014 | Drop and refill |
| `rsync -aAXH` | 1,613, 1,742 | 1,644, 1,528 | Drop and refill |
| `tar -x` | 1,321, 1,405 | 1,147, 1,163 | Drop and refill; the earlier release |

**Wrong guess.** Queries were expected to matter as much as mutations. `rm -rf` now sends 204 mutations and almost no
query, and still takes 1.5 ms for each, around a log sync of about 0.35 ms. `rsync` sends six mutations per file. What
remains is the latency of one mutation on an idle machine: a chain of wake-ups through the mount, the leader and a follower.

## The timeout of the comparison

`compare_programs.py` once timed out while it checked the files of `rsync`. The process was in a LOOKUP on a CephFS
mount, and advanced by one file every few seconds: after `rsync` of one package, `ls -l` on a second mount exceeded a limit of 12 s.
A check with 64 threads did not help. An untimed `fsync` of each file on the writer's mount did.
