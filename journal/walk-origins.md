# One request per path walk

## Problem

A `stat` through *n* directories sent *n* + 2 requests, and a mount serves about 32,000 requests/s in every mode.
Attributes had no timeout, because a pause of the machine can extend one beyond the lease (`kernel-cache.md`).

## What any safe design needs

A call that sends no request trusts the kernel's tick count, so every call must send one. `access(".")` consults
only the attributes of the directory at which it starts. Therefore **no directory at which a walk can start may have
cached attributes, and the daemon must know those directories.** The options were analysed against `fs/fuse` of Linux 6.12:

| Option | Why it was not built |
|---|---|
| The last component checks the lease, and ESTALE repeats the walk | `access`, `chdir` and `open(O_PATH)` of a directory send nothing |
| The same, with ATIME in `inval_mask`, so that only `stat` refreshes | The same calls remain, and the reply that sets a timeout clears the mask |
| A gate and the item behind it are never both unconfirmed | `stat(".")` has one item. A suspend also extends confirmed timeouts |
| Recognize a machine that cannot suspend | After a hypervisor's pause, one CPU can run before another has advanced the tick count |
| No `default_permissions`; cache entries of public directories only | `open(O_PATH)` and `readlink` of a cached directory send nothing. The option is per mount, so FIFOs stay unchecked |

## Chosen: track the origins

The first GETATTR of a call checks the lease, invalidates everything after a lapse, and reads `/proc/TID/syscall`.
Unless the call is known to keep no reference, all attributes are invalidated, none is cached until the call has
returned, and each directory that it searches becomes an origin. OPENDIR also adds one.

- **Origins last until FORGET.** `open("/proc/self/fd/N", O_PATH)` duplicates a reference without a request.
- **Ancestors are origins too.** A process can mount onto a descriptor and leave that mount through `..`, again
  without a request. This is the design's main cost: nothing above a listed directory is cached, so Python's imports,
  which list their directories, gain nothing. Dropping the rule would be stale only after such a mount *and* a pause of the
  machine, but it would be stale.
- **Pruning.** `FSCONFIG_CMD_RECONFIGURE` drops unused entries, which yields the FORGET after a `find`. It cannot
  drop a directory that is in continuous use. In the benchmark, the warm-up's cleanup leaves one more origin on
  four mounts, which accounts for about 265 requests per job.
- **Recalls invalidate**, so a writer no longer waits for a timeout, also with `"all"`. An invalidation makes the kernel
  discard replies in flight and check permissions against what it had, so a timeout is set only once a thread has
  received the same attributes twice.

## Gains

32 cores, Linux 6.18, otherwise idle, array on tmpfs, 8 mounts of 4 threads, three runs of 2.5 s at `0cf4c94` with
temporary switches. The first and third rows alternated, and the others alternated afterwards on the same machine.

| Variant | `job-start`, jobs/s | `farm`, frames/s |
|---|--:|--:|
| Entries of directories only, as before | 88; 85; 88 | 116; 116; 116 |
| Also their attributes | 178; 176; 184 | |
| **Also absent names** | 215; 203; 207 | 140; 133; 136 |
| The same without the takeover timer (can stall the mount) | 223; 225; 237 | |
| A helper for every queued reply, and `sched_yield` in the spin | 176; 185; 180 | |

Requests per operation, from one run each on another machine of that type. There `"all"` made 563 and 671 jobs/s and
135 and 146 frames/s, and the new default 147 and 158 jobs/s and 122 and 121 frames/s.

| | GETATTR | LOOKUP | OPEN, FLUSH, RELEASE | READ | WRITE |
|---|--:|--:|--:|--:|--:|
| A frame, before | 750 | 145 | 56 | 97 | 81 |
| A frame, after | 274 | 112 | 56 | 97 | 83 |
| A frame, `"all"` | 53 | 68 | 56 | 98 | 85 |
| A job, before | 3,354 | 644 | 100 | 62 | |
| A job, after | 983 | 349 | 99 | 62 | |
| A job, `"all"` | 102 | 167 | 99 | 62 | |

No GETXATTR precedes a direct write. FLUSH stays for record locks. The GETATTR after a file's LOOKUP stays, because
`fstat` of a duplicated `O_PATH` descriptor would otherwise send nothing.

One run each of other policies, against 178 jobs/s and 133 frames/s: no spinning gave 140 and 135, a spin of 20 µs 152
and 119, a helper from two queued calls 172 and 137, and reply threads at any load 133 and 117.

## Failures

- **Programs became slower.** An inspection takes 3 to 5 µs, and in a listed tree every directory made one. Python's
  imports went from 77 to 98 ms, a build from 204 to 249 ms and `git clone` from 855 to 934 ms. A directory without
  cacheable subdirectories now declares them all origins and stops inspecting (`19b1c1c`). That change was compared only on a busy machine, whose noise hid
  any effect. At `faac979`, on another idle machine, the imports took 107 ms and the build 238 ms, so the cost probably remains.
- **The read can block.** `wait_task_inactive` waits while the thread is queued. The poller therefore arms a timer after
  which another thread replaces it. From Linux 6.12 a sleeping thread can stay queued, and the first fix for that could wait
  until the thread woke (the kernel list's thread "Debugging lost task in wait_task_inactive()"). Here that would be a
  deadlock, so 6.12 to 6.17 do not cache attributes, except from 6.12.54 on. None of those kernels was measured. On
  6.18, 32 callers under a CPU quota of 40% ran for 6 s without an error.
- **A thread could keep an entry's timeout pending**, by running in the kernel or blocking in another FUSE mount, and
  calls in the parent then failed with EIO after 30 s. Only a stack inside the handling of a lookup's reply now counts
  as pending, and system time in 25 samples outside memory reclaim counts as progress. Both cases have a test that
  gives EIO without the change.
- **Pruning made `umount` fail with EBUSY**, for 10 ms that began 120 ms after a `find` of 3,000 directories. The pruner
  now closes its descriptor of the root before the reconfiguration, and holds it only for `statx` and `fspick`.
