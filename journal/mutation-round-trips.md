# The round trips of a mutation

## Problem

At [full size](full-size-0.6.0.md) a mutation took 21 to 53 ms, at a round trip of 5 to 11 ms. The goal is 2.5 round trips.
The leader now has a histogram for each stage (`arenafs_store_stage_duration_seconds`). On 47 separate machines it showed one follower
that held an entry two to four times later than the other, in most steps of one run. Beside such a follower, a commit took this sequence:

| Step | Round trips |
|---|--:|
| Wait for one of four appends in flight, then replicate to the faster follower | 1.3 |
| Wait 2 ms for the slower one, wait for the raise in flight, then raise the watermark | 1.5 |
| Wait for the heartbeat in flight, then a round | 1.5 |

The member's own round trip comes on top, and so did a recall: early recalls stopped at 64 pending proposals, and a reader leased the key again before the apply.

**Wrong guesses.** The append window and the 2 ms were the first suspects, and cost 0.3 round trips together. No heartbeat round precedes a mutation, recalls to
several holders are already concurrent, and in the simulation a mutation spent no time in admission control or batches.

## Changes

Mean round trips of an `unlink` in the simulation of `mutation_latency_test.cc`: 8 ms between any two machines, and a sync of about 0.6 ms. One binary switched the changes on
in this order. Each cell is without and with a member that reads the name every millisecond. The slow follower has five more round trips.

| Other mutations per second | Even followers: 0 | 10,000 | A slow follower: 0 | 1,000 | 10,000 |
|---|--:|--:|--:|--:|--:|
| Before | 2.11; 3.17 | 2.40; 3.49 | 4.47; 5.68 | 5.28; 6.29 | 5.42; 6.40 |
| Beyond four appends, one more each millisecond | 2.11; 3.17 | 2.22; 3.23 | 4.47; 5.68 | 5.28; 6.33 | 5.13; 6.16 |
| Raises overlap | 2.11; 3.06 | 2.21; 3.25 | 4.44; 5.45 | 4.83; 5.97 | 4.91; 5.93 |
| No wait for a follower that was late | 2.11; 3.06 | 2.21; 3.25 | 4.39; 5.42 | 4.82; 5.96 | 4.79; 5.87 |
| A reload replaces the round | 2.11; 3.06 | 2.21; 3.25 | 3.18; 4.21 | 3.36; 4.36 | 3.40; 4.53 |
| No lease between an early recall and the apply | 2.11; 2.26 | 2.21; 3.25 | 3.18; 3.21 | 3.36; 3.37 | 3.40; 4.53 |
| Early recalls up to 1,024 pending proposals | 2.11; 2.26 | 2.21; 2.26 | 3.18; 3.21 | 3.36; 3.37 | 3.40; 3.41 |

Real processes on one busy machine, behind a switch with a round trip of 6 ms, with one follower stopped for 30 of every 40 ms. `hot-directory` on 4 mounts, two alternating runs:

| | 0.7.0 | After |
|---|--:|--:|
| A mutation, median; p99 in ms | 31.5; 51 and 33.6; 89 | 18.3; 40 and 18.7; 47 |
| Creates/s | 112 and 95 | 151 and 148 |

Beside 40,000 operations/s and with even followers, that machine was too busy for a comparison: 2.7 and 3.5 loaded round trips after, and 2.9 before.
On loopback the peak of `mix` was 95,000 and 130,000 operations/s, against 129,000 and 103,000, which also shows only the noise.

## The reload

The round after a raise guards against a [late raise](consensus.md): a holder rolls back, a candidate reads the old watermark, and the raise lands afterwards.
A candidate also writes its claim. So if both read the LUN after their write, one finds the other, as in Dekker's algorithm. The leader then steps down, or the
candidate is behind the watermark. Two halves of two witnesses do not intersect, so two witnesses keep the round. So does a transition.

