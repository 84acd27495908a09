# Where a `farm` frame's time goes

## Problem

`farm` made 103 to 120 frames/s with a third of the cores idle. Its 32 threads are a closed loop, so a frame took 270 ms,
where its 54 MB need 30 ms at the rate of one stream.

Unless stated, figures are for 8 mounts of 4 threads on an otherwise idle 32-core EPYC virtual machine with Linux 6.18,
and the array on a tmpfs. A preloaded library timed the benchmark's system calls, and `/proc/PID/schedstat` gave the CPU
and run queue times. Each variant had a new cluster and **one run** of 2.5 or 3 s after 1 s of warm-up, so the chunk cache
was still filling. The variants were run-time switches in one binary, and two of them are in the history.

## The profile

Wall time of a frame by system call, in ms:

| | `44c889b` | The same, 2 mounts of 1 thread | With [cached directories](kernel-cache.md) |
|---|--:|--:|--:|
| Frames/s | 117 | 21 | 132 |
| Times that the caller slept, about one per FUSE request | 1,116 | 1,131 | 553 |
| 100 `stat` calls | 119 | 25 | 68 |
| 18 opens | 24 | 7 | 21 |
| 64 tile reads | 28 | 14 | 38 |
| Plate | 10 | 6 | 12 |
| Writes below 128 KiB; below 512 KiB; larger | 14; 14; 9 | 6; 8; 6 | 17; 16; 11 |
| `fsync`; all closes | 4; 4 | 2; 1 | 5; 5 |
| Read-back: first read; the rest | 2; 16 | 1; 9 | 3; 19 |
| Create, rename, unlink | 13 | 5 | 10 |

So readahead's ramp-up and the checksum table, which comes with the first read, cost 1% at most. Durability costs 2%.

CPU time of a frame at `44c889b`: 103 ms in the mounts, 31 in the block servers, 9 in the metadata servers and 32 in the
benchmark. By `perf` samples:

| Cause | ms |
|---|--:|
| Wake-ups and context switches, about 1,700 | 43 |
| Copies: FUSE 12, socket 11, LUN 2.5, write log 2 | 27 |
| Pinning and dirtying pages in FUSE | 9 |
| Checksums | 8 |
| Generating and verifying the content | 7 |
| Clearing new pages of the tmpfs | 1.4 |
| Spinning | 15 |
| TCP, system calls, FUSE and the daemons' code; no symbol above 3 ms | 65 |

A scheduler trace of 0.2 s, in the run of the third column, gives the time from a wake-up until the thread runs:

| The thread then ran on | Share for callers | µs | Share for mounts' threads | µs |
|---|--:|--:|--:|--:|
| An idle core | 53% | 78 | 38% | 73 |
| The waker's core | 16% | 155 | 8% | 109 |
| Another busy core | 26% | 98 to 280 | 18% | 98 to 222 |
| Any core, after a preemption | 2% | 187 | 32% | 99 |

On average 9.7 cores were idle, or still waking, when a thread was put on a busy one.

## What was tried

**Wrong guess: the mount's poller is saturated.** Twice the threads gave 128 frames/s instead of 117, which looks like a
serial stage. But nothing that relieves the poller helped. In this series the library answered 6 of 7 `stat` calls
itself, to expose the data path, so the rates are **not** `farm` results.

| Variant | Frames/s | CPU ms: mounts, block servers |
|---|--:|--:|
| Unchanged, three runs | 150, 150, 151 | 82, 31 |
| Concurrent reads of `/dev/fuse`, and a helper replaces a poller whose call takes 15 µs | 153 | 81, 31 |
| The same, with helpers that spin for 1 ms | 150 | 83, 31 |
| No spinning | 148 | 77, 30 |
| Mounts hand off only for sends | 144 | 73, 32 |
| Block servers hand off only for disk writes | 150 | 86, 27 |
| Reply threads at any load | 144 | 94, 30 |
| Time slices of 100 µs | 148 | 83, 31 |
| `SO_RCVLOWAT` for the rest of a payload | 147 | 85, 32 |
| No hand-off for `splice` and `fdatasync` on a tmpfs | 150 | 83, 29 |
| Four consecutive requests per connection; one bulk connection | 149; 153 | 81, 30; 80, 29 |
| Readahead of 16 MiB | 152 | 81, 30 |
| The write log adopts writes from 136 KiB on, at up to 8 times their memory | 155 | 78, 31 |

The unmodified `farm` at `44c889b` had 117 frames/s with 8 block servers instead of 2, and 121 without the scrubber.

