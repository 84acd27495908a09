# Flow control

## Problem

A mount sent every buffered byte at once, and a block server passed up to 32 MiB to a device, or any amount to its page cache.
The queues therefore formed where nothing can reorder or cancel them. With 192 writers on two servers of 20 MB/s, over half of the
cold 64 KiB reads failed. With one of four servers at a tenth, 12 writers made less than with that server dead.

## Options

| Question | Options | Choice |
|---|---|---|
| Who bounds the bytes in flight? | Credits in each reply; a window in the mount, from latency | The window. A server cannot see a queue on either link, and 120 idle mounts would hold its credits. Credits were not built |
| What bounds the device's queue? | A count of calls; bytes, from the latency of each call | Bytes. The count falls only after a call of 400 ms, and a write to the page cache never takes that long |
| Who finds a slow server? | The leader, from the servers' rates; each mount, from its own share | The mount. It includes the link, and a slow server that few mounts use is not slow for them |
| What happens to data queued for it? | Wait; send it again | Send it again. A file commits in order, so one extent there stops the whole file |
| When does a read use a second path? | After 500 ms; one read at a time, as a race | The race. In the unit test, 100 reads of a saturated array cause 1 duplicate instead of 100 |

## What failed, in the simulation

- **The latency of writes as the rate.** A page cache acknowledges at once, so healthy servers looked slow beside an idle one, and
  mounts left three of four: 23.0 MiB/s of 31. The estimate is now also bounded by bytes per busy time, flushes included: 29.1.
- **A limit that outlived its measurement.** After a fast period the page cache took a whole burst, and the sync looked stalled:
  8.2 MiB/s of 20. A limit that no transfer confirms for 2 s returns to 4 MiB.
- **A ratio of 4 for 1.5 s** made one mount leave a healthy buffered server at the start of a burst: 15.8 MiB/s. With 5 for 2 s, 19.5.
- **A window that only tracks the latency** keeps any split of a link, because the share is proportional to the window. It needs
  an additive increase and a multiplicative decrease.
- **Readahead of a waiting reader counted as idle** after 200 ms, and was discarded and fetched again. That kept a playback's frames
  at 0.9 s. Without it they fell to 40 ms.
- **A weight alone does not protect a playback.** Its first 31 to 40 frames were dropped behind the device's queue, which is why a mount
  announces its priority before it plays.
- **The base latency of one limit includes the queue of another** on the same device, so the two raise each other. With priority, its
  part of the target is capped.
- **One window per LUN.** With four LUNs on one disk, as `cluster up` makes them, a mount's share followed its number of LUNs (96 to
  144 MiB of an equal 200), and healthy LUNs looked slow (16.7 MiB/s of 20). Dividing the growth among the windows, as MPTCP does,
  changed nothing for the disk and made the link worse. One window per server fixed both, except on a shared buffered disk.
- **Four bulk connections on a congested link** made a 64 KiB read take 2.45 s. With one during a congestion, 1.17 s.
- **Four grants instead of two while writes are delayed** gained nothing after a slowdown: 25.0 to 30.4 MiB/s, against 24.6 to 30.1.
- **A paused server counted as slow,** so a pause of the other one soon after stopped writes for 10.8 s. A mount now uses slow LUNs when
  no other is left: 3.1 s.
- **The first runs of `bench/overload.py` are void.** Its library also delayed reads of `/proc/loadavg`, which stopped the server's event loop.
- **Wrong guess:** a goodput of 14.6 MiB/s of 20 looked like a lost wake-up. The test had started to count after the buffers were full.

## Results

Simulation, the range over six seeds: MiB/s, and the slowest 64 KiB read.

| | Direct disk | Buffered disk | Link |
|---|---|---|---|
| 192 writers, 2 x 10 MiB/s, up to the last close | 18.8 to 19.6; 1.5 s | 18.1 to 19.6; 1.6 s | 19.2 to 20.0; 0.1 s |
| 192 readers | 19.9; 1.3 s | 19.9; 1.3 s | 19.9 to 20.0; 0.9 s |
| 3 x 10 + 1 MiB/s, from 5 s after the change | 24.6 to 30.1 | 26.9 to 30.1 | 27.2 to 29.8 |

