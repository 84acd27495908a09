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

### A second look, with the sources of Linux 6.1 and of a recent mainline kernel

The pause that P2 must survive leaves every timeout valid, so only a request can check the lease. Three facts of the kernel then fix the count:

1. `access(".")` in a directory uses its attributes and nothing else, and so does a walk through it. A directory that a process can hold therefore costs each passing walk a GETATTR.
2. Nothing but FORGET shows that no process holds it, and FORGET needs its whole subtree to be unused.
3. `fuse_perm_getattr` drops the ACL before each such GETATTR, so a non-owner adds a GETXATTR.

| Further option | Why it fails |
|---|---|
| Only the parent of a listed directory is an origin | `open("..", O_PATH)` in a mount on the listed one gives a descriptor of the parent. A mount on that reaches the next ancestor, still without a request |
| Ancestors are origins only if the lister can mount | A privileged process can take its descriptor. It would also leave about 6,200 requests (an estimate) |
| Cached attributes, and the uncached ACL as the check | The owner's call reads no ACL |
| A mode without group bits in the kernel, which skips the ACL | `stat` and the group's members need the true one |
| Unhash the entry at RELEASEDIR, so that walks get a new node | It detaches mounts, breaks `getcwd` and empties the cached subtree at each listing |
| Hold the directory's lock, which a mount needs | So do `mkdir` and `rename`, and it takes a thread per directory |
| `FOPEN_NOFLUSH` for read-only opens | The close of any descriptor must release the process's record locks, which can be taken after the open. FLUSH is the only notice |
| FUSE over io_uring, whose queues are per CPU | It needs the module parameter `enable_uring`, which is off by default and applies to the whole machine. Not measured |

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

## The floor on an idle machine

The earlier floor was taken under load, where no CPU sleeps. The same kind of throwaway daemon, on 32 otherwise idle cores with Linux 6.18, in its own session, for 0.5 s each.
The host withheld about a quarter of the CPU time in the first column, which has two runs.

| Thousand requests/s | 8 mounts of 4 callers | 1 mount of 4 | The same beside 32 busy loops |
|---|--:|--:|--:|
| One thread in `epoll_wait` | 101; 88 | 58 | 48 |
| Four threads in a blocking `read` | 199; 212 | 39 | 41 |
| One thread that spins | 394; 286 | 77 | 48 |
| Three threads that spin | 652; 582 | 102 | 93 |
| One that spins, and two spinning writers | 321; 278 | 84 | 68 |
| Four spinning readers at `SCHED_IDLE` | 594; 640 | 121 | 74 |
| The same on their callers' CPUs, passing replies to each other | 419; 465 | 257 | 9 |
| **One that spins, and a `SCHED_IDLE` writer on each caller's CPU, without a wait for it** | 1,186; 1,073 | 247 | 1 |

arenafs made about 300 with 8 mounts, so it was already at the floor of its design. In its profile, the wake-up of the caller took 37% of the daemon's time and spinning about 25%. Under load,
no function of the daemon had more than 0.8%. **Wrong guess:** that the process-wide lock, or the tasks of LOOKUP and OPEN, limit this workload. The best row allows about 73 jobs/s, which is below MooseFS's 91.

## Built: reply threads that share CPUs

Reply threads were off above half of the CPUs. Simply leaving them on lost (5.8 against 9.2 jobs/s, one run on a noisy host). Three things differed from the best row, and each was switched at run time during one
`studio-job-start` with 8 mounts of 4 threads, on 32 idle cores with Linux 6.18 and the array on tmpfs. Three alternating samples of 0.6 s:

| Variant | Thousand requests/s | Forwarded, % |
|---|--:|--:|
| No reply threads | 291; 309; 299 | 0 |
| All three changes, activation after 32 requests, 50 µs to take a reply | 425; 458; 475 | 72 |
| Without the first: the poller waits until each reply is taken | 322; 379; 326 | 69 |
| Without the second: reply threads spin without a yield | 353; 364; 343 | 48 |
| Without the third: the poller sleeps, because the load counts the reply threads | 351; 391; 410 | 70 |
| All, and activation after 3 requests | 497; 491; 502 | 80 |
| The same, with 15 µs to take a reply | 429; 438; 429 | 67 |
| **The same, with 120 µs** | 500; 485; 478 | 85 |
| The same, with 400 µs | 501; 497; 495 | 91 |

No backoff, and a longer spin, changed nothing. The last row then alternated with the old code, for every caller and at any load:

| Three runs of 1 to 5 s | Before | After |
|---|--:|--:|
| `studio-job-start`, jobs/s | 18.5; 17.9; 17.3 | 27.6; 27.3; 27.6 |
| `studio-farm`, frames/s | 13.0; 12.8; 13.0 | 14.1; 14.8; 15.7 |
| `job-start` | 177; 178; 197 | 137; 137; 162 |
| `farm` | 111; 136; 112 | 103; 125; 82 |
| `hot-directory` | 3,491; 3,500; 3,377 | 3,116; 3,124; 3,073 |
| `studio-job-start`, 1 mount of 4 threads | 5.0; 5.0; 5.0 | 4.6; 4.4; 4.3 |
| `job-start`, 1 mount of 1 thread | 10.6; 19.9; 19.4 | 10.4; 23.2; 17.0 |
| `job-start`, 1 mount of 4 beside 32 busy loops | 17.0; 12.9; 21.8 | 16.4; 8.9; 13.3 |

It pays only where most replies need no task, so that the poller need not wait for them. The code therefore shares CPUs only for a caller that has just had six such replies in a row, starts only
while a CPU is spare, and stops once half of the replies miss their thread. Below half of the CPUs it keeps the old waits. **That policy follows from the table, and was not timed itself.**

**Against the roofline.** 490,000 requests/s is 43% of the best row. The poller spent about 31% of its time in the clock and in `poll`, waiting for a reply to be taken, 22% in `writev`, 15% in `read`
and 5% in inspections at the root. So a request now waits for its caller's CPU, which 40 busy threads share on 32 cores.

## Not built

- **Replies without a task for LOOKUP, OPEN, FLUSH and RELEASE**, and for the root, whose callers are inspected. They are about an eighth of the requests, and could then be posted without a wait too.
- **A cold path in one round trip, and absent names from a leased listing.** A job makes 100 to 220 queries among 15,600 requests, so these matter to cold mounts, not to this workload.
- **No query for the LOOKUP before a CREATE in a hot directory.** It is about 0.2 of the 3.1 ms [under the directory's lock](mutation-latency.md#what-stops-hot-directory). After a false absence, the kernel refuses
  `O_CREAT` of an existing file to a caller who cannot write the directory, and skips `protected_regular`.
