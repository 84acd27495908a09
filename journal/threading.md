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

**Failed: hand-off before short calls.** With many connections, one thread makes nearly all system calls. Handing
over a ready queue of at least 8 or 32 tasks before short calls too gained nothing in one run each (47,000 and
54,000 calls/s on 64 connections), halved the pipelined rate (188,000 and 197,000/s) and raised the p99 from 2 ms
to 10 ms. The probable causes are contention for the lock and smaller batches. That serial rate is the first limit
to expect on a metadata leader with many members.

**Failed: a fixed 4 MiB receive buffer** showed no gain over the kernel's tuning.
