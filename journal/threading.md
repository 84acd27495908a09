# Threads, the lock and the RPC path

## Problem

On the test machine, waking an idle core costs 40 to 50 µs, which is more than most requests take. Role code
must also run unchanged in a single-threaded simulation. Yet one process has to copy and checksum several GB/s,
and a stalled disk must not stop its heartbeats.

## Options

| Option | Cost |
|---|---|
| One event loop and a pool for blocking calls | Two wake-ups for each disk call or large copy, and the data changes cores |
| One loop per core with partitioned state | Each role needs partitioning and messages that the simulation would not exercise |
| **One lock per process, released around system calls and bulk computation** | Role logic is serial, but copies and system calls run in parallel, with no hand-off |

Only the last was built; the others were rejected from the cost of a wake-up.

- A call runs on the thread of its task. A short one wakes nobody. Before a long one (disk, 128 KiB or more, name
  resolution) the thread wakes an idle thread if tasks are ready, or starts one if none is idle.
- Of 64 threads, disks may block 52 (24 per file) and name resolution 4, so timers always have one.
- A readiness flag is cleared before the unlocked call, so an edge that arrives during it is kept.
- After a large frame the reader yields. The handler then runs on the same thread, and its first long call hands
  the reader to another.
- Frames are written by a task of the connection, not by the caller. A caller inside a blocked write could keep its
  deadline only by closing the connection for everyone, and every caller would make its own system call. The
  writer runs on the caller's thread as soon as the caller waits, so it needs no wake-up either.

## Measurements

`arenafs-rpc-benchmark PORT`: two runtimes on loopback, one second per case; the server computes the CRC-64 of
each payload. 32-core EPYC virtual machine, shared with other builds (load average 17 to 27), so the spread is wide.
Ranges cover three alternating runs.

| Case | BBR (the machine's default) | Reno |
|---|---|---|
| Empty call, one at a time: median round trip | 27 to 112 µs | 23 to 117 µs |
| Empty calls, 64 on one connection | 314,000 to 352,000/s | 322,000 to 360,000/s |
| Empty calls, one on each of 64 connections | 46,000 to 87,000/s | 37,000 to 91,000/s |
| 1 MiB, one at a time | 1.10 to 1.34 GB/s | 2.30 to 2.84 GB/s |
| 1 MiB, 4 on one connection | 1.37 to 1.61 GB/s | 2.63 to 2.94 GB/s |
| 1 MiB, 4 on each of 8 connections | 6.0 to 8.4 GB/s | 4.1 to 16.4 GB/s |

The round trip is either about 25 µs or about 110 µs, which matches zero or two wake-ups of an idle core. A bare
one-way TCP stream reached 2.8 to 3.2 GB/s, so more bandwidth needs more connections.

**Congestion control.** BBR halved the throughput of a connection with request and reply traffic. A socket that
gets BBR by default now switches to Reno, which needs no privilege. CUBIC measured 1.1 to 2.5 GB/s at depth 1.
That switch left the socket paced; see `data-copies.md`.

**Failed: hand-off before short calls.** With many connections, one thread makes nearly all system calls. Handing
over a ready queue of at least 8 or 32 tasks before short calls too gained nothing in one run each (47,000 and
54,000 calls/s on 64 connections), halved the pipelined rate (188,000 and 197,000/s) and raised the p99 from 2 ms
to 10 ms. The probable causes are contention for the lock and smaller batches. That serial rate is the first limit
to expect on a metadata leader with many members.

**Failed: a fixed 4 MiB receive buffer** showed no gain over the kernel's tuning.

## One poller

**Problem.** The first adapter had eight threads blocked in `read` on `/dev/fuse`. In `job-start`, 21% of all CPU
time went to sending wake-ups and 9% to the queue's spin lock, against about 5% in the daemon's own code.

**Change.** The event loop reads the device as a task. One thread is the poller, and spins for up to 50 µs while
events arrive closely. Idle threads wait on a second epoll descriptor, which watches the first only while there is
no poller, so a request wakes nobody. Before a long call the poller arms that descriptor, which wakes a thread only
if an event is pending. Every role runs this loop.

32-core EPYC virtual machine with nothing else running, 8 mounts of 4 threads, array on tmpfs, alternating runs.
The first run of the old version lost a quarter of its CPU time to the host, and the third about 5%.

| | Blocked readers | Poller | Poller, no spinning |
|---|---|---|---|
| `farm`, frames/s | 47.9, 83.0, 71.1 | 81.4, 83.2 | 81.0 |
| `job-start`, jobs/s | 36.8, 34.9 | 47.9 | 39.9 |
| `hot-directory`, creates/s | 893, 853 | 1,079 | 1,292 |
| CPU seconds for the same sequence of runs | 466, 479 | 424 | 418 |

It was kept for the lower CPU time and the simpler shutdown. These are too few runs to show a gain from spinning.

**Wrong guess.** Polling was expected to cut a round trip from 80 to 20 µs. It removes only the daemon's wake-up.
The caller's core still halts, and on these machines waking it costs the poller about 12 µs and the caller several
times that. On an 8-core machine, `stat` of a path with six components took 1.1 to 1.6 ms under `farm`, and path
walks were 65% of a frame's time. The number of round trips is the limit; see `kernel-cache.md`.

## splice for reads

The block server pins the pages of a read in a pipe and splices them to the socket, which removes two of a read's
four copies. Unlike `sendfile`, this reads the disk before the reply's header is sent, so reads stay concurrent and
an error is still an error reply. One run each on an 8-core machine with 2 mounts: `stream` reads rose from 4.68 to
4.97 GB/s, and a single stream from 1.76 to 2.05 GB/s. That is within that machine's noise, and `farm` did not change.