The second series is the unmodified `farm` with cached directories. Rows marked † include three of the variants above:
tmpfs calls, consecutive requests and adoption. The adoption's gain did not repeat.

| Variant | Frames/s | Busy cores | CPU ms: mounts, block servers, benchmark |
|---|--:|--:|--:|
| Unchanged | 132 | 23 | 93, 32, 27 |
| † alone, three runs | 129, 138, 139 | 22 | 90, 30, 26 |
| Daemons with `SCHED_RR`, which ends their run queue waits | 122 | 24 | 112, 38, 29 |
| With `SCHED_BATCH`; nice -19; nice 10 | 130; 118; 131 | 22 | |
| † A chunk is fetched on the second tile miss | 132 | 23 | 94, 32, 26 |
| † Hand-off from 400 KiB on, and none while other threads copy | 141 | 23 | 87, 28, 26 |
| † No hand-off while others copy, concurrent reads, two threads per mount that always spin, `SCHED_BATCH` | 150 | 26 | 103, 27, 23 |
| † Each daemon on its own cores, callers on 10 others | 137 | 21 | 82, 28, 27 |
| † **Each mount and its callers confined to 3 cores** | 165 | 21 | 71, 24, 20 |
| † 12 threads per mount | 149 | 28 | 87, 30, 30 |
| Everything on 16 cores | 113 | 15 | 72, 25, 22 |
| Everything on 8 cores | 79 | 8 | 57, 20, 15 |

The row with 150 takes 4 more cores from the renderers, and `SCHED_BATCH` would make a daemon wait for a renderer's time
slice. The row with 165 needs the callers' affinity, which a file system must not change.

**Read replies through a pipe** (the commit "Send large read replies through a pipe", which the next one removes).
`writev` on the device pins its source page by page, and `vmsplice`
in batches. On a shared machine with Linux 7.3, in four runs, it saved about 10% of a mount's CPU time in cached reads of
512 KiB, relative to unspliced reads of 1 MiB in the same run, and nothing at 128 KiB. A reply of 1 MiB needs 257 pipe
slots, one more than a process without `CAP_SYS_RESOURCE` gets. The test machine lacks that capability, so that size,
the one that `farm` reads, was not measured.

**Not built,** because the profile bounds each gain at about 1%: readahead from `open` or into the next frame, and reuse
of resident space. Small reads already have their own connection.

## Rejected: fewer hand-offs

The commit "Wake fewer threads for bulk copies", which the next one removes, combined the variants that had saved CPU
time. A: no hand-off below 384 KiB, nor for `splice` and `fdatasync` on a tmpfs. B: none either while another thread
copies and no CPU is spare. Each cell has three alternating runs of 4 s. The host took up to 4 cores in the first round.

| | `farm`, frames/s | Context switches of mounts and block servers per frame | `stream` write, GB/s | Read | One stream, read |
|---|--:|--:|--:|--:|--:|
| Unchanged | 109, 136, 143 | 560, 548, 536 | 8.5, 9.0, 9.6 | 12.0, 12.6, 14.4 | 2.2, 2.1, 2.2 |
| A | 135, 141, 145 | 451, 454, 431 | 9.0, 9.1, 9.2 | 12.8, 12.8, 12.9 | 2.1, 2.3, 2.2 |
| A and B | 128, 142, 145 | 375, 362, 349 | 8.8, 9.7, 9.4 | 13.0, 14.1, 13.9 | 1.8, 2.0, 2.0 |
| A and B, each mount and its callers on 3 cores | 165, 178, 175 | 360, 350, 356 | | | |

A third of the daemons' context switches went away, but the quiet round gained only 1%, and one stream lost 9%.

## Roofline

| Limit on 32 cores | CPU ms per frame | Frames/s |
|---|--:|--:|
| Copies, page pinning, checksums and the benchmark's own work | 52 | 615 |
| All work, at its cost on 8 cores, where caches are warm and no core halts | 101 | 317 |
| The relay's rates for 20.5 MB written and 35 MB read, with no cache and no other request | | 214 |
| All work, at its cost on 32 cores, with no idle time | 160 | 200 |
| Measured | 160 | 132 |

The goal of 5 times the best peer, about 415 frames/s, leaves 25 ms per frame for 550 FUSE requests and all TCP. It is
out of reach for FUSE on this machine. A sleep and its wake-up cost 25 µs of CPU time and 75 to 280 µs of delay, and the
same work costs 1.6 times as much on 32 cores as on 8. What remains is fewer requests, and serving each on its caller's
core. FUSE over io_uring has a queue per core, but is disabled on stock kernels (`fuse.enable_uring`).