Spin searched two terms with two rollbacks of any replicas completely, and found no error: 29.5 million states with a change of the flag, 27.8 of the witnesses, 6.3 for an added voter and
10.8 for a removed one. It finds a lost entry without either reload. A first model with each reload as a step of its own had nine times the states, and no error with one rollback. The reload is
now atomic with its write, which only allows more.

Reading all slots would have cost each witness 256 KiB per raise, or 128 MB/s. A claim therefore overwrites one block with a random number after its slot, and a raise reads the slots only if that block has changed.
The block holds no term, because a late write of an older claim would lower it.

**Costs.** A witness gets up to four times the writes while a follower is late, and a read of 4 KiB after each. An election that has read the watermark has one more write and read.
Below a round trip of 1 ms the round is cheaper than the read, and stays. A raise without a known path called all block servers, which overlapping would have multiplied. It now omits those that list no such LUN.

## What remains

**With a slow follower the goal is missed: 3.2 to 3.4 round trips.** A majority must hold an entry before the watermark may name it.

| Option that was not built | Why not |
|---|---|
| Raise while the entry is replicated: 2.2 round trips | After a power loss that empties the leader's directory, no log reaches the watermark. Ignoring such a raise would lose a commit when both holders roll back |
| Commit on a majority while the flag is set | The same loss |
| Assume that a restarted replica does not vote for some time | Durability would depend on clocks |
| The follower raises, and the witness answers the leader: 2.7 to 2.9 by counting | Safe for three voters. Each follower needs paths to the witnesses and the leader's durable index, and the witness a new call |
| Witnesses that store the entries | A second log, on the array |

On separate machines the raise is slower than the network: 3 to 4 ms on an idle array, 7 to 19 ms under `farm`, and 28 to 51 ms with eight times its threads. It shares the server's link and disk
with file data, so there the slow follower often answers first. A leader with 33% of steal time had a commit of 13.7 ms, because each of its wake-ups is late.
Beside 40,000 operations/s such a leader spent 4.3 ms outside the commit, in the hand-offs to its readers and connection groups. One thread could not carry that load, so they stay.

## Round trips in sequence

From a trace of a mount's requests. A mutation counts as two, and the array's round trips are left out.

| | Before | After |
|---|---|---|
| A frame of `farm` | 1 to 3 lookups of the hot directory, `unlink`, lookup, create, commit, and for every fourth a lookup and `rename`: 9 to 11 | 8 |
| A page of an extent map, which a striped frame needs once | A query with a heartbeat round: 2 to 2.5 | 1 |
| A file of `studio-farm`'s setup | Lookup, create, commit: 5 | 4 |
| A file of its cleanup | `unlink`: 2 | 2 |
| A directory of its cleanup | Three listings, `rmdir`: 5 | At most 3 |

The column "After" follows from the changes below, whose tests count the queries. Close reports, prefetched grants and compaction plans are in the background.

- A mutation's reply lists its directory up to 64 entries, and after a removal if it is empty. Together with the prefetch of directories, three mounts sent 130 instead of 3,914 queries in `studio-farm`.
  At 6 ms, its setup took 18.2 instead of 22.4 s, and its cleanup 11.5 instead of 12.4 s (single runs).
- The permission lease of a hot directory also answers its LOOKUP, except in `stat` and `rename`.
- A page of an extent map is fetched under the cache lease, unless a read has failed.

**A mount cannot have two mutations in flight in one directory.** The kernel holds the directory's lock exclusively from the LOOKUP until the reply to CREATE, UNLINK or RENAME, and P1 forbids
a reply before the commit. `FUSE_PARALLEL_DIROPS` only covers lookups and listings. So a mount removes at most one file per two round trips in a directory.

In a large directory, the LOOKUP before a create stays. Answering "absent" without a query would make each `open(O_CREAT)` of an existing file a lost race. The rename of a directory that was just filled waits up to
112 ms for the kernel's entry to expire, which was 8% of a package's publication.
