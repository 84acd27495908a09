# An independent test of page leases, failover and witnesses

A model that wrote none of the code ran these on one machine with Linux 7.3, at a load average of 70 to 170. Each cluster had three
mounts unless stated, and most were on tmpfs. "Both modes" means with and without `ARENAFS_BASELINE_KERNEL=1`. No older kernel ran.
The binaries were built before their last rebase, so each has the changes of the commit below and not exactly its tree.

| Binary | Has the changes of |
|---|---|
| A | `53399cb`: page leases and failover |
| B | `552344a`: also flow control and witnesses |
| C | `84c5926`, and then `567a91a` for pjdfstest and the history checker: the fixes below |

## Runs

No run lost acknowledged data or returned wrong bytes, and no process logged a crash in the runs that checked for it.

| Check | Binary | Result |
|---|---|---|
| pjdfstest, both modes | A, C | 8,798 tests pass in each of the four runs |
| fsx with mappings, on one mount and changing between three, both modes | A | 54,823 operations pass |
| The same between three mounts, also with AIO and io_uring | C | 63,919 operations pass |
| The history checker: 9 runs of 45 to 70 s under faults, 3 of them in baseline mode | A, B, C | 286,702 calls. Five runs report nothing. See below for the others |
| Counters in 8-byte slots and an appended log, in one mapped file: stores, writes, AIO, copies, `sendfile`, reads into the mapping, truncation and holes. A read must lie between the last acknowledged and the last started value | A, B, C | No error while only servers were killed or paused, or links delayed or reset. Under fences, pauses and partitions of mounts, it found defects 6 to 8 |
| LMDB, and SQLite with both journals, under faults | B | 3,503 acknowledged commits, none lost or based on an old state |
| Execution of a file that another mount rewrites, and mappings of snapshots and unlinked files | B, C | Correct |
| `farm` on four block servers: one killed or paused with the leader, two down, then every server killed and one replica emptied | B | One EIO, on the mount that was fenced. `fsck` is clean |

The checker's four other runs:

- One in baseline mode reports ENOMEM in outages, which is N318. It passes with ENOMEM accepted like EIO, as in all later runs.
- Two in baseline mode each report one short `read` during a fence or a pause of its mount, which `posix.md` allows. The checker takes it for wrong bytes.
- One reports a failed page fault as N17. Its mount was being fenced.

## Defects

| | Defect | State |
|---|---|---|
| 1 | Crossed `memcpy` between the mappings of two files never ended, with 1 ms of network delay | Fixed |
| 2 | While the fences of three dead mounts of five were held, a healthy mount got SIGBUS or EIO after 60 s | It now waits 50 s (N323) |
| 3 | So it did behind a writer that had lost the array. Behind such a reader, writers waited 59 s | 50 s (N323), and 2 s |
| 4 | With 10,000 lock ranges, a page fault gave SIGBUS and `ftruncate` ENOLCK | Fixed |
| 5 | Crossed writes from mappings deadlocked for 60 s | Fixed for `write` and its vector forms. N332 for `io_submit`; io_uring was not tried |
| 6 | A fence during a hole punch or truncation blocked the file for good, and leaked about 100 threads per second | Fixed: it showed within 19 fences in four runs, and now not in 180 |
| 7 | One fenced descriptor makes its mount refuse all stores to the file | N330 |
| 8 | An unlock succeeds after an earlier store was refused | N331 |

Random faults found 6 to 8. The others came from asking, for each wait in `PageLeaseHolder`, what the awaited side can be waiting for.
The first sign of 8 looked like a loss, because the counter test took an unlock for a commit. It no longer does under faults.
