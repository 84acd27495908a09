# Version 0.8.0 at full size, on separate machines

## The questions

One machine can imitate uneven links and delays, but not 120 clients that each have their own two cores. So:

1. At a fifth of the size: where does a mutation's time go on real machines, and do the changes of placement and prefetching gain there what they gain on one machine?
2. At the size of [the first table](full-size-0.6.0.md): how do 0.6.0 and 0.8.0 compare on the same machines, and what breaks past the peak?
3. At a fifth again: do the new rules for flushes and commits keep acknowledged data through real power losses? This question was written down after its run.

The full size took 265 core-hours, and the three small clusters 36.

## The goals

| Goal | 0.6.0 | 0.8.0 | |
|---|--:|--:|---|
| Warm `farm` at 78% of TCP, beside 40,000 store operations/s | 49% | 79 and 76% | At the goal within the noise, if a run repeats earlier reads, as in the first table. With other tiles and no store load: 76%, against 39% |
| Cold `farm` at 75% of the warm frames/s | 62%; 43% of a repeated run | 64%; 57% | **Missed.** In GB/s it is 81% |
| Cold jobs in 1.5 times the warm time, by the median job | 1.7; library 1.5 | 1.35; library 2.8 | Met for a plain mount, **missed with the library**, whose cold job still fell from 5.1 to 1.1 s |
| Under 1% written twice | Up to 3.8% | 0.39%, about the size of the checksum tables' padding | Met |
| A mutation in 2.5 round trips | 18 to 39 ms at 3 to 5 ms | 11 to 29 ms at 4 ms | **Missed.** 2.7 when no replica is slow |
| 8 times the threads beside a saturated store: 90% of the warm frames/s; slowest frame within 3 times the median | 138%; 2.8 | 72%; 2.9 | **Rate missed**, in one run. Without the store's load: 105%; 3.7 to 5.2 |

## Method

