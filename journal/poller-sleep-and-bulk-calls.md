# The poller's sleep, spinning, and bulk calls

## Problem

Wake-ups, `epoll` and hand-offs are about a quarter of a frame's CPU time. On a busy node nothing spins, so the
poller often sleeps between requests. It resigned for each sleep: an empty `epoll_wait`, an `epoll_ctl` to arm the
standby descriptor, a wait on that descriptor, and another `epoll_wait` for the event.

## Changes

| Change | Kept |
|---|---|
| A. The poller blocks on its own descriptor while no other thread has a call in progress. Only an event can then make a task ready, so nobody has to wake it | Yes |
| B. On a busy machine the poller makes copies and checksums below 4 MiB, and a tmpfs LUN's calls, itself, unless it has not been idle for 1 ms | No |
| C. No spinning and no reply threads under a cgroup CPU quota | Yes |
| D. A loaded leader's pool spins for 60 µs instead of 500, and takes no short calls | Yes |

## Measurements

`farm` with 2 mounts of 4 threads, array on tmpfs, Linux 7.3, 32 cores with a load average above 80 from other work.
Three clusters of one binary alternated five times, for 1.5 s each. Cells are median (range). CPU time and time slices
are sums of `schedstat` over the live threads, so a thread that exits makes a sample too low.

| | Frames per run | Mounts, CPU ms per frame | Their time slices | Block servers, CPU ms | Their time slices |
|---|--:|--:|--:|--:|--:|
| Before | 64 (62 to 68) | 49.4 (46.0 to 50.6) | 516 | 19.4 (18.0 to 20.6) | 253 |
| A | 67 (62 to 68) | 46.4 (45.8 to 50.1) | 511 | 17.5 (16.9 to 20.1) | 191 |
| A and B | 58 (56 to 64) | 43.1 (33.2 to 45.5) | 392 | 15.6 (15.1 to 18.0) | 84 |

- A's medians are 6 to 10% lower in CPU time, but the ranges overlap, and it shows no gain in rate.
- For 500 `stat` calls 2 ms apart, `strace` counts 4,092 `epoll` calls in the mount before A, and 1,035 with it.
- `job-start` showed nothing: 128 (110 to 207), 117 (114 to 171) and 132 (114 to 204) jobs per run.
- **Wrong guess.** B was expected to cost no rate when no core is idle. It saved another 8% of the CPU time, and lost
  13% of the frames. The probable cause is that requests wait behind the poller's copies. The commit "Let the poller
  sleep on its own descriptor, and spin less" has it, and the next one removes it.
- C was not measured. `/proc/loadavg` shows idle CPUs to a daemon whose spinning spends its quota.
- D, on 32 quiet cores at 40,000 operations/s, took the leader from 6.0 to 2.3 cores, at the same median latency
  (0.42 ms) and peak rate.

A, C and D were left out of 0.6.0 because of the failure below, and applied for 0.7.0. On 32 quiet cores, with 8 mounts and a switch in one
binary, three alternating runs of 2 s gave, as median (worst):

| | Before A | With A |
|---|--:|--:|
| `farm`, frames/s | 122 (114) | 126 (119) |
| `job-start`, jobs/s | 182 (177) | 179 (176) |

## Unexplained failure

With A, C and D, `test_stale_writes_do_not_change_regranted_arenas[wake_first]` failed once: the paused mount no longer
ran when it was to be resumed. Its log and the kernel's show no crash. 28 further runs of the two variants did not repeat it,
and neither did 28 more at load averages above 100. The cause was not found. From the code:

| Guess | Finding |
|---|---|
| A, C or D | A stopped process runs no code, and only SIGKILL ends it. The changes send no signal and add no exit |
| A test's SIGKILL to a reused id (`pid_max` is 32,768, and a thread's id also works) | No such call was found. Each goes to an unreaped child, follows a check of the process, or would fail its test with ESRCH on almost every run |
| The same in the product | The fence method `process` and `cluster down` use a pidfd and check the process. The watchdog, the fence agents and a takeover kill unreaped children |
| SIGHUP to an orphaned process group with a stopped member | This mount is the only daemon in pytest's group, but pytest would have died too |
| It died just before the pause | Possible: `Cluster.pause` accepted a zombie. It no longer does |

What remains is a SIGKILL from outside the test, on a machine that ran much other work, or that early death. A missing process's
assertion now has its exit code, which tells them apart.

## What remains

B and [the earlier attempt](farm-profile.md) both trade parallelism for fewer hand-offs on one loop, and neither
raises the rate. Running to completion needs several loops that own their connections. They are not built.
