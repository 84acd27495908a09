# Tests failed on a slow machine, because they shared the CPU weight of one daemon

**Found by** a run of CI on nine of 32 CPUs, at a load average of about 180. Seven tests of `shared` failed, and each passed alone. Its log was not kept.

| Test | How it failed | What it ran in pytest's session |
|---|---|---|
| `slow_link_fences_live_mount` | A fence at a reply delay of 2.2 s, which leaves 0.8 s of margin | The mount and the proxies |
| `test_failover_and_takeover_cause_no_error` | EIO after 61 s | All mounts, a block server and its proxies |
| `test_failed_path_causes_no_error_and_returns[safety-cut_off_from_mounts]` | Errors on all mounts | All mounts and their proxies |
| `move_below_snapshots_aborts_replicas`, `waiting_reclaims_keep_store_at_limit` | The leader was lost, in both within 7 s | All replicas |
| `power_loss_during_lun_move_blocks_elections` | 20 s passed in the set-up | The replicas and a block server. `lun move` could also precede that server's start |
| `cache_mappings_stall_daemon` | 400 s without a commit | Programs that create two million mappings |

## Cause

With `kernel.sched_autogroup_enabled`, Linux divides the CPUs equally among sessions, and a nice value counts only inside one. `cluster up` gives each daemon its own session.
Everything else shared one: 48 workers, their programs and proxies, the daemons that tests restart, ctest and the linters.

To reproduce it, two or three copies of the history test ran on three CPUs, beside 30 busy loops in pytest's session. A mount's main thread there ran for 0.5 s and waited for a CPU for 51 s.

| Sessions | Runs | Failed | Slowest recorded call |
|---|--:|--:|--:|
| One | 11 | 4 | 71 s |
| One for each worker and daemon | 12 | 0 | 9.4 s |

- One failure had the symptom from CI: `sendfile`, `write` and `close` gave EIO after 60 s, with no fence. The test had killed the other block server, and the remaining one reached the store only through the starved proxies, so its calls timed out for 90 s.
- In one, that server did not open its LUNs within 60 s.
- In two, a mount logged nothing for 50 and 63 s, and was fenced. No stack was captured, so starvation is not proven for those. A monitor of the daemons' threads saw no such pause in the seven later runs, or in ten more minutes with four copies.

The same load reproduced the timeout of `cache_mappings_stall_daemon` in one run of one. It did not reproduce the other five, so their cause is inferred from the last column.

**Wrong guesses.** A deadlock among page leases, because 61 s is `operation_timeout`. A reply thread that holds a lock at `SCHED_IDLE`: none starts on so busy a machine.

## Fix

- Each pytest worker, and each daemon that a test restarts, has its own session. The controller forwards SIGINT.
- The number of running tests follows the machine (`tests/concurrency_limit.py`). It also watches the disk, which was the slow part [in CI](bug-tests-fail-on-slow-machines.md).
- Nine waits in set-ups use the progress timeout instead of 20 to 40 s, and the mapping case commits between its steps.

| Measure of the load | Verdict |
|---|---|
| `/proc/pressure/cpu`, the load average | They count the niced linters, and CPUs that the run may not use |
| `/proc/schedstat` | Needs a kernel option that the test machine lacks |
| **Idle and niced time of the allowed CPUs in `/proc/stat`** | Chosen. Time that a hypervisor steals counts as busy |

With these changes, `shared` took 649 s on nine CPUs, and none of the seven failed. One other case showed [a deadlock of the mount](bug-load-waits-for-blocked-writer.md).
That run counted all niced time as spare. The linters' session got its tenth even beside 35 clusters and seven runnable threads per CPU, so niced time now counts at 40%.

**Tests.** `test_worker_and_restarted_process_have_own_sessions` and `test_concurrency_limit_follows_spare_capacity`.

**Seen on the way.** While the only block server's calls to every replica timed out now and then, the leadership moved seven times in 50 s, because each leader saw that server probe the other replica.
