# Store epochs

## Problem

A restore discards a suffix of the log, but what that suffix issued lives on: in running mounts, in the admission
tables of block servers, in the watermark and in surviving replicas. Generations, grant epochs, write lease epochs
and data versions are log indexes, and inode ids are a counter. A store that continued from the backup's index would
issue each of them a second time.

## Options

| Option | Why not |
|---|---|
| An epoch field beside every identifier | Every message, table and comparison changes, and one that is missed is silent. Inode ids would still need it inside the number |
| Continue above the highest index that the LUNs have seen | That index is up to a second old, and a LUN can be offline. It gives no name to "before" and "after" either, which adoption needs |
| The epoch in the upper bits of terms and indexes (chosen) | |

With the last, every existing rule that a higher number wins already orders the epochs: block servers ignore older
states, clients prefer the higher term, and Raft overwrites the older log. The LUN's label did not have to change,
because its highest seen index now holds the epoch. 48 bits are 89 years of 100,000 entries per second, and the first
31 epochs stay below 2^53, so JSON readers keep the numbers exact.

The watermark became the reservation of the epoch. Raising it on every block server before the replica exists makes
the epoch unique, closes the LUNs, and keeps restarted old replicas from campaigning.

**One replica is restored, not all.** Replicas restored one by one could get different files, or different timestamps
for their fences, under the same term and index, and Raft would never notice. The others copy the first instead,
as they do after a lost directory. If an operator does restore on each, each gets a higher epoch and the last prevails.

## What the simple version missed

These came from going through each survivor, before any test ran.

- **Running old replicas adopt the new term** from the restored one's first reply, and a majority of them could then
  elect an old log in it. Hence the rule that a replica does not campaign in a later epoch than its log's.
- **Grants of the lost suffix are in no table**, so no revocation orders a write that is still on the disk before a
  new grant of the same space. Adoption drains the LUN.
- **A running block server would have followed the restored store without adoption**, because its incarnation was in
  the backup. The restore clears the incarnations.
- **Data versions go backwards**, and a mount drops mapped pages only for a higher one. The restore sets every
  inode's version to the epoch's base.
- **A new leader waits out only the leases of members that it knows.** The restore waits one membership lease.
- **Old replicas refused a restored one on a new machine**, once the member set was in the log. A replica now accepts
  any replica's request of a later epoch.

## Wrong guesses

- I put the epoch in bits 48 to 63 of inode ids too. FUSE node ids use those bits for a hash of the parent. Inode ids
  now start at epoch × 2^36, and a restore skips epochs if the LUNs have seen a log long enough to have passed that.
- `--keep` removed nothing at first: `%Y` in `absl::ParseTime` consumes every digit of `20270107`. The names have dashes.

## Not built

- **Incremental backups or log shipping** would shorten the lost interval.
- **Holding back the reuse of space** until the next backup would keep deleted files whole, at the price of that
  space. Files that still exist are whole without it, unless they were overwritten or compacted.
- **A restore from a surviving replica's directory**, for one that is behind the watermark but newer than any backup.