The last row misses its 27 MiB/s in 2 of 18 runs. In the logs of such runs, a mount also left a healthy server on which its share was
briefly small, or stayed on the slow one while it was alone there. A server that reported its number of writers would tell
contention from slowness; that was not built.

`bench/overload.py`, one run each on a busy machine, array on disk, shortly before the last changes: `saturation` gave 38.6 and 39.0
MB/s of 40 (`--mode direct`, `cached`), and `slow-server` 110 of the others' 120. No call failed. The slowest reads were 1.1, 3.9 and 3.9 s. The
last two runs had a sudden slowdown of the disks; in `saturation` that was an error of the benchmark's set-up.

With the final code and `--mode cached`, `saturation` gave 32.9, 34.1, 38.9 and 39.3 MB/s, with slowest reads of 1.3 to 2.0 s, and one run of `slow-server` 117 MB/s and
1.1 s. No call failed. In the run of 34.1, one mount left a healthy server at the start, so the other server finished 6 s later. The log of the run of 32.9 was not kept.

Each defence alone, by its mutant: without the limit on unsynced data, the buffered case gives 13.7 MiB/s and a read of 9.5 s. Without leaving a slow server, 22.1 to 25.0.
Without the window for writes, the goodput of 192 writers is unchanged, but two of the tests of fairness and of a slow mount's link fail.

## More grants for a mount whose queues are all in use

`WritesLeaveSlowServer/Link` missed its 27 MiB/s in 5 of 16 seeds: 25.6 to 30.4, mean 28.1.

- **Wrong guess:** the retry of the slow server, after 15 s, holds several writers. Allowing it one extent at a time changed nothing (25.6 to 30.1).
- **Cause:** a mount took a third grant only when both of its queues held 24 MiB, which four writers of 8 MiB never reach. It therefore used two of the three healthy servers,
  and one of them was often idle. With a threshold of 4 MiB, the same seeds give 27.2 to 30.4, mean 29.3.

`WritersKeepGoodputAndShortReadsStayFast/BufferedDisk` remains marginal: 16.9 to 19.7 MiB/s over 12 seeds, of which 2 miss the 18.0. The log of the worst shows the
known cause, a mount that leaves a healthy server at the start of a burst. It failed one CI run, and passed again when the leader's changes altered the trace. It is not fixed.

## The marginal buffered case had two causes

Simulation, `WritersKeepGoodputAndShortReadsStayFast/BufferedDisk`, whose bound is 18.0 MiB/s.

- **Wrong guess:** that every miss was a mount that left a healthy server. Of the seven worst of 50 seeds, one had such a mount. In the others, all
  48 extents of a mount were bound to their grants in the first instant, and one server finished 3 s after the other.
- **The estimate of the rate was wrong while a window drained.** It divided the bytes still in flight by the age of the oldest write, and ignored those that had ended
  meanwhile: 0.2 MiB/s for a true 0.8.

| Change | Seeds | MiB/s | `WritesLeaveSlowServer/BufferedDisk`, bound 27 |
|---|--:|---|---|
| None | 50 | 17.9 to 19.7 | |
| No new extent for a server with a full window and 24 MiB queued | 10 | 18.0 to 19.3 | 26.6 to 29.8 |
| Instead: with twice its window unwritten. A prefetched grant avoids such servers | 12 | 17.3 to 19.7. Both misses left a healthy server | 29.1 to 32.0 |
| Also the corrected estimate | 12 | 19.2 to 19.7 | 29.4 to 31.0 |

With both, the tests of writes, fairness and playback hold in seeds 1 to 30: 18.8 to 19.7 MiB/s in the buffered case, and 28.8 to 31.4 beside a slow server.

**Open:** `ReadersKeepGoodput/Link` now has a short read of 3.8 to 4.2 s in 7 of 30 seeds, against 0 of 26 before. It follows how the input file lies on the servers; the mechanism is unknown.
Neither the timing of probes, the choice of a connection nor the rank of short ranges changes it. Applying the bound only from eight extents on fixed four of four such seeds,
but `WritesLeaveSlowServer/Link` fell to 24.3 MiB/s. Also applying it whenever the window is below its initial size was not run. The cause was [found later](bug-short-read-waits-for-chunk.md).
