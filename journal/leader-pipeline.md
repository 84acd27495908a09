# Request steps outside the leader's lock

## Problem

The target is 330,000 to 500,000 operations/s of the mix from 1,000 members, which leaves the holder of the process's lock 2 to 3 µs
for each. Before this change it parsed each mutation three times, ran the queries of its prefetched keys, encoded its reply, recorded
every query's leases, and encoded checkpoints.

## Design

`StateReaders` alternates between readers and the applier, as the batches of queries already did. A reader now does all of this:

| Step | What made it possible |
|---|---|
| Admits a query, records its leases and encodes its reply | `HolderIndex` has a mutex per shard. The maps of members change only in commands, so only their fields are atomic |
| Parses a mutation, releases its dropped keys and serializes its command | The lock holder appends the header, since a parser merges concatenated messages |
| Adds the prefetched keys to a mutation's reply, and frames it | The same concatenation |
| Copies the rows of a checkpoint's chunk | Their serialization follows as no reader, so it delays no command |

Three races needed an argument:

- **An early recall beside a reader.** The reader takes the notice sequence before it adds the holder. If the recall finds that holder, its sequence is
  higher, and the member does not cache the reply. Otherwise the mutation's application finds it.
- **Reclaim beside a reader.** A timer takes the holders of an unlinked inode at any time, so a result with such an inode goes to the handler.
- **An overflow.** A reader cannot end a session. It marks it, and the next tick, within 25 ms, ends it.

The applier did not wait for readers after it had read entries from the disk. That was harmless while only a leader had readers.

| Option that was not built | Why |
|---|---|
| Connection groups that run queries under a reader-writer lock | It saves the lock holder's 0.4 µs of dispatch and replies per operation, but the applier would spin for a preempted reader |
| A counting filter of keys with barriers, instead of a shared mutex | One more structure to keep in step with the map |

## Restart checks

The checks of entries, inodes and file data each run in up to 16 parts, by pages of their tables. A sum over a whole table
(slices without an inode) became a lookup per row. The checks of space and of directory totals need sums, and remain one task each.

## Measurements

32 quiet EPYC cores, 1.5 million files, array on tmpfs, `mix --members 1000 --workers 8`, single runs of 5 s.

The first version made 139,000 and 154,000 operations/s, with 26 to 28% of mutations. No setting changed that by more than the
difference between those runs: 4 or 12 connection groups instead of 7, 8 readers instead of 16, batches from 4 or from 40 calls on.
The lock holder was busy 93% of the time, at 6.7 µs per operation:

| State machine | Coherence and reclaim at the apply | Parse at the apply | Dispatch, propose, reply | Raft | Polls, renewals | Timers, scans | System calls |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 2.3 | 1.0 | 0.2 | 0.7 | 0.6 | 0.6 | 0.3 | 0.6 |

**Wrong guess.** An earlier profile put the state machine at 0.9 µs, and promised twice the rate. `perf` had cut the stacks of `apply_mutation`, whose
frame holds a 2 KiB arena, so its samples were not counted under the lock.

### Against the previous version

Another such machine, 500,000 files, single runs of 5 s in this order. The open loop makes 40,000 calls/s from 120 members. The last four rows of the
new version used temporary switches for `kLoadedSpinDuration` and `kMaxPooledShortCallCount` of `event_loop.cc`, which are 500 µs and 12.

| | Mix, 1,000 members | Open loop: median; p99 in ms | Open loop: the leader's cores |
|---|--:|--:|--:|
| Previous | 131,000 | 0.39; 7.6 | 6.2 |
| New | 146,000 | 0.39; 6.1 | 6.0 |
| No spin | 160,000 | 1.20; 8.5 | 2.6 |
| 60 µs | 132,000 | 0.89; 8.7 | 3.5 |
| 60 µs, no pooled short calls | 150,000 | 0.42; 8.0 | 2.3 |
| 200 µs, no pooled short calls, batches from 40 calls on | 131,000 | 0.67; 8.0 | 2.6 |
| Previous | 128,000 | | |

The mix gained between nothing and a quarter, about 11% on average, and the new version's runs differ by more than that. The steps that left the lock had been a
third of its time, so much of that cost seems to have returned as misses on cache lines that readers had touched. That was not measured: these machines have no counters.

In the open loop, `sched_yield` of idle pool threads took 3.8 of 6.3 cores. The cause of its p99 was not found.

## What stops it

The state machine takes 8 µs per mutation, and the mix has 26% of mutations, not 22%. With the effects of a command, the applier alone takes 3.5 µs per
operation, which bounds the rate at 285,000/s on this machine even if nothing else used the lock. The profile is flat. The next steps, none of which is built:

| Step | µs per operation that it addresses |
|---|--:|
| Apply beside the lock. Handlers read the state after any suspension, so the scheduler would have to hold them back, and run only Raft and the connections | 2.5 would overlap with the rest |
| Retry records in a ring per member, whose bytes are also the reply | 0.8 |
| Prefetch the holder shards and the rows of the next commands | 0.6 |
| One encoded batch for the log and both followers | 0.4 |

Caches that survive a leader change, and the eviction of single leases, are not built either. The leader keeps only digests of names, so it cannot
recall one by itself: the member has to choose the keys and report them, and also the inodes that its kernel has forgotten.
Instead, the limit on all members' keys now grows with the replica's memory.
