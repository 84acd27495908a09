# How written bytes travel

## Problem

On 221 machines, a write took 114 to 166 ms at the mount and 7 ms in the server, and mounts sent 9 to 25% of their bytes twice without a fault.

*Rig* below is one machine with a network namespace per role, behind a switch with a rate per link and a round trip of 4 to 6 ms. Other work kept its load
near 200, so its counts mean more than its times. *Separate machines* are 24 clients and 19 block servers with 2 cores each, in single runs.

## Repeated writes

A mount left a server whose rate stayed below a fifth of the best rate of the last 10 s, and then repeated all its pending writes. The best rate is a lucky
sample from before the mount's own link had a queue, and most of those writes were about to end.

The first change made the reference the median of the seven servers that answered last. Avoiding a server is separate from repeating its writes, which happens only if they need over 1.5 s more.
A write that makes no progress is still repeated after 2 s. These two changes were not measured apart.

| Written twice | Before | After | With striping too |
|---|--:|--:|--:|
| Rig, `stream`, servers of 12 to 55 MB/s | 9.8, 12.1% | 3.5, 3.1% | 0.3, 0.2% |
| Separate machines, `farm` with 32 threads (before is 0.6.0) | 3.8% | 0.0% | 0.4% |

The last column is the extents' checksum tables. Without striping, a 16 MiB extent on a link of 12 MB/s that several mounts share is stuck by this rule.

### If most servers are slow

A model that compared the manual with that of 0.7.0 found that the median hides a slow majority. No release had that bug.

New data now leaves a server below a fifth of the best recent rate. Its pending writes are repeated only if it has also stayed below a fifth of the median of the servers that are not slow,
because they would go there. The stricter ratio of a retry applies only after that second verdict.

The rules were switches in a development build, all with the limit of 1.5 s. *Left* counts pairs of a mount and a slow server, 9 s after the drop in the load of `SlowMajorityTest`, with one seed.
*Twice* is the share of repeated bytes in 20 s on saturated links with rates of 1 to 5, with three seeds: 12 mounts on 16 servers of 4 to 20 MiB/s, and 3 mounts on 4 servers of 12 to 60 MiB/s.

| Reference | Left: 3 of 4 slow | 12 of 16 | Twice: 16 servers | 4 servers |
|---|--:|--:|--:|--:|
| The median of the last seven | 0 of 9 | 13 of 36 | 0% | 0.2 to 0.4% |
| The best of 10 s, as in 0.7.0 | 7 | 30 | 1.5% (one seed) | 0.7% (one seed) |
| The best recent rate | 7 (at 10 s) | 33 (at 10 s) | 1.5 to 1.9% | 0.5 to 1.2% |
| The same, from each server's minimum over 2 s | 5 (at 10 s) | 29 (at 10 s) | 0.6 to 1.0% | 0.5 to 1.7% |
| The best recent rate, and the median of all for repeats | 7 | 30 | 0% | 0.2 to 1.2% |
| **The best recent rate, and the median of those that are not slow for repeats** | 7 | 30 | 0% | 0.2 to 1.2% |

Over five seeds, the chosen rule leaves 4 to 7 of 9 and 26 to 35 of 36, within one of the rule of 0.7.0 on each seed. The median leaves none of 9, and 13 to 30 of 36.
With the median of all, a lone mount repeated none of its stuck writes on three slow servers of four. With the chosen rule it repeats 24 MiB, as with that of 0.7.0.
In `UnevenServerTest`, the rule of 0.7.0 repeats 2.7 to 3.0% and the chosen one nothing.

Against the median, the chosen rule writes 5% more on those 16 servers and 1% less on the 4. A ratio of 5 is the threshold itself, so mounts do leave the slowest servers there, and one verdict on 4 servers repeats up to 0.4%.
Goodput exceeded that of the fast servers under every rule, apart from one period of 5 s at 16% with the median.
`arenafs-read-benchmark farm --mounts 12 --seconds 10 --round-trip-us 5000 --rate-percent 50` gives the same 267, 270 and 296 frames under both, and repeats nothing. The rig and separate machines were not measured again.

## Connections

Bulk transfers took four connections per server in turn, each opened on first use with two round trips and a cold TCP window. With 96 servers that is 960 connections per mount.
A mount now connects to all owners at its first transfer of each kind, and prefers one bulk connection. The gain of that alone was not measured.

**Wrong guess:** that further connections matter only on a fast path. `SlowServerLinkTest.FramesTakeAtMostThreeSeconds`, over 12 seeds:

