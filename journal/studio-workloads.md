# Workloads of several users

**Problem.** `job-start` gave twice MooseFS's rate, while independent traffic gave 0.8 to 0.9 times. It runs as the owner of its
inputs, in one process, and lists no directory. A non-owner costs an ACL request per directory, and a listed directory and
its ancestors get no attribute timeout.

**Options.** Changing the frozen workloads would make old figures useless. Only real programs would mostly measure their own CPU time, and
could not verify every byte. So there are both: `studio-job-start` and `studio-farm` repeat the calls of a package manager, the
dynamic loader, Python and a renderer in a new process per job, and `compare_programs.py --applications` runs the real programs.

A job changes its user after `exec`, because `posix_spawn` cannot, and the executable may lie where that user cannot reach it.

**First figures.** Commit `c0023aa`, 32 cores, Linux 6.18, array on tmpfs, 8 mounts of 4 threads, three alternating runs of 4 s.
The host withheld up to 8% of the CPU time. MooseFS 3 is in its default mode, which is neither coherent nor durable.

| Per second | arenafs | MooseFS |
|---|---|---|
| `farm` | 112, 137, 137 | 76, 84, 99 |
| `job-start` | 196, 187, 54 (the last is unexplained) | 90, 88, 95 |
| `studio-farm` | 13.4, 13.3, 13.4 | 21, 30, 31 |
| `studio-job-start` | 19.6, 19.1, 20.0 | 94, 52, 46 |

The realistic job start is the worst ratio by far, and it dominates the realistic frame.
