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

**Change.** The event loop reads the device as a task. One thread is the poller, and spins for up to 50 µs (now 100) while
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

## What a wake-up costs

A stand-alone FUSE server answered 64-byte direct reads on the 32-core virtual machine, with Linux 7.3. Each figure
is the mean of one 0.4 s run, with the daemon in its own session.

| Daemon | 1 caller | 8 mounts of 4 callers |
|---|--:|--:|
| Blocked in `read`, on the caller's core | 13 µs | |
| Blocked in `read`, unpinned | 95 µs | 79 µs |
| One poller | 32 to 36 µs | 47 to 53 µs |
| The same, and a `SCHED_IDLE` thread that keeps each caller's core from halting | 35 to 49 µs | 92 µs |
| `SCHED_IDLE` pollers that follow the callers | 16 µs | 93 µs |
| The same, at normal priority while they serve a request | 22 µs | 74 µs |
| **One poller; a `SCHED_IDLE` thread on the caller's core writes the reply** | 13 µs | 27 µs |

- An inter-processor interrupt costs the sender 12 to 16 µs, which was 59% of the poller's time in `job-start`.
- Passing a cache line between two cores took 270 to 430 ns for most pairs, and 50 to 65 ns for a few.
- `SCHED_IDLE` orders threads only inside one scheduling group. With 32 mounts of one caller, following pollers gave
  14 µs in the callers' session and 276 µs in their own. The reply threads escape that, presumably because the
  poller takes nearly all of the group's weight.
- **Wrong guess.** Keeping all 32 cores from halting changed `farm` from 88 to 90 frames/s.

## Helper threads

**Problem.** One thread made nearly all socket calls. Passing the lock between threads had failed (above), because
the role's state then moves between cores.

**Change.** Under load the poller queues a short system call and runs the next task. Helpers make the calls and
never take the lock. A backlog of six calls per thread wakes another helper, and a helper earns spinning time only
by making calls. Nothing spins while `/proc/loadavg` shows more runnable threads than CPUs.

| Empty calls, one on each of 64 connections; Linux 7.3, shared machine | Calls/s |
|---|--:|
| Before | 87,000 |
| Helpers that take the lock to start and stop | 90,000 to 126,000 |
| Helpers without the lock, spinning 50 µs | 209,000 to 248,000 |
| The same, spinning 100 to 200 µs | 238,000 to 334,000 |

512 connections gave 90,000 to 280,000 calls/s in the same runs, with the poller's time spread over cache misses.
1 MiB calls did not gain: 12 to 15 GB/s on 8 connections against 15, and about 3 GB/s on one against 4.5 in a single
run of the old version. Waking a helper for a busy FUSE poller gave `job-start` 9% for 4 more cores, and was dropped.

## Reply threads

The last row of the prototype, as `fuse/reply_thread`. A thread that can starve must own nothing, so it takes no lock,
and the sender waits until it has taken the reply, or writes the reply itself after 20 µs. A task checks every 2 ms
that each active thread has run, and otherwise gives it normal priority. Only the reply thread reads
`/proc/TID/stat`, because that read waits for an `execve`, which can wait for a FLUSH. Replies with a timeout are
never forwarded, since the kernel cache must know when they were written.

Otherwise idle 32-core machine, array on tmpfs, median (worst) of three alternating runs of 1 to 4 s. Cores are
the busy cores of the machine. This run preceded the kernel cache, and did not record the kernel's version.

| | `farm`, frames/s | Cores | `job-start`, jobs/s | Cores | One caller, jobs/s |
|---|--:|--:|--:|--:|--:|
| Poller | 79 (72) | 17 | 48 (38) | 13 | 4.2 (3.4) |
| Poller, no spinning | 84 (71) | 15 | 40 (35) | 10 | 5.1 (4.3) |
| Reply threads, 8 µs wait, quick backoff | 88 (80) | 18 | 43 (38) | 16 | 7.0 (6.4) |
| Reply threads, 20 µs wait, no backoff, spinning at any load | 90 (86) | 22 | 64 (62) | 26 | 8.4 (8.4) |

With 32 callers, other threads keep taking the cores that look idle. The last row buys 14% on `farm` with 30% more
CPU time. Beside 8 cores of other work on Linux 7.3, reply threads lost 7 to 14% on `farm` and 14 to 28% on
`job-start`. They are therefore used only while fewer than half of the CPUs are busy.

## Rejected: blocked readers on a busy machine

**Problem.** In `farm` a trivial request took 300 µs on average, with a third of the cores idle. In a scheduler trace
on Linux 7.3, 60 to 80% of the wake-ups went to a busy core while 4 to 15 cores were idle, and a caller that was
woken on its poller's core waited 156 µs there.

**Change.** Commit `c0b294f` let up to 12 threads block in `read` while the machine was busy, and `be166f8` removes
them. On 7.3 they gave `farm` 10 to 25% in a few runs on a shared machine. On an otherwise idle machine with Linux
6.18 (median and worst of three alternating runs of 1 to 4 s, array on tmpfs):

| | Poller | `c0b294f` | Mode in use |
|---|--:|--:|---|
| `farm`, frames/s | 124 (110) on 18 cores | 122 (114) on 21 cores | Blocked readers |
| `job-start`, jobs/s | 80 (78) | 57 (55) | Blocked readers |
| The same, 2 mounts on 2 cores | 24 (23) | 18 (16) | Blocked readers |
| The same, 1 mount beside 32 busy loops | 7.6 (7.3) | 7.7 (6.8) | Blocked readers |
| The same, 1 mount of 4 callers | 13.7 (11.0) on 1.8 cores | 20.3 (19.7) on 3.5 cores | Reply threads |
| The same, 1 caller | 5.9 (5.1) on 1.2 cores | 10.7 (10.2) on 1.7 cores | Reply threads |

They also reorder requests, which lock requests cannot tolerate. Yielding after replies, other time slices and a
lower group weight were tried only on the shared machine, whose noise hid any effect.

**What remains.** No design here moved `farm` on 8 mounts by more than 15%. It makes about 1,100 requests per frame,
and its threads wait in run queues while cores are idle. Removing requests has gained more than making them cheaper.

## Crowded machines

One process per mount calls `fstat` on the root for 1 s, which is one round trip. Commit `7201042`, before helpers and
reply threads, alternates three times with `be166f8`, on Linux 7.3 beside 13 to 18 cores of other work. The gain
probably comes from not spinning without a spare CPU.

| Median; p99, in µs | Before | After |
|---|--:|--:|
| 2 mounts on 2 cores | 66 to 68; 113 to 127 | 17 to 19; 45 to 87 |
| The same, beside two busy loops | 66 to 68; 122 to 130 | 17 to 19; 61 to 80 |
| 120 mounts | 75 to 135; 2,400 to 4,200 | 19 to 22; 840 to 2,100 |

Afterwards an idle mount used 0.04% of a core and at most 17 MiB, against 0.04% and 15 MiB before.