| | Mean time of the move | Slowest frame: mean, and seeds over 3 s |
|---|--:|---|
| 0.7.0 | 13.77 s | 2.45 s, 1 |
| One connection unless the path is fast | 14.24 s | 3.06 s, 4 |
| Also the link's rate from delivered bytes | 13.57 s | 2.88 s, 3 |
| Also four connections at a latency of 150 ms to 1 s | 13.57 s | 2.40 s, 1 |

The server had counted replies when it queued them, so a slow link showed up to three times its rate. Cold connections had hidden that, by delaying the requests.
It now asks its sockets (`SIOCOUTQ`), at most every 50 ms and only those with bytes in flight. And a saturated link is shared by connection, so with one
connection a mount that has several frames pending falls behind. With the later changes of reads and placement, the same seeds give 1.2 to 1.9 s.

## The flush

The last write of an extent flushed only if the others had been acknowledged, which on a network is rare. It now flushes, unless it is small and would overtake them.
Each reply numbers its write, so the mount sees whether the flush has covered all, and else flushes again as before. The server needs no order and no wait for that.
On a path with four connections, a quarter to a half of the 16 MiB extents still needed that second flush.

## A queue on the mount's own link

With 16 grants, the windows of single servers allow over 32 MiB in flight. While its short reads are delayed, a mount now keeps 8 MiB of stripes in flight, apart from
those for lagging servers. A mount that only writes has no such limit, so a deep array loses nothing. Rig, `farm`, one simultaneous pair of runs per row, without and with the limit:

| Limit | 4 threads: frames; p99 of a write | 32 threads |
|---|---|---|
| Always 6 MiB | 304, 321; 841, 364 ms | 518, 551; 1,554, 453 ms |
| 8 MiB; a server lags from 250 ms per MiB | 276, 295; 815, 622 ms | 372, 358; 2,324, 2,712 ms |
| **8 MiB; it lags at three times the typical server's time** | 226, 228; 1,237, 518 ms | 416, 437; 2,160, 794 ms |

With the fixed threshold, the mount's own queue made every server lag, which lifted the limit. The gain in frames is within the rig's noise, and the latency of reads and queries hardly changed.
The cost: a mount whose reads wait for busy disks writes at most 8 MiB per write latency.

The windows of single servers keep their target of 0.5 s. Stripes are bounded before they reach it, and on a saturated array that queue is what lets a server share its disk equally.

## CPU time

On a link slower than the CPU, a receiver woke for every packet. It now sets `SO_RCVLOWAT` to the rest of a payload, with a timeout of 50 ms so that a slow link still shows progress.
[An earlier attempt](data-copies.md#what-failed) gained nothing, because on loopback a payload arrives at once. Rig, `stream`, 2.9 GB, array on a tmpfs. The second row also has
this version's first changes of reads and connections:

| | Mounts: CPU seconds; sleeps | Block servers |
|---|---|---|
| 0.7.0 | 6.6, 6.1; 33,700, 33,600 | 7.8, 6.3; 32,500, 34,300 |
| After | 3.3, 3.2; 15,600, 15,100 | 3.0, 3.5; 16,300, 17,100 |

On separate machines, the daemons' share of the CPUs did not fall. Their profiles are flat there, and the tunnel's thread is the limit.

With 32 threads, a write spent 180 ms inside a server there, whose CPU time doubled. ext4 holds the inode's lock during a buffered write, and the waiters spin. They also took
all 24 threads of the file, so reads had a p99 of 95 ms. A test program that writes 1 MiB at a time to one ext4 file, in kernel CPU seconds per GB for new and for rewritten blocks:

| | New | Rewritten |
|---|--:|--:|
| 1 thread, a sync per 16 MiB | 0.40 | 0.26 |
| 1 thread, a sync per MiB | 0.49 | 0.27 |
| 24 threads, a sync per 16 MiB | 1.45 | 0.68 |
| **The same behind a mutex** | 0.46 | 0.30 |
| `O_DIRECT`, 4 threads, a sync per MiB | 0.15 | 0.10 |

Such writes now wait on a mutex, at most eight at a time. The rig showed no difference. On separate machines, together with striping, the write took 73 ms and the reads' p99 was 7 ms.

| Rejected, and not in the history | Result |
|---|---|
| Taking turns as tasks, instead of a mutex | Each handover waits for the event loop. Rig: a p99 of 320 to 480 ms in the server, against 18 to 97 |
| Delaying a sync until the running writes have ended | Half the syncs, but 750 to 1,080 MB/s in the test program, against 750 to 1,580 |

## Open

- The remaining 73 ms did not reproduce on one machine, and their cause is unknown.
- Spinning is a few percent of a busy mount's samples on 2 cores. It was left, because no measurement here could show what removing it gains.
- With `tcp_slow_start_after_idle`, most stripes start with TCP's initial window. A socket cannot turn that off. Its cost was not measured.
