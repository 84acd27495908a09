# The latency of one mutation

## Problem

A mutation took 1.2 to 1.4 ms around a log sync of 0.16 ms. `rm -rf` took 2.4 times as long as on strict MooseFS, and
`hot-directory` made 1,705 creates/s against a goal of 7,000. A preloaded library recorded the system calls of all
processes on one clock.

Unless stated otherwise, figures are from otherwise idle virtual machines with 32 EPYC cores and Linux 6.18. The array is
a tmpfs. All three logs are on one virtio disk with one queue and no FUA, under ext4 without a journal. Each table is from
one machine, and machines differ by up to a third.

## What a call costs

| Call | FUSE requests | Queries | Log entries | Block writes |
|---|---|--:|--:|--:|
| `unlink` in `rm -rf` | GETATTR, LOOKUP, GETATTR, UNLINK | 0 | 1 | 0 |
| One file of `tar -x` | 14 | 1 | 5 | 1 |
| One file of `hot-directory`: create, `fsync`, read elsewhere, unlink | 28, now 25 | 7, now 2 | 3 | 1 |

## The floor

A test program started the threads' writes together and waited for the last. The cells are the medians of three runs, in µs.

| Method | One writer | Three writers |
|---|--:|--:|
| `pwrite` of 512 bytes into written space, and `fdatasync` | 140, 187, 169 | 313, 348, 389 |
| `O_DIRECT` and `O_DSYNC`, 512 bytes | 177, 151, 177 | 346, 374, 391 |
| The same, 4 KiB | 163, 142, 190 | 324, 296, 364 |
| The same through AIO, polled | 3,798, 219, 3,799 | 285, 184, 248 |
| AIO without the flush | 84, 58, 98 | 107, 99, 97 |

A blocking sync wakes its thread twice, after the write and after the flush. With AIO a kernel worker issues the flush. The
3.8 ms match a time slice: presumably that worker waited behind the polling thread, which did not yield.

Three writes of 240 µs and four loopback messages of 12 µs give a floor of about 290 µs for a mutation.

## Changes

Each row adds to the one above. Two alternating runs; `tar` and `rm -rf` are of 200 small files in one directory, in ms.

| | `tar -x` | `rm -rf` | `hot-directory`, creates/s | Its busy cores |
|---|--:|--:|--:|--:|
| Before | 1,160, 1,156 | 239, 244 | 1,878, 1,874 | 8 |
| Log writes through AIO | 1,224, 1,218 | 243, 248 | 2,163, 2,297 | 10 |
| Overlapping writes and 8 appends in flight (not kept) | 1,299, 1,227 | 250, 253 | 2,234, 2,516 | 10 |
| `sched_yield` in the poller's spin | 1,039, 971 | 196, 195 | 2,328, 2,526 | 9 |
| A spin of 1 ms in a burst, while half of the CPUs are idle | 725, 624 | 157, 129 | 2,515, 2,466 | 10 |
| Reply threads that wait through a mutation (not kept) | 794, 683 | 128, 129 | 2,439, 2,572 | 10 |
| The spin while any CPU is spare | 664, 545 | 121, 95 | 3,047, 3,277 | 15 |
| The last row without AIO | 1,300, 1,000 | 176, 154 | 2,297, 2,269 | 13 |
| The same without the yield instead | 1,485, 938 | 289, 135 | 2,949, 3,052 | 15 |
| The same with `io_submit` as a long call instead | 941, 868 | 142, 124 | 2,446, 2,604 | 14 |

AIO alone gains a serial program nothing, because the completion must then wake the poller. The spin has a price: during
a series of mutations, the mount and each replica occupy a core that would have been idle.

In a trace of the best row, UNLINK took 420 µs: 20 to reach the leader, 25 to 60 there, 30 to start the three writes,
240 to 280 on the disk, and 65 for the acknowledgements, the apply and the reply.

**The order of the leader's calls.** A later trace showed the leader's own write, and one recall per holder, ahead of the
appends. The appends now leave first. Each such call takes 10 to 35 µs; the gain was not measured by itself.

**Permission leases.** Five of the seven queries for a file in a hot directory were the kernel's permission checks. The
leader now leases a second key for such a directory, which only `chmod`, `chown` and the like recall. FUSE does not tell a
check from a `stat`, so the daemon reads the caller's system call. Alone this gives 8% (below). A first version let the
directory seem constant to the entry cache, which then cached an absent name and so disabled the shortcut.

## What gained nothing

Three alternating runs of `hot-directory`, in creates/s. Each row differs from the first in one respect.

| Variant | |
|---|--:|
| AIO, the spin, permission leases, and reply threads that wait through a mutation | 3,161, 3,307, 3,148 |
| No permission leases | 2,882, 3,072, 2,921 |
| **Reply threads as before** | 3,247, 3,273, 3,395 |
| Two log writes in flight | 2,951, 3,322, 3,147 |
| Records padded to 4 KiB | 2,899, 3,094, 3,148 |
| The next batch waits for the last one's commit, so that the three flushes merge | 2,824, 2,979, 2,925 |
| The next batch waits for the leader's write | 2,839, 3,076, 3,028 |
| Helpers yield while they spin | 3,093, 3,364, 3,371 |
| No queued calls | 3,052, 3,130, 3,190 |
| No process on the CPU of the disk's interrupt | 3,325, 3,341, 3,393 |

The waiting reply threads also slowed `tar` here, from 634 to 691 ms to 840 to 961 ms.

**Wrong guess.** An entry waits for the write in progress on each replica, so overlapping writes were expected to save a
fifth. The disk was already taking 10,000 writes with flushes per second. Commit `a3d61ba` has them, with a rule for torn
records, and `81ef65e` removes them. They may pay where each replica has its own disk, which was not measured.

## What remains of `rm -rf` and `du`

At `faac979`, `compare_programs.py` gave `rm -rf` 230 ms against strict MooseFS's 114. That is 1.1 ms per entry, far above
the floor and above the 137 to 146 ms of the flat directory on the second machine. **The cause was not found.** The flat
directory had one other holder per file, and this tree has up to three, so the experiments understated the recalls. The
leader's connection groups also came in between. Neither was traced on an idle machine.

`du` takes 21 ms against 16. It makes three FUSE requests per entry, of about 15 µs each at best, and no change here
addressed them.

## What stops `hot-directory`

The kernel holds the directory's lock from LOOKUP to the reply to CREATE or UNLINK, and a reader's LOOKUP shares it. In the
steady state a traced mount finished one file every 3.1 ms:

| Under the lock, per file | ms |
|---|--:|
| CREATE and UNLINK. Each waits for the write in progress and for its own, of 0.25 ms each, on the slowest of three replicas | 1.9 |
| Two lookups at the leader | 0.4 |
| The rest: seven wake-ups of a caller at about 0.09 ms each, and three hand-overs of the lock | 0.8 |

7,000 creates/s on 8 mounts allows 1.14 ms. Two mutations on an idle cluster take 0.84 ms, and the five other requests
at least 0.2 ms, so the goal needs the latency of an idle disk at 21,000 mutations/s.

**Not built: the create outside the lock.** After CREATE the kernel unlocks the directory and sends a GETATTR before `open`
returns. CREATE could be answered at once, and that GETATTR delayed until the commit. This needs inode numbers that are
reserved in advance, and a lost race would use up the kernel's one retry. It would remove under a third of the time
above, and `unlink` has no such request.
