# What limits path walks on a plain mount

`walk-origins.md` has the current design.

## Problem

A job of `studio-job-start` makes about 700 calls by path, each about ten directories deep, as a user who owns none of them.

| Requests per job, 8 mounts of 4 threads | GETATTR | GETXATTR | LOOKUP | READ | Others | All |
|---|--:|--:|--:|--:|--:|--:|
| One run of 5 s, Linux 7.3 | 7,324 | 6,747 | 690 | 260 | 583 | 15,604 |

Jobs list directories, so those and their ancestors are origins, and each costs a GETATTR and a GETXATTR per call. The daemons used 190 ms of CPU time per job, or 12 µs per request.

## Fewer requests: no sound rule was found

The options were checked against `fs/fuse` of Linux 6.12.124. The steps in the VFS are those that `test_walk_origins.py` exercises.

| Option | Why it fails |
|---|---|
| A directory is an origin only until RELEASEDIR | `open("/proc/self/fd/N", O_PATH)` copies the reference without a request (`duplicate_closed_descriptor`). After a pause of the machine, `stat` of the copy is stale |
| Its ancestors are no origins | A mount onto a descriptor sends no request, and `..` in that mount reaches the parent (`mount_onto_descriptor_of_child`) |
| The same, and the daemon watches the mount tables | The event follows the mount, and the pause can come between them |
| A search of the lister's descriptors at RELEASEDIR | It misses a child process, a descriptor in a socket, and another process that opens `/proc/PID/fd/N` |
| Pruning after each listing | FORGET needs the whole subtree to be unused, and the next job lists the directory again |
| A second node for the root, whose ACL the kernel can cache | `fuse_perm_getattr` forgets the ACL before each GETATTR, and the root is always an origin |
| No `FUSE_POSIX_ACL` for a volume without ACLs | It would remove the GETXATTRs, but INIT fixes the flag, so the first ACL would need a remount of every node |

The first two together would leave about two requests per call and those for its file, an estimated 3,000 per job. They would weaken P2 for a process that makes such a copy
and whose machine is then paused, so they were not built.

## Cheaper requests: the floor

A throwaway daemon of 100 lines answered GETATTR and GETXATTR with constants, and sent the invalidation that precedes each ACL. Its callers repeated a `stat` through nine directories.
32 cores, Linux 7.3, one run of 0.7 s each, at a load average of about 30 from other work, so the figures are rough.

| Thousand requests/s | 1 mount, 1 caller | 1 mount, 4 callers | 8 mounts, 4 callers each |
|---|--:|--:|--:|
| One thread per mount, in `epoll_wait` | 54 | 262 | 1,578 |
| One thread that spins; with 8 mounts it also yields | | 257 | 1,734 |
| Four threads in a blocking `read` | | | 1,323 |
| Four pinned threads at `SCHED_IDLE` that spin | | | 1,689 |
| arenafs in `studio-job-start`, at a load average of 32 and 48 | | 149 | 479 |

More threads gained nothing, so a concurrent table would not either. At 15,600 requests, that daemon would allow 100 to 110 jobs/s if nothing else took time. Twice MooseFS's rate is therefore
out of reach of cheaper requests alone, and needs the preload library, with 1,842 requests per job.

## Built: replies without a task

`cached_replies.cc` answers the GETATTR of an origin that inspects no callers, and the absence of an ACL, in libfuse's callback. It tests the same state as the handlers, under the lock, and
falls back to them if any step would wait. A table of stored replies was the first plan, but every recall, FORGET, unsettled mutation and change of `DirectoryTracker` would have had to invalidate it.

It takes about 11,900 of a job's 16,000 requests. Its own gain, against its parent commit, with 4 mounts of 4 threads, array and log on tmpfs, in three alternating runs of 5 s:

| | Before | After |
|---|--:|--:|
| The daemons' CPU time per job, ms | 189; 200; 200 | 176; 163; 171 |
| Jobs/s, while other work raised the load average from 40 to 146 | 19.1; 13.7; 14.6 | 14.8; 16.9; 17.0 |

That is 13% less CPU time, far from the floor above. The rates show nothing at that load, and no quiet machine was measured. The reader now writes these replies itself, where a
helper thread could before, which may cost a mount with many callers on an idle machine.

## Not built

- **Replies without a task for LOOKUP, OPEN, FLUSH and RELEASE**, and for the root, whose callers are inspected.
- **A cold path in one round trip.**
- **Absent names from a leased listing**, except names that listings omit, such as `.snapshots`. A job makes 150 to 220 queries, so this matters to cold mounts, not to this workload.
