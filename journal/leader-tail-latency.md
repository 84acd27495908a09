# The leader's tail latency, and what bounds its rate

## Problem

At 40,000 operations/s the p99 was 6.1 ms on 6 cores, against a target of 2 ms on 3. The peak was 146,000/s, against a floor of 330,000.
All figures are from 32 quiet EPYC cores, with the array on tmpfs and the three logs on one disk. [The manual](../docs/metadata-rates.md) has the final ones.

## The spare segment

A record takes at least 4 KiB, so at that rate a replica writes several megabytes of log per second. Each 4 MiB, an append extended its segment
and wrote that many zeros, synchronously, and a commit waits for every replica.

| Option | |
|---|---|
| Smaller steps | Each step commits the file system's journal, so more appends would wait. Not built |
| Reusing old segments | The check for a torn tail needs zeros. Not built |
| Extending the last segment in the background | The appends' syncs would commit its allocations. Not built |
| **Another file, filled in steps of 128 KiB and then renamed** | One rename and one directory sync per 16 MiB remain |

Over 9 million files, during checkpoints, with a switch in one binary. The runs with it took 10 s, and each was followed by one of 7 s without:

| p99 in ms | With | Without |
|---|--:|--:|
| All calls | 10.9; 10.2 | 14.3; 12.7 |
| Creates | 14.7; 40.6 | 20.6; 23.7 |

The gain is about a fifth, from two pairs, and one stall of 131 ms reverses it for creates. It was not measured alone without a checkpoint.
With the [shorter spin](poller-sleep-and-bulk-calls.md), the p99 at 500,000 files is 2.8 to 3.2 ms, against 3.6 to 5.9 for `5520ea3`.

**During a checkpoint of 9 million files the p99 is worse than that of `5520ea3`:** 10.2 to 10.9 ms against 8.6 to 8.8. Lookups alone have
5.2 to 6.4 ms, against 4.5 to 5.2, so the disk does not explain it. The cause was not found. Lookups wait for the applier, which waits for a chunk's reader, and
the pool's threads now sleep sooner.

## Prefetching in the applier: no gain

The commit "Overlap the cache misses of a mutation" has this, and a later one removes it.

- Rows: at its start, a mutation prefetched the page of each table whose key it determines. Each table remembered two such pages, to skip the separators.
- Shards: the shards of all changed keys were prefetched before the first was locked.

One binary changed the variant every 4,096 commands, at the peak rate over 9 million files. Mean time of `apply_command`, over about 90,000 commands each:

| Neither | Rows | Shards | Both |
|--:|--:|--:|--:|
| 16.3 µs | 16.2 | 17.1 | 16.9 |

**Wrong guess.** A quarter less was expected, because 16 overlapping misses cost 18 ns each instead of 320. But a search already prefetches all keys of its
page, which are up to 64 cache lines, so it probably fills the core's miss queue by itself. These machines have no counters to confirm that.

## Profile and roofline

`perf` for 4 s at 153,000 operations/s from 1,000 members over 500,000 files, partly during a checkpoint. 1,857 of 6,071 samples are under the lock,
which is 93% of one core, or 6.1 µs per operation.

| Under the lock | Share | µs per operation |
|---|--:|--:|
| The state machine | 43% | 2.6 |
| Recalls, reclaim and the reply after each command | 13% | 0.8 |
| Parse, and the rest of the applier | 5% | 0.3 |
| Passing batches on, proposing, queueing replies | 7% | 0.4 |
| Dispatch of received requests | 4% | 0.2 |
| Wake-ups of the pool | 4% | 0.3 |
| Raft's copies and messages, and checksums | 7% | 0.4 |
| Timers | 3% | 0.2 |
| Polls, renewals and the rest | 14% | 0.8 |

No function exceeds 5%. The applier takes 61%, or 3.7 µs, so it alone allows 270,000/s. At 9 million files, 16.3 µs per command and 22% of mutations give 279,000/s.
The floor allows 3.0 µs for everything. So no step that moves work off the lock (3, 4 and 6 of the design, none of which is built) reaches it: the applier must also get faster, or
run on several threads. A mutation searches tables dozens of times, and the trash adds four insertions to each removal.

## Gaps in the measurement

- The load generator of `5520ea3` has no `--hot-share`, so its peak and its leader kill at 9 million files were not measured. Earlier, on another machine,
  about that code made 141,000/s there with uniform keys. That failure also ended the series after two of three rounds.
- The runs at 9 million files had the prefetching.
- The p99 by second around the leader's death, at 107,000 calls/s, in ms: 156, 154, 120, 114, 100, 1,645, 1,678, 1,596, 1,489, 1,245, 879, 451, 225, 220. The operations per second, in thousands:
  116, 109, 108, 109, 108, 62, 59, 115, 136, 129, 130, 115, 107, 110. About a second of work is lost, and a quarter of spare capacity needs six seconds to make it up.
