# Version 0.9.1 at full size, on separate machines

## The questions

The fixes since [0.8.0](full-size-0.8.0.md) changed write leases, the timeouts of uploads and the replicas' connections, and none has run on more than one machine.

1. With 120 clients and 96 block servers, does `farm` still reach its share of plain TCP, with under 1% written twice, and no failed call, election or fence?
2. With 9 million files and under load, how long after a power loss of all machines does the store serve (G21), does every mount return by itself, and is anything lost? The last series missed the restart under load.

## Method

`0f7a1db6`, in the layout of [0.8.0](full-size-0.8.0.md#method), with 8.6 million files, because the set-up reached my time limit. It took 243 core-hours. No older version ran beside it, and these hosts were faster:
plain TCP carried 37.8, 39.5 and 39.7 GB/s instead of 30. So the figures show what this version carries, and no gain. That commit has [an attempt](bug-stalled-disks-fail-close.md) that was later undone, and lacks the later fixes of page leases and loss reports.

Two earlier rounds are not in the tables. My script broke the first one's synchronization. The second had no store load, and began on an empty array: 331, 492 and 512 frames/s for the first three rows, while the servers' writes took 47 ms instead of 4.
Its step with 32 threads made only 343 frames/s, with 65% of the time in `write`. The array first became full during that step, and the trash was purged. I did not isolate the cause, and no later round showed it.

## The goals

| Goal | Measured | |
|---|--:|---|
| Warm `farm` at 78% of TCP | 72, 76, 75% | **Missed** narrowly. It is 27 to 30 GB/s |
| The same beside 40,000 store operations/s | 63, 57, 54%, beside 46,000 | **Missed.** The 21 to 24 GB/s are about those of 0.8.0, although TCP carried more |
| Cold `farm` at 75% of the warm frames/s | 76, 70, 72% | **Missed** narrowly |
| Cold jobs in 1.5 times the warm time | 1.4, 1.4, 1.5; library 3.3, 3.6, 3.9 | Met for a plain mount, **missed with the library** |
| Under 1% written twice | 0.4% in all 15 steps | Met |
| A mutation in 2.5 round trips | 19, 15, 13 ms at 4.9, 5.4, 4.8 ms | **Missed** |
| 8 times the threads: 90% of the warm frames/s; slowest frame within 3 times the median | 95, 94, 98%; 3.1, 3.2, 3.4 | Not run beside a saturated store |
| The store serves within 20 s of a restart of all machines | 18.6, 22.5, 19.6 s | **Missed** once |

| `farm` | Frames/s | GB/s | Slowest, s |
|---|---|---|---|
| Cold | 417, 431, 436 | 24.9, 25.6, 25.8 | 4.2, 4.5, 5.8 |
| Warm | 546, 613, 608 | 27.3, 29.9, 29.8 | 3.0, 2.4, 3.4 |
| Repeated | 590, 592, 582 | 28.4, 28.3, 27.7 | 3.1, 2.5, 2.6 |
| Repeated, with store load | 512, 482, 459 | 23.9, 22.4, 21.4 | 3.2, 3.1, 4.2 |
| 32 threads | 520, 578, 598 | 25.9, 28.0, 28.6 | 19, 18, 19 |

No call failed, and no byte was wrong or stale. No step had an election or a fence, also of the six load generators (N386).

## Where the time goes

The second of the three rounds. A limit divides the array's bytes by 39.5 GB/s.

| | Cold `farm` | Warm | With store load | 32 threads |
|---|---|---|---|---|
| Took; limit | 14.2; 8.3 s | 13.4; 9.8 s | 13.6; 7.5 s | 21.9; 13.4 s |
| Half, 90% and all had finished | 12.7, 13.0, 14.2 | 12.7, 13.0, 13.4 | 13.0, 13.2, 13.6 | 17.1, 18.9, 21.9 |
| Threads running | 7% | 8% | 5% | 4% |
| Their waits | Textures 31%, writing 19%, reading back 17% | Writing 24%, textures 22%, reading back 22% | Create, unlink and rename 33%, writing 29%, reading back 20% | Writing 35%, textures 14% |
| Query; mutation, p50 and p99 in ms | 9, 121; 14, 51 | 8, 45; 15, 49 | 30, 102; 66, 175 | 18, 90; 29, 99 |
| Clients: CPU; steal | 66; 10% | 68; 11% | 54; 7% | 68; 16% |
| Servers: CPU; steal | 54; 9% | 62; 12% | 51; 8% | 56; 13% |

**What stands in the way beside the store's load is a mutation's latency.** It rises from 15 to 66 ms, and a frame has five in sequence. The leader needs 7 ms for a batch and 18 ms for the majority, instead of 0.5 and 4.6, at 42% of its CPUs.
Without that load, the machines are busy, as [before](full-size-0.8.0.md#what-stands-in-the-way).

## Power losses of all 221 machines

Three in a row, 85 s apart, under 7 GB/s of `farm` and 40,000 store operations/s, with the library on half of the mounts. Unsynced writes and the replicas' page caches were dropped.

| Seconds after the restart | First | Second | Third |
|---|--:|--:|--:|
| The slowest replica has loaded its snapshot of 1.3 GB | 10.5 | 13.8 | 11.0 |
| A leader serves | 18.6 | 22.5 | 19.6 |
| All 120 mounts serve | 20.0 | 23.8 | 21.0 |

Each mount was started once per restart. The 8 to 9 s between the first two rows are the election and the replay of up to 0.9 million entries, which starts only when the commit index is known.
[A commit index in the log](restart-of-all-replicas.md#not-built) would let the faster replicas replay while they wait, which would have saved up to 5 s in the second restart. It needs a new record format.

94,092 acknowledged operations, 11,390 frames, 12,349 deletions and 15 histories of about 31,000 calls each showed no violation.
The driver's `trash restore` of whole directories again omitted the files that [the trash takes for temporary](../docs/trash.md#what-a-restore-omits): 13,793 of 13,812. One mount's 123 were restored by their paths, and were intact.
