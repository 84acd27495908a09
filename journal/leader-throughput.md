# Throughput and latency of the metadata leader

## Problem

The targets are 300,000 cold lookups/s, 100,000 durable mutations/s, 330,000 operations/s from 1,000 members, and
twice MooseFS's 3,746 creates/s in `hot-directory`. `arenafs-member-bench` first measured 52,000 lookups/s and
34,000 mutations/s, and `hot-directory` made 978 creates/s.

Two 32-core EPYC virtual machines were used, with the logs on one ext4 disk and the array on tmpfs. The *shared*
one ran other builds and tests, so its figures are single runs that vary by up to a half. Only the *quiet* one's
figures are three alternating runs. The two never compare. Other work on the tables, the event loop and the
client's cache went on at the same time, and is part of the quiet machine's totals:

| Quiet machine | `541d7ed` | `eda7180` |
|---|---|---|
| Cold lookups/s | 86,046, 105,692, 101,883 | 367,326, 356,528, 345,032 |
| Mutations/s | 55,786, 56,301, 55,699 | 82,390, 77,833, 72,214 |
| `hot-directory`, creates/s | 1,274, 1,276, 1,243 | 2,456, 2,531, 2,382 |

## One create in `hot-directory`

A preloaded library recorded the system calls of all processes. Before the changes, one file cost:

| Serial step | Cost | Change |
|---|---|---|
| GETATTR and LOOKUP of the unleased directory, and LOOKUP of the name: 5 queries in all | A heartbeat round each | None under a valid cache lease |
| CREATE | A log sync, then a recall of the creator's own absent name | Recalls leave with the proposal. Absent names in a hot directory are not leased |
| FSYNC | A log sync, then a recall of the writer's own attributes | The same early recall |
| FLUSH | A log sync that only released the write lease | The first `fsync` releases it |

**Queries without a heartbeat round.** A leader lease would need a new assumption about clocks. But a member with
a valid cache lease may already answer from its cache, because no later leader reveals a mutation before that
lease ends or the member has a new session. A miss that begins under the same lease is as current, so the member
says so, and the leader answers if the session is its own. The reread after a checksum mismatch still takes a
round, so I7 needs no clock. In one run, 47 queries of about 20,000 took one.

**Early recalls.** `cache-leases.md` rejected recalling before the proposal *instead of* at the apply. As a hint
beside it, it needs no new state: the mutation inherits the keys' barriers. 63 of 13,466 commands still waited for
a recall. The hint is skipped behind 64 proposals, where it only costs lookups.

**The release.** Not waiting for it in `close` was the first idea. A node that died just then would have been
listed with a failed close, and have blocked other writers for 6 s. Releasing with the first `fsync` has no such
window and saves the log entry too. A program that syncs repeatedly pays one more acquisition per handle.

These three together took the shared machine from 978 to 1,504 creates/s. Removing each in turn was tried only on
a saturated machine, where the noise exceeded the differences. The next trace showed the leader's one
thread half busy with sends of 28 µs each, which the event loop's helper threads now make (`threading.md`).

**What stops it.** The kernel holds the directory's lock from LOOKUP to the reply to CREATE, and likewise for
UNLINK. In the steady state, 7,500 creates/s on 8 mounts therefore leaves 1.07 ms for two durable commits and
five other requests. One commit takes 1.3 to 1.7 ms. A sync takes 150 µs alone and 290 µs beside two others on the
shared machine's disk (330 to 460 µs in the cluster), an entry first waits for the write in progress, and it needs
the slowest of three replicas. Acknowledging a create before it is durable would break P1 and P2.

| Tried or considered | Result |
|---|---|
| O_DIRECT and O_DSYNC for the log, in a test program | 124 to 150 µs against 147 to 170 alone, and no gain with three writers. Not built |
| Two log writes in flight | Six writers took 340 to 460 µs each, which uses up most of the gain, and a torn record could be followed by a valid one. Not built |
| Eight appends in flight instead of four | A trace showed entries waiting for the window. It had no measured gain of its own, and `dd8150a` restored four. The quiet figures above had eight |

