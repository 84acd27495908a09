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

## Loading the snapshot

With 0.8.0 at full size, the slowest replica loaded its snapshot in 14.4 s and the others in 7, and the store served after 20 and 23 s. [Every replica is needed](availability-of-a-majority.md), so the slowest sets that time.

This profile has one replica with 2 million files, a snapshot of 331 MB and 240 MB of log, both outside the page cache. The load takes 7.8 s of CPU time. The checks of the references take 4.6 s of it, in 54 parallel parts.
The installation of the decoded chunks, which I suspected, takes only 0.07 s. Two parts were serial:

- **The reader** made three calls per chunk and verified it under the runtime's lock, which the parsing of the log held for a segment at a time. It now reads 32 MiB at once. The decoders verify the chunks, and the log is parsed outside the lock.
- **The check of the directories' totals** took 0.33 s on one thread, and ended last. A load ignores wrong totals, so it now omits the files with one link.

| Milliseconds until the snapshot is loaded, in alternating runs | Before | With the reader | With both |
|---|---|---|---|
| 32 cores, load average about 200 | 2,726, 2,053, 2,421 | 2,171, 1,592, 1,472 | |
| 8 of those cores, load average about 50: median and range of 7 | 1,686; 1,422 to 2,082 | 1,706; 1,430 to 2,547 | 1,503; 1,163 to 1,694 |

So the reader gains only where threads wait for a CPU, and reading the log beside it takes 0.1 to 0.3 s longer. On 8 cores the CPU time allows no less than 1 s. The rest of it is spread over the searches of the parallel checks.
[At full size](full-size-0.9.1.md#power-losses-of-all-221-machines), one of three restarts still took over 20 s, so G21 stays open.
