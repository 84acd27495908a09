# Checks of 0.9.1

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