## Throughput

The profile was flat, and made of cache misses of 150 to 250 ns: a lookup took 20 µs and a mutation 28 µs.

| Change | Shared machine, before and after |
|---|---|
| Holders in flat tables, and no heartbeat round (with huge pages for the heap) | Lookups 52,000 to 72,000/s |
| Batches of queries on helper threads, and mutations without a task (with the helper threads for socket calls) | Lookups 72,000 to 122,000/s, mutations 36,000 to 45,000/s |
| The paged tables of `state-store.md` | Lookups 174,000/s, mutations 50,000 to 58,000/s |
| The poller keeps its core during log writes | Mutations 58,000 to 61,000/s; 1,000 members 33,000 to 41,000/s |
| An arena for retry records, and prefetched holders | Not measured. They were about 3% and 5% of the profile |

**Holders.** The node-based maps took 13% of a lookup. A slot now has 16 bytes: a 12-byte digest and a token.
`cache-leases.md` rejected 64-bit hashes because a collision loses a holder. An inode's number is stored exactly,
and a name as 95 bits of SipHash under a secret key: with 8 million keys and 100,000 changes a second, that is
one collision in about 10^9 years. A session's end only drops its token, and shards are swept as they grow. The
limits rose to 1 million keys per session and 8 million in total. At first every shard became due at once after a
mass exit, and 256 additions took 88 ms. Paced, they take 1.6 ms. A leader was once deposed when 128 members left
after creating 9 million files. This is the suspected cause, but that run was not repeated.

**Batches of queries.** A helper thread parses 16 queries and reads the state, the lock holder checks and records
their leases, and a helper encodes the replies. The applier waits for the reads in progress, and new ones wait for
it. Anything unusual goes to the ordinary handler, so every error has one source. A reader-writer lock with
validation afterwards was rejected, because the applier would block while it holds the process's lock.

The batches need spare CPUs. With about 30 of the 32 cores busy with other work, three runs gave 37,000 to 62,000
lookups/s with them and 65,000 to 81,000 without, probably because a preempted helper holds up its batch.

**Mutations without a task.** A mutation left seven coroutine frames waiting, which were cold when it was applied.
Now it leaves one element of a queue, and its reply is encoded during the apply.

**The poller's core.** A disk call hands the tasks to another thread, with a cold cache. Passing every log write
to a pool instead made the leader's write cycle 1.15 ms in `hot-directory`, from two wake-ups for each call. So
the pool is used only above 256 tasks per two calls.

**Wrong guess: huge pages for the whole heap.** On the quiet machine, `MALLOC_CONF=thp:always` gave 302,000 to
375,000 lookups/s against 324,000 to 374,000, and 64,000 to 79,000 mutations/s against 64,000 to 86,000.

**What stops it.** At 58,000 mutations/s the lock holder spent 24% in the state machine, 17% on recalls, reclaim
and replies after the apply, 12% in system calls, 9% on receiving and proposing, 8% on reclaim's timers and
reports, and about 8% on copies of log entries. No part is large, and a follower alone takes 7 to 9 µs of CPU time per
mutation, against a budget of 10. With 1,000 connections and one request per segment, an operation takes 24 µs,
because each connection's buffers, frames and session are cold on each of its four visits. 330,000/s needs
connections that are owned by other threads, and an apply that runs beside the lock. The next section builds the first.

## Connection groups

**The mix was wrong first.** A worker removed no file in its first four frames, so short runs had 16 to 18% of
mutations instead of 22%, and almost no reclaim. Now only the first frame lacks a remove. With that mix, 1,000
members reached 68,000 to 95,000 operations/s, not 153,000.

**Design.** A mount's connection joins one of seven groups, each with its own epoll descriptor. A group's task
alternates between an *exchange*, which runs without the lock, and the dispatch of the requests that it received.
The exchange encodes and sends all queued replies, reads the ready sockets, and splits and checksums the frames.
The two sides swap whole vectors, so they need no lock, and the simulation runs the same code.