The layout is that of the first table: 3 replicas and 2 load generators of 8 cores, and 96 block servers and 120 clients of 2 cores. [Sizing](../docs/sizing.md#120-mounts-on-separate-machines) has the rest.
Both versions ran on the same machines, each with its own volume of 9 million files, and one was idle while the other was measured. The order was 0.6.0, 0.8.0, three times.
Plain TCP carried 30.1, 29.8 and 30.0 GB/s before the three runs of 0.8.0: 0.10, 0.33 and 0.44 on a server (least, median, most).

0.8.0 is `c69b5bf7` without its parent, which removes an unused field. Later commits [restored two promises](write-path.md) of placement and flow control, which the simulation shows as neutral. They were not measured here.
A first run of an earlier build, which still [purged the trash early](bug-slow-lun-purges-trash.md), gave 296, 460 and 536 frames/s for the first three rows of `farm` below.

The first table's driver gave every run the same seeds, so its warm `farm` repeated the reads of the cold one. Here each step has new seeds, unless it says *repeated*.

## All runs

| `farm` | 0.6.0: frames/s | GB/s | Slowest, s | 0.8.0: frames/s | GB/s | Slowest, s |
|---|---|---|---|---|---|---|
| Cold | 125, 143, 149 | 6.6, 7.8, 8.5 | 17, 19, 12 | 309, 302, 293 | 18.5, 18.6, 17.6 | 7.4, 7.1, 7.2 |
| Warm | 234, 201, 232 | 11.8, 10.1, 11.6 | 8.0, 10.4, 8.3 | 466, 479, 473 | 22.5, 23.2, 22.8 | 5.0, 6.2, 4.5 |
| Repeated | 356, 293, 335 | 15.8, 12.7, 14.8 | 7.7, 9.6, 7.9 | 528, 552, 522 | 24.0, 25.3, 23.6 | 3.8, 4.9, 4.9 |
| Repeated, with store load | 354, 276, 347 | 15.3, 11.3, 14.8 | 7.5, 11.4, 11.6 | 542, 527, 512 | 24.5, 23.8, 22.8 | 3.8, 4.3, 3.4 |
| Its store operations/s, in thousands | 41, 36, 42 | | | 25 (a load generator failed), 44, 43 | | |
| 32 threads | 326, 335, 335 | 14.2, 15.9, 14.6 | 35, 37, 31 | 480, 495, 510 | 23.3, 22.9, 22.9 | 24, 33, 24 |

| 480 jobs at once: the median job, in s | 0.6.0 | 0.8.0 | Queries: 0.6.0; 0.8.0 |
|---|---|---|--:|
| Cold | 7.3, 5.9, 4.6 | 1.8, 2.5, 1.9 | 109,000; 4,200 |
| Warm | 3.6, 3.6, 3.0 | 1.3, 1.4, 1.4 | 69,000; 3,700 |
| Cold, library | 6.1, 5.1, 4.8 | 1.4, 0.9, 1.1 | 130,000; 2,300 |
| Warm, library | 3.4, 2.7, 3.4 | 0.4, 0.4, 0.6 | 33,000; 2,400 |

| Single runs | 0.6.0 | 0.8.0 |
|---|--:|--:|
| 32 threads beside a saturated store: frames/s; median and slowest frame; store operations/s; the leader's steal | 320; 8.8 and 25 s; 92,000; 3% | 340; 8.4 and 24 s; 55,000; 20% |
| `stream`: GB/s at the servers; written twice | 11.9; 3.3% | 17.9; 0.3% |
| `hot-directory`: creates/s; the leader's steal | 1,324; 37% | 4,050; 5% |
| The saturated store alone, operations/s, twice | 183,000 and 158,000 | 92,000 and 167,000 |

In the run with 92,000, one of the two load generators made a fifth of the other's operations. So a lower capacity of the store is not shown, and not excluded.

## Where the time goes

The third run of 0.8.0. The columns mean what they mean in the first table. A limit divides the array's bytes by 30 GB/s; that of the jobs is the first table's.

| | Cold jobs | The same, library | Cold `farm` | Warm `farm` | 32 threads |
|---|---|---|---|---|---|
| Took; limit | 4.9; 0.3 s | 2.7; 0.3 s | 16.5; 8.2 s | 14.5; 10.2 s | 25.8; 16.4 s |
| Half, 90% and all had finished | 1.9, 2.8, 4.9 | 1.1, 1.5, 2.7 | 13.2, 14.0, 16.5 | 12.8, 13.3, 14.5 | 20.0, 21.5, 25.8 |
| Threads running | 20% | 12% | 4% | 6% | |
| Their waits | `open` 30%, `stat` 26%, reads 16% | Reads 47%, `getxattr` 22%, `open` 17% | Textures 40%, plate 18%, writing 15%, reading back 10% | Writing 26%, textures 24%, reading back 17%, plate 9% | Writing 31%, textures 15%, `stat` 13%, `unlink` 11% |
| Query; mutation, p50 and p99 in ms | 12, 72 | 21, 94 | 7, 125; 18, 78 | 5, 46; 29, 94 | 13, 91; 44, 159 |
| Array read; write | 6, 56 | 6, 121 | 27, 351; 34, 189 | 31, 196; 43, 196 | 53, 438; 71, 322 |
| Clients: CPU (daemon); steal | 48% (31); 8% | 28% (13); 10% | 50% (16); 15% | 56% (17); 16% | 57% (17); 20% |
| Servers: CPU (daemon); steal; disk | 10% (2); 9%; 1% | 12% (2); 8%; 1% | 47% (10); 17%; 9% | 56% (13); 20%; 14% | 53% (12); 21%; 15% |
| Links, of TCP | 1% | 2% | 59% | 76% | 76% |
| The busiest server's reads | 7% | 7% | 2.8% | 2.1% | 2.4% |
| Leader: CPU; disk | 18%; 4% | 21%; 2% | 31%; 18% | 33%; 23% | 35%; 25% |
| The last 12 clients: steal | 38% | 39% | 30% | 33% | 37% |

## What stands in the way

- **Bandwidth: the machines are busy.** Plain TCP itself stops at 49 to 59% CPU and 18 to 26% steal. `farm` now reaches the same figures, and 8 times the threads move no more bytes.
  In a profile at a fifth of the size, the tunnel took 18% of a client and 30% of a server, and no function of arenafs over 2%. More frames need fewer bytes, or less CPU per byte.
- **Cold `farm`** moves 64 MB per frame, against 51 warm. The mounts fetch 22% more than the programs read. Tiles take 40% of the time, at 27 ms per read behind bulk transfers.
- **Job starts.** A plain mount is bound by the daemon's CPU for FUSE requests. With the library, a cold job waits for reads for 47% of its time, while a warm one now takes only 0.4 s.
- **Mutations.** With quiet followers, the leader's commit takes 5.4 ms and the mount sees 11.1, at a round trip of 4.2. With 60% steal on one follower, that one answers in 46 ms. The commit then needs the witnesses after the majority,
  and they take 17 ms on servers that bulk data saturates. [The rollback promise forces that order](mutation-round-trips.md). Beside a saturated store, a mutation takes 129 ms, and a frame has five in sequence.
- **The tail** is that of the machines with the most steal. The client with the frame of 33 s had 58%.

## What breaks

No call of a mount failed, and no byte was wrong or stale. No step had an election or a fence.

- **A load generator lost its leases** in two of four runs of 0.8.0, and in none of 0.6.0 (N386). In the first, its machine had 59% steal, and used 41 s of system time against 2 s of user time. Its 32 members each connect to 96 servers, and each name lookup starts a thread.
  I guessed that the burst blocked the event loop, and made a mount open 8 connections at a time. It failed once more after that, so the guess is unproven. A profile of a good run showed TLB shootdowns and spinning on locks.
- **The leader changed once** while both volumes were being filled at 47,000 mutations/s each, on shared disks. I did not find out why.
- **The scrubber's queue of new extents overflows**, because no scrubber ran. Whether one keeps up with 10,000 extents/s is not measured.
- **Restart of all processes**, with dropped page caches and no load: the mounts served after 23.3 s, and in a second restart a leader was elected after 20.0 s. There the slowest replica loaded its snapshot in 14.4 s, and the others in 7.
  On quiet machines before the series, a leader took 9.4 s, and 11.7 s with 0.6.0. All 122 mounts returned by themselves. The second restart was meant to have load, but my script started it too late.

## A fifth of the size

24 clients and 19 servers, single runs on the same machines, with plain TCP at 7.5 to 7.9 GB/s. The middle column has every change up to then except striping and the prefetch of small files.

| | 0.6.0 | Without striping | With it |
|---|--:|--:|--:|
| Cold `farm`, frames/s | 64 | 75 | 92 |
| Warm | 101, 83 | 108 | 116, 109 |
| Repeated | 119 | 116 | 134 |
| 32 threads; written twice | 120; 3.8% | 123; 0.0% | 121; 0.4% |
| Median cold job: plain; library | 2.3; 1.4 s | 1.4; 0.8 s | 1.5; 0.7 s |

0.6.0 already reaches 54 to 69% of TCP at this size, so most of the gain at full size comes from spreading data over many more servers. An array that is too large to stripe finely would see less of it.

### Power losses

`farm` ran at 3.2 GB/s beside 10,000 store operations/s, with recorded histories and acknowledged operations, half of them with the library. Unsynced writes were dropped. The servers had no standbys.

| Power loss of | Slowest recorded operation | GB/s in the worst 4 s |
|---|--:|--:|
| One block server, for 5 s | 0.8 s | 1.1 |
| One replica, for 8 s; then another | 1.2 s; 1.1 s | 3.2; 2.8 |
| All block servers, for 3 s | 4.3 s | 1.0 |
| All 47 machines | | Back to 1.8 within 6 s of the restart |

Afterwards 13,431 acknowledged operations, 1,143 frames, 6,428 deletions and three histories of 71,260 calls showed no violation.
The driver's `trash restore` of whole directories omitted 2,001 of 2,002 deleted files, because [the trash takes](../docs/trash.md#what-a-restore-omits) a file that one thread creates with `O_EXCL` and removes for temporary. Restored by their paths, all 2,002 were intact.

**Striping costs availability without standbys.** One of 19 servers took two thirds of the rate with it, because nearly every frame has an extent there.
