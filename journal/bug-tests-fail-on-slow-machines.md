# Tests failed on a slow machine, by their total time

**Found by** CI, in a run of 2,727 s where 766 are usual, and by an independent test of the limits, by a model, on nine of 32 CPUs.

| Test | How it failed | Cause |
|---|---|---|
| `many_open_files_lapse_lease` | A barrier's 90 s for 40,000 creations | A fixed timeout |
| `deep_rename_aborts_replicas` | The 400 s of every case. It takes 466 s on one CPU | A fixed timeout |
| `health_probe_deposes_leader_on_full_disk` | It passed in 346 of those 400 s | The same |
| `rolling_restart_elects_replaying_replica` | `wait-healthy` outlasted the 150 s of every command, during a replay | A fixed timeout |
| `test_clone_is_intact_on_another_mount`, `test_mounts_match_a_local_file_system` | No end in 150 s, with the preload library | A fixed timeout on a slow disk |
| `writers_block_metadata` | `stat` took 18.7 s, where the test allowed 3 | The time to copy 500 MiB |

## The clone and the model test

Both had run with the library, whose handling of offsets had just changed, so a hang of the library was the first guess. A quarter of a CPU did not reproduce it.
The log of the failed run shows the disk instead: a mount took 850 ms from its join to its mount, which usually takes 10 to 20.
The tests with the library start together with the longest cluster tests, when the disk is busiest, and their plain copies run near the end.

| Clone of 92 files, one run each | Commands in the log | Seconds |
|---|--:|--:|
| Plain | 363 | 1.3 |
| With the library | 363 | 1.2 |
| Plain, each `fdatasync` delayed by 0.4 s | 384 | 59 |
| With the library, the same | 389 | 57 |

That delay omits the log's writes, which use AIO. So the clone is a sequence of about 500 synchronous writes with or without the library, and 0.3 s for each exceeds the timeout.
The failed run itself cannot be examined further. Neither test reported a wrong result.

## `writers_block_metadata`

The guess was that the daemon had stopped reading requests until the array returned. On a tenth of a CPU the call took 8.7 s and returned during the outage, and on a fifth 7 ms.
The kernel has one queue, so `stat` waits while the daemon copies the 500 writes before it to the [spool](bug-writers-block-metadata.md).

## A later run on nine CPUs

It shared the machine with builds and other clusters, at load averages of 200 to 1,800. Five of 1,765 tests in `shared` failed.

| Test | Cause | Change |
|---|---|---|
| `fstat_precedes_size_of_buffered_write` | A [bug of the mount](bug-mapping-below-fstat-size.md) | Fixed |
| `new_replica_keeps_old_peer_address` | `replica replace` gives a new replica 3 s to answer, and the test did not wait for its start | It and five similar cases wait |
| `cluster_up_of_ordinary_user` | Its user's ports met those that another test had reserved | A network namespace |
| `test_installed_programs_work` | `cpack` took over 150 s | No timeout |
| `test_mass_expiry_delays_fences_of_late_mounts` | The proxy passed nothing for 96 s instead of 10, so the mounts were rightly fenced. All four got their answers within 4 ms, which points to a stall of the test's own process. That is not proven | None |

## The fix

| Option | Verdict |
|---|---|
| Longer timeouts | Every hang takes as long, and a slower machine fails again |
| Scale them by a measured speed | The disk's latency changes within a run |
| Progress from the counters of `/proc/PID/io` | Heartbeats would count |
| **Progress is a write to a replica's log** | Chosen: `tests/progress.py` |

A command, a program, a case and a `wait_until` without a timeout of its own now fail once their timeout passes without a commit, or after six timeouts in all.
A `wait_until` with its own timeout, and every promised deadline, is unchanged. The cost is that a hang beside other commits takes six times as long to fail, and that a stall which ends within that time passes.

`writers_block_metadata` keeps the array away, and the writers from failing, until the `stat` has returned. It fails once the call has waited for 3 s in which the daemon read no write.
A second reader rejected the first replacement, which repeated the call until one was prompt: that accepted an error, a cached answer and a stall of up to 147 s. The other changes kept their verdicts, and a third reader accepted the present form.