| Option | |
|---|---|
| Threads that own their connections, with mailboxes | Two more wake-ups per request on a lightly loaded leader. Not built |
| The sockets stay in the poller's epoll descriptor | The lock holder would still pay for each event. Not built |
| **Exchanges that run on the poller or on another thread** | Light load takes no wake-up, and batches grow with the load |

Single runs of 4 s over 500,000 files, each step on another quiet machine, so differences below 10% mean nothing:

| Per second | Mutations | Mix, 120 | Mix, 1,000 | Lookups | p99 at 40,000/s |
|---|--:|--:|--:|--:|--:|
| Groups, and paced reclaim requests | 83,000 | 149,000 | 98,000 | 256,000 | 10.4 ms |
| With the changes below (`da0d221`) | 102,000 | 196,000 | 174,000 | 476,000 | 4.0 ms |

**Wrong guess.** The groups alone were expected to double the rate of 1,000 members. Their profile showed the
following costs. The changes were not timed one by one, so each has only its share of the lock holder's samples.

| Cost | Change | Share before and after |
|---|---|---|
| Batches made tasks few, so the rule of 256 tasks no longer kept the poller on its core | `ParallelLoad` decides from the rate of parallel work | 26 to 61 changes of thread in 1.5 s (shared machine); 0 to 8 (quiet) |
| At 40,000/s, a few helpers made all sends, and the log's messages probably queued behind them | Under load, a spinning pool thread takes each call | The open loop's median: 2.1 and 0.43 ms, for 4 more cores |
| Comparing digests called `memcmp`, and a second holder took three dependent cache misses | Inline comparison, lists by index, prefetches in stages | 43% of 3.2 µs and 40% of 2.1 µs per lookup |
| Hot keys and barriers were keyed by strings | One digest per key serves all tables | 4 to 7% and 1 to 2% |
| Three copies of each log entry, with three allocations each | The entries' memory is reused | 8% of a mutation before |
| A pass applied 256 entries but proposed more, so 4,096 permits ran out and mutations became tasks | 1,024 entries per pass | Part of the gain of 1,000 members |
| With 1,000 members, nearly every remove caused two polls | 24 members are asked per tick, each about all of its inodes | By calculation; it was in both steps |
| Two B-tree searches for the sender of each request | Hash tables | 2.7% and 1.8% |

The final comparison, in the order of its runs, over 100,000 files. It includes `8ef16c5`, which moves `io_submit` (3%) to
the pool. The last column is the time that the virtual CPUs waited for the host, relative to their CPU time.

| | Mutations | Mix, 120 | Mix, 1,000 | Lookups | `hot-directory` | Waited |
|---|--:|--:|--:|--:|--:|--:|
| `0bfa638` | 59,526 | 85,590 | 68,683 | 272,203 | 2,101 | 14% |
| New | 70,873 | 152,323 | 163,484 | 311,122 | 1,912 | 16% |
| `0bfa638` | 59,813 | 100,036 | 68,481 | 270,956 | 2,255 | 15% |
| New | 88,461 | 231,301 | 213,768 | 378,378 | 3,516 | 0.5% |
| `0bfa638` | 80,926 | 131,611 | 94,772 | 370,829 | 3,554 | 2% |
| New | 107,618 | 233,620 | 223,928 | 500,084 | 3,703 | 0% |

| Tried | Result |
|---|---|
| Encoding the replies to mutations in the exchange too | Mix −1, +3 and +3%; mutations +8, −9 and +1%. Dropped |
| Huge pages for the whole heap, again | Mutations +3%, mix −7%, in one run |

**A saturated machine.** Over 3 million files, `2038502` ran three times on the shared machine at a load average of 72 to
83, without an error or a fence. The medians were 57,000 mutations/s, 84,000 and 76,000 operations/s from 120 and 1,000
members, and 133,000 lookups/s. The open loop held 40,000/s at a p99 of 48 to 119 ms. So the targets need spare CPUs.

