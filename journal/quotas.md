# Directory totals and quotas

## Problem

`du` must answer at once for any directory, and quotas must give EDQUOT from `write`, because renderers ignore errors
from `close`. The leader must keep applying 100,000 mutations per second, memory per file must not grow, and a
change deep in a tree must not recall the cache leases of its ancestors.

## Totals

| Option | Verdict |
|---|---|
| Totals in each directory's inode | Every inode row would grow, and each write would change the cache keys of all ancestors |
| Totals only where a quota is | `du` would have to scan, and so would `quota set` and a rename across quotas |
| Lazy propagation | Constant time per mutation, but limits and renames would work on stale totals, and `fsck` could not compare exactly |
| A table of directories, updated to the root by each mutation (chosen) | Exact. Its cost grows with the depth |

Only the last was built. `metadata_benchmark --files 1000000`, medians of three alternating runs of `35c5148` and
`8ea8506` on a quiet machine, in µs per create and per commit:

| Depth | Before | Totals | Totals and a quota on the root |
|---|---|---|---|
| 1 | 2.33; 2.76 | 2.39; 2.85 | |
| 7 | 2.37; 2.75 | 2.57; 2.99 | 3.71; 3.28 |
| 100 | 2.29; 2.68 | 4.81; 5.29 | |

The worst realistic case is 270,000 creates per second in the state machine alone. `farm` did not change beyond its
noise (109 to 115 frames/s before, 104 to 116 after, with a quota).

A create under a quota walks its ancestors three times: for the inode limit, for the totals and for the remaining
bytes. Merging the walks would save under 1 µs, so they stay separate. Nothing bounds the depth: by extrapolation a
mutation below 100,000 levels takes the leader 2.5 ms.

## Hard links

Counting every name would make one write update up to 65,000 directories. Charging the link with the lowest key needs no
state, but then `ln` into an older directory silently moves a file out of its quota. So files with several links, and
only those, have a row that names their charged directory.

## Where a write is refused

| Option | Verdict |
|---|---|
| The store refuses the commit | Exact, but drops data that `write` accepted, and reports it only at `close` |
| Mounts reserve bytes ahead | Exact, but needs reservations in the log, recalls when they run short, and release at a fence |
| The store accepts every commit and returns the room (chosen) | No further round trip until the limit is near. Concurrent writers overshoot by their uncommitted data |

The mount does not know which ranges of a file are mapped. It bounds the growth by the smaller of the uncommitted
length and the new size less the mapped bytes, which is exact for appends and for files without holes. That matters
because OpenEXR seeks back to rewrite its offset table, and must not fail for that at the limit.

`du` reads a virtual extended attribute, so an artist can run it on a node that has no administrator's key.
