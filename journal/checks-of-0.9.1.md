# Checks of 0.9.1

## On the final source

`7af0c106`, one run each. The long tests and sanitizers ran together and beside CI, at a load average that fell from about 240 to 80.

| Check | Result |
|---|---|
| An independent recorder and checker, 120 s under two concurrent faults | No violation in 147,331 calls |
| The same with the library on half of the mounts, and power losses of block servers | **The first run reported 462 calls without a lease.** The same seed again, and another, had no violation in 253,690 calls |
| A tester's extension of it, with crash loops, stalls, backups and quotas, twice | No violation in 160,001 calls |
| 10,000 new simulation seeds, from 1,000,001 | **One failed** (N463) |
| The long history tests, one of them shortened to 20 minutes, and the maintenance tests | 10 passed |
| The long fault tests | 26 passed, and **4 failed**. Those passed at a load of 35, with a slowest frame of 2.1 s for 120 mounts |
| pjdfstest, `fsx` and fio, without and with the library | 20 passed each |
| Both soaks of 30 minutes | No violation in 1.6 million operations, but **both failed their checks of leaks**, and so ended before `fsck` |
| The soak without faults for 8 minutes, at a lower load | Passed |
| `asan` and `tsan`: unit tests with 3 seeds, without the simulation | Passed |
| The same on real processes | 1,392 passed and **1 failed** with each. No report |
| `scsi` failover in a guest with Linux 6.1 | Passed. NVMe was skipped |

| Failure | Explanation |
|---|---|
| Calls without a lease | The printed calls began 7 ms after the end of a replica's partition, inside the mount's own. The recorder's two faults share one proxy, and the first to end restores it. One of those calls took a lock, so the mount did reach the leader. The record was not kept, so this rests on its log and the recorder's code |
| Seed 1,004,699 | On a full array with `operation_timeout = 8s`, a write waited 3.8 s for a writer that was waiting for space, and then for space itself. It gave EIO instead of ENOSPC. No fix was tried |
| The long fault tests | Three missed a time limit, by 0.01 to 0.21 s. In the fourth, the test's own proxies ran out of descriptors before its fault |
| The soaks | Three mounts' threads rose from about 12 to 25, and two mounts' memory by up to 12 MiB after the first quarter, as the machine's load fell. The short soak had 25 to 28 threads from its start to its end, so I take that for throughput. With faults, the replica also had 7 more descriptors. **No full soak has confirmed this** |
| `asan`: `test_page_shows_the_cluster_with_hostile_names` | Probably its first write leases ended after 5 idle seconds, while it still damaged other files. It now takes them last, and has not run with `asan` since |
| `tsan`: `test_failover_and_takeover_cause_no_error` | One `rename` gave ESTALE, as J23 describes |
| CI beside those tests: 22 tests of the library | It served none of their calls. It uses the first 256 mounts of a namespace, and the other tests had added over 120. CI passed once they were gone |

CI on nine CPUs, at `0f7a1db6`, took 2,515 s. One case failed, because [a fix had ended its partition](bug-silent-former-address.md).

## Long tests and sanitizers, before the last fixes

One run each, on one machine of 32 cores with load averages of 80 to 280. `1784a672` is 0.9.0.