**The load generator is not the limit** of the closed loops: its 12 event loops took 1.6 to 8.8 cores while the lock
holder ran 94 to 100% of the time, and polled for about a tenth of that in `mutations`.
It does add to the open loop's p99, which was 6.6 ms with 4 event loops.

**What stops it.** 330,000/s allows the lock holder 3.0 µs per operation, and it takes 4.5. In the mix on the shared
machine, its samples were: the state machine 14%; recalls, leases and replies after the apply 12%; receiving and
proposing 14%; the leases of queries 10%; wake-ups 4%; the log's copies and messages 7%; polls and reclaim 6%; and
most of the rest system calls, which it makes itself without a spare CPU. On the quiet machine no function exceeds
4% with 1,000 members. Two designs could remove a third of that, and neither was built:

- An apply beside the lock. Every handler reads the state, and none may see a mutation before its barriers exist (I8), so
  each would have to wait for the batch.
- Sessions and holders in shards that the queries' threads update. That removes at most the queries' share.

## Overload

Each connection could put 32 requests into each pass of the ready queue, so 1,000 busy ones could delay a renewal
by 32,000 requests. Such connections now take turns: at first 32 in a pass, and now 256 requests per exchange.

That was not enough. With 64,000 lookups in flight on the shared machine, renewals were late, the queries needed
heartbeat rounds, and one round resumed them all. The leader stepped down, and the rate was 32,000/s. With at most
1,024 queries waiting for a round, the same load kept its leader at 79,000/s.

With connection groups, on the shared machine at a load average near 100, the same load ran at 130,000 to 166,000/s,
and 16,000 mutations in flight at 42,000 to 48,000/s, without a fence or an election.

## A leader that no mount reaches

Its followers still answer it, so it kept its term. Handing over whenever all members are silent would circle
for ever while they are dead, and restart the fence timers each time. A mount probes the other replicas only while
the leader does not answer, so that is the evidence: when most members have been silent for half a lease, the
leader asks each follower how many mounts keep probing it, and hands over if they outnumber its own.

## The figures of version 0.1.0

```sh
scripts/build.sh arenafs arenafs-bench arenafs-member-bench
sudo tests/member_bench/measure_rates.py --files 100000 --duration 2
```

Three runs of 2 s each over 100,000
files: median (range). One 32-core EPYC (Zen 3) virtual machine with Linux 6.18 ran the three replicas, the block
servers, a scrubber and all members, over loopback TCP. The three logs share one ext4 disk, with fsync on. **The array is a
tmpfs.** The host withheld CPU time in five of the six runs, up to 16%, which widens the ranges. No run had an error,
a wrong result or a fence.

| Load | Members × calls in flight | Per second | Mutations | Cache hits/s, apart |
|---|---|--:|--:|--:|
| Cold lookups | 64 × 32 | 378,000 (311,000 to 500,000) | 0% | 59,000 |
| Durable mutations | 64 × 32 | 88,000 (71,000 to 108,000) | 100% | 0 |
| Mix | 120 × 16 | 231,000 (152,000 to 234,000) | 22% | 26,000 |
| Mix | 1,000 × 8 | 214,000 (163,000 to 224,000) | 21 to 23% | 23,000 |

**Open loop.** At 40,000 operations/s of the mix from 120 members, the p99 is 4.0 ms, and the
median 0.43 ms. That is one run of 4 s over 500,000 files, on the same machine type.

### Over 9 million files

```sh
sudo tests/member_bench/measure_rates.py --files 9000000 --extents unwritten --runs 3 --duration 2 --cases studio mix-120 mix-1000
```

On another such machine, with the scrubber paused: median (range) of three runs. 22% of the operations
are mutations. At this size, a random lookup [costs more](../docs/sizing.md#the-state-machine-alone).

| Load | Measured | Cache hits/s, apart |
|---|--:|--:|
| Mix, 120 members, per second | 122,000 (115,000 to 156,000) | 13,000 |
| Mix, 1,000 members, per second | 141,000 (138,000 to 149,000) | 16,000 |
| Open loop at 40,000/s, p99 in ms | 8.6 (6.4 to 38) | 4,500 |
