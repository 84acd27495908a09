# Thread counts only grew (N51)

**Found by** two soaks of an independent audit, by a model (`audit.md`), which failed the limit of four more threads.

**Cause.** The event loop, the blocking pool and the reply threads start threads on demand, and none exited. A count was
therefore the maximum of all earlier peaks, and one late burst raised it for the rest of a soak. In a 30-minute soak before the
fix, the medians of a mount's quarters were 19, 22, 22 and 26 threads, and a block server stayed at its maximum of 38.

**Fix.** A thread of each pool exits after 10 s without work. The event loop keeps two idle threads. `std::atomic::wait` has no
timeout and a reply thread may take no lock, so `idle_wait.h` calls `futex`.

**Test.** `tests/soak/test_idle_threads.py`. Before the fix, the block server went from 5 to 23 threads and the test timed out.

**Cost.** The first burst after 10 s starts its threads again.

**Not changed.** The counts still follow a load that lasts.

## Memory

A later soak of 30 minutes without faults, with jemalloc's heap profiler, passed. The sites that grew most were bounded caches that had not filled yet.

| Process | Medians of the quarters, in MiB | Growing sites |
|---|---|---|
| A mount with much load | 42.0, 48.0, 49.4, 50.0 | Caches of the FUSE layer with one small entry per file, above all `closed_file_sizes_`. The live heap was level in the second half |
| A mount with little load | 18.0, 20.2, 22.2, 24.3 | The same, which had reached under half of their size on the other mounts |
| The leader | 89.9, 88.7, 91.1, 95.0 | The log's cache of 64 MiB, and 1 MiB of ranges, probably those of `LunHistory` |

Those caches of the FUSE layer have fixed sizes of 1 or 4 MiB, so the soak's low `memory_limit` does not make them fill sooner. Nothing was changed.
