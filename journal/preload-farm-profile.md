# A `farm` frame with the preload library

**Problem.** With the library, `farm` makes 169 to 195 frames/s, against a floor of about 360, while a third of the cores are idle.

Figures are for 8 mounts on a 32-core EPYC virtual machine with Linux 6.18, and the array on a tmpfs, after [the fix of shared offsets](bug-library-shares-offset.md).
Each is **one run** of 3 s after 3 s of warm-up. The host took up to 5 cores, and the unchanged build gave 140, 143, 173 and 178 frames/s, so smaller differences mean nothing.

## Wall time of a frame

A second preloaded library timed the calls. The three columns ran on one cluster, in the order 4, 8, 1. Cells are ms.

| Threads per mount | 1 | 4 | 8 | Sleeps, with 4 |
|---|--:|--:|--:|--:|
| Frames/s | 90 | 173 | 159 | |
| 100 `stat` calls | 1 | 2 | 6 | |
| 17 opens of inputs | 15 | 34 | 66 | 69 |
| 18 closes of readers | 5 | 12 | 22 | 18 |
| 64 tiles; the plate | 2; 4 | 8; 8 | 18; 15 | 2; 1 |
| Create | 5 | 10 | 22 | 5 |
| Writes | 15 | 28 | 63 | 16 |
| `fsync` | 9 | 18 | 41 | 1 |
| Read-back: open; first read; the rest | 4; 6; 11 | 10; 11; 21 | 24; 23; 44 | 7; 1; 6 |
| Rename and unlink | 7 | 12 | 26 | 6 |

No single wait dominates. Opens and closes, which move no data, take a third of the frame. A request that the daemon answers from memory takes 0.2, 0.5 and 1 ms.
Twice the threads double every row at the same rate and with as many idle cores, which is the sign of a queue at a serial stage. Requests that reach no server double too, so that stage is in the mount.

## CPU time against the roofline

One run at 178 frames/s, where 32 cores have 180 ms per frame. `perf` samples:

| | Share of the machine | ms per frame | Of which, in ms |
|---|--:|--:|---|
| Idle | 33% | 59 | |
| Mounts | 34% | 61 | `memmove` 9.5, socket copies 6.1, checksums 6.3, wake-ups and switches 9, the loop's lock 1.6; no other symbol above 1 |
| Block servers | 16% | 29 | Copies 8.3, checksums 2.5, new pages 2, wake-ups and switches 3 |
| Benchmark and library | 13% | 23 | `memmove` 9.2, content 2.9, wake-ups and switches 2.9 |
| Metadata servers | 4% | 7 | |

| Limit | Frames/s |
|---|--:|
| Copies, checksums and content alone, 45 ms | 710 |
| All work, with no idle core | 265 |
| About 160 MB of copies per frame, if all missed the caches. 32 threads copied 34 to 37 GB/s of cold memory, and one 8 | 220 |
| Measured | 178 |

The floor therefore needs fewer copies, or copies that hit the caches, as well as a faster loop. Removing the waits alone would give at most 2.6 times MooseFS.

## Variants

These four ran in sequence, each on a new cluster. None is in the code.

| Variant | Frames/s | CPU ms per frame: mounts | Taken by the host |
|---|--:|--:|--:|
| Reads of 512 KiB and more go to the kernel, which saves a copy | 170 | 65 | 0 |
| No hand-off for socket receives, copies and checksums | 147 | 59 | 16 |
| No spinning | 124 | 71 | 40 |
| Unchanged | 140 | 70 | 26 |

The rates follow the host's share, not the variants. That the loop does as well without most hand-offs suggests that they buy little parallelism: the woken thread starts about when the
copy of 1 MiB ends, and the loop stands still until then.

**Built, but not measured on quiet cores,** and therefore not kept:

- The poller stays, and the `BlockingPool` makes the long calls: `adjust_duration` returns `kPooled` for `kLong`, and `run_unlocked` uses `submit_call`. This takes the wake-up out of the serial path.
- `RequestReader` reads up to four requests per round of the loop.
- A stream's first window requests the next, and a load does not wait for its whole window.

The first two passed `farm`'s content check on a busy machine. To compare such variants despite the host, switch them every half second inside one run, in random order.

## Streams

Two runs with 1 GiB, one each. The library's had the profiler running.

| GB/s | 32 streams: write | Read | One stream: write | Read |
|---|--:|--:|--:|--:|
| Plain mount | 6.2 | 9.0 | 1.6 | 2.1 |
| Library | 5.5 | 8.1 | 2.2 | 2.9 |

With the library, `memmove` was a fifth of the busy samples: it copies each byte once more than a FUSE request of 1 MiB does.

## A changing mount table

On a machine whose other programs kept mounting, Python's imports took 4 times as long with the library as without. Each change made the next call read all of `mountinfo`, and attach again.
With `ea4059c`, the library spent at most a tenth of its time on those reads, and sent the calls in between to the kernel. That is reverted: whether a call
was served then depended on every other program's mounts, and two tests failed beside other clusters. Reading only the changed mount would avoid both costs, and was not tried.

| One `stat` after each remount, about 170 mounts, load above 500, three alternating runs | CPU µs |
|---|--:|
| Without the library | 141, 49, 165 |
| Before | 795, 715, 783 |
| After | 48, 48, 142 |

## Process start and imports

Medians of alternating runs by a non-owner, at a load of about 90, so only the ratios mean much. The machine had 36 mounts, and the array was on a disk.

| ms | Local | Local, library | Plain mount | Mount, library |
|---|--:|--:|--:|--:|
| Python's imports, 9 runs | 283 | 266 | 1,071 | 580 |
| `true`, 201 runs | 7.69 | 7.95 | 7.60 | 7.96 |
| `test -e`, 201 runs | 9.34 | 10.08 | 10.50 | 11.51 |

Loading the library adds 0.3 ms, and the first call about 0.5 ms more. With about 300 mounts, both took 1.3 ms of CPU time. Imports take twice a local disk's time, against a goal of 1.3:
each module still needs the requests of a real open, of `fstat` and of `close`.