| Check | Commit | Result | Minutes |
|---|---|---|--:|
| Soak, `random_faults`: 1,450,012 recorded operations, 28 takeovers | `1784a672` | Passed | 31 |
| Soak, `no_faults`: 1,886,368 operations | `1784a672` | Passed | 31 |
| Soak, `random_faults`, with the stricter checks: 1,158,466 operations, 24 takeovers | `7bc27011` | **Failed**, only on [the replica's descriptors](#the-soaks-checks) | 32 |
| Soak, `no_faults`, with the stricter checks: 1,466,106 operations | `7bc27011` | Passed | 32 |
| `test_each_fault_twice` and `test_maintenance_under_faults.py` | `7bc27011` | 4 passed | 22 |
| `tests/faults` with the marker `long` | `1784a672` | 30 passed | 17 |
| `tests/history` with that marker, at their default lengths | `1784a672` | 6 passed | 62 |
| pjdfstest, `fsx` and fio | `1784a672` | 20 passed | 7 |
| The same with the preload library | `760cdebd` | 20 passed | 8 |
| `asan`, the script's tests on real processes | `1784a672` | 1,376 passed, 7 skipped, **2 failed**. No report | 30 |
| `tsan`, the same | `1784a672` | 1,375 passed, 7 skipped, **2 failed**, and the interruption of one of those left 1 without a result. **2 reports** | 35 |
| `tsan`, unit tests with 3 seeds, without `fuzz_test` | `1784a672` | 144 shards passed. Three shards of the simulation were stopped at 12 to 18 GB each | 29 |
| `tsan`, tests on real processes, interrupted, without a suppression of thread leaks | `760cdebd` | 591 passed, 7 skipped. No report | 9 |
| `asan`, the same, interrupted | `760cdebd` | 48 passed, **2 failed**. No report | 5 |
| Unit tests with 3 seeds, interrupted | `760cdebd` | 56 shards passed with `asan`, and 60 with `tsan` | 9 |
| Short soaks to try the changed checks, of 40, 330 and 70 s | `7bc27011` and its neighbours | The second passed. The others were too short: the caches still filled, or the replica had no role in both quarters | 10 |

The simulation did not run with `asan`, so `scripts/test-sanitizers.sh` has not run as a whole.

| Failure or report | Explanation |
|---|---|
| `tsan`: a race on the eventfd of the stop signal | A bug, [fixed](bug-stop-signal-on-isolated-thread.md) |
| `tsan`: an unjoined `ReplyThread` | Its idle thread had exited, and nothing is joined at the `_exit` of a takeover. See [the suppression](#the-suppression-of-thread-leaks) |
| `asan`: `test_failed_process_is_reported_with_its_log` | A bug, [fixed](bug-cluster-up-takes-traced-child-for-paused.md) |
| `tsan`: `test_file_is_compacted_during_random_overwrites`, interrupted after 10 minutes | Beside the writer, 16 to 18 MiB stayed in use, for a bound of 9. A compaction took 2 s. With `tsan`, the test now checks that bound only after the writer has ended, and passes |
| `tsan`: `test_unmount_succeeds_while_entries_are_pruned` | **Not confirmed.** The daemon logged nothing after `umount`, as if another program's mount namespace had a copy. 20 further runs passed. [A run before 0.9.0](relaxed-tests.md#threadsanitizer) had the same symptom |
| `asan`: `test_caller_that_wakes_after_the_lease_has_ended[entry]` | **Not explained.** Its set-up failed: the caller slept instead of waiting for its CPU. The check of the result did not run |
| `asan`, `760cdebd`: `test_page_shows_the_cluster_with_hostile_names` | **Not confirmed.** The page listed one failed close too few. That file may have been committed before the fence, in a slow set-up. It had passed on `1784a672` |
| `asan`, `760cdebd`: `test_fence_beside_hole_punches_and_faults_ends_the_lease[baseline]` | **Not explained.** The process that punches holes exited with 1, without a traceback. It had passed on `1784a672` |

## The soak's checks

A review by a model that had not written the changes before 0.9.0 found both checks weaker than before.

| Check | Weakness | Now |
|---|---|---|
| A mount's connections to block servers | Only the bound of 10 per server applied, so a mount could leak 48 or more instead of 4 | It has no more than it has created channels. Without faults, the two numbers were equal for all 6 mounts. Under faults, up to 12 channels had no connection, which could hide as many |
| The same | Sockets in `CLOSE_WAIT` counted as connections | They count as descriptors |
| A mount's memory | A higher `memory_limit` had raised the tolerance from about 9 to 15 MiB | At most 8.8 MiB. The largest growth in the four soaks was 7.0 MiB |

Two counts also varied by more than their tolerance of 4, without a leak:

- A block server's pool of pipes follows the load, and gave medians of 108 to 112 descriptors. Without it, the medians are constant. The pool must now be empty after the load.
- In the failed soak, the replica had medians of 103, 105, 104 and 113 descriptors as the leader, and of 85, 83, 79 and 85 in between, where a leak would have shown too. In a further run of 4 minutes,
  its accepted connections as the leader varied between 48 and 67 with the restarts of its peers, and its files between 7 and 10. Under faults, such a connection now counts only once its peer has closed it. A peer's leak shows in the peer's own count, and
  `no_faults` still counts them all. No soak of 30 minutes in the table above had this last change.

## The suppression of thread leaks

A pattern matches any frame that created the thread, and every task runs below `EventLoop`. So `thread:arenafs::EventLoop` hid nearly every thread leak. Narrower patterns are unreliable, because the sanitizer's stack omits the direct caller of `std::thread`.
The suppression is gone. With this sanitizer, only the `_exit` of a takeover skips the check of threads.
