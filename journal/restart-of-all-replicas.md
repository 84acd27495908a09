# G21: the time until the store serves after a restart of all replicas

## Problem

With 9 million files on 221 machines, the store served 33 and 38 s after a power loss of all of them. The goal is 20 s.
The leader loaded its directory for 10 s, and then applied about a million entries for 21 s. A follower had applied the whole log 13 s earlier, both times.

## Where the time goes

One replica with 3 million files, a snapshot of 371 MB outside the page cache, 350 MB of log and 744,000 entries to apply. The machine had 32 cores and a load average of 120 to 180.

| | Before | After |
|---|---|---|
| Until it listens | 3.30, 3.27, 3.45 s | 2.87, 2.49, 2.94 s |
| Until it leads | 8.00, 7.50, 7.94 s | 7.60, 6.60, 7.20 s |

The runs alternated. Reading the log took 0.8 to 0.9 s, and an entry 6 µs. The replay's profile is flat: its largest item, the search for an inode, has 10%.

## Changes

| Change | Its own gain |
|---|---|
| The log is read while the snapshot is loaded and checked | The table above: 0.4 to 0.8 s at a third of the size |
| A leader that is still replaying hands over to a follower that has finished | None with one replica. By the times of the two runs on 221 machines it saves 13 s, which would leave 20 and 25 s. That was not measured |

The election cannot prefer the replica with the least to replay, because the longest log must win. A follower reports its lag 1 s after it has learned the commit index,
so the leader trusts those reports 2 s after its first commit. `ReplicaTest.FirstReplicaThatHasReplayedLeadsAfterTotalPowerLoss` makes each replica the fastest in turn.

## Not built

- **More frequent snapshots.** At the studio's peak a replica already writes snapshots without a break, so the replay has one to two intervals of 635,000 entries. Half the interval would double the 35 MB/s that compete with the log's syncs.
- **A commit index in the log's records**, so that a replica replays while it waits for the election. It gains only the difference between the replicas' loading times.
- **A wrong guess:** I expected the repeated reads of a batch, or a snapshot that starts during the replay, to explain the 21 µs per entry on those machines. Neither showed in the profile here, whose entries only create files.
