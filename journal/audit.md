# The audit of the promises

A model that wrote no product code listed the promises of the design, the README and `docs/`, matched each with a check,
and ran those that need faults under load. The local machine had 32 cores, Linux 7.3, logs and LUNs on ext4, and a load
average of 30 to 155 from other work, so no time here measures speed.

## Promises and their checks

*History* is the recorder with its checker, *frames* is `farm` with `verify`, and `check_*` is in `tests/soak/feature_load.py`.
Those ran in the soaks and on the separate machines; `check_appends` and `check_cached_path` only from `07bfd35` on in both.
*Trial* is a script of this audit that is not in the repository.
The last column names existing tests, which the audit matched by name and did not run unless [Runs](#runs) says so.

| Source | Promise | Checked by the audit | Other tests |
|---|---|---|---|
| Design, README | P1: data survives after `fsync` or `close` | History, frames and `check_large_file`, with power loss | `test_server_crashes.py` |
| | P2: metadata is linearizable | History | `test_cache_leases.py`, `test_kernel_cache_pauses.py` |
| | P3: no write after a confirmed fence | History with its fences | `test_fencing.py` |
| | P3: EIO within one lease period | History with its outages; probes in real partitions | `test_partitions.py` |
| | P4: no corrupt or foreign bytes | History, frames, reads after restores | `test_lun_files.py` |
| | P4: a mismatch is reported within one pass | | `test_injected_damage.py` |
| | P5, F3: repair frees nothing referenced | Continuous passes under faults, then frames and a whole pass | `test_repair.py` |
| | F1: a slow store causes no fencing storm | | `test_mass_expiry.py` |
| | F2: a paused node's queued writes are refused | Pauses and held requests under history and frames | `test_fencing.py` |
| | Design target; bandwidth grows with block servers | | Measured in `docs/sizing.md` only |
| `promises.md` | A minority of replicas may lose its directory | Erased replicas, also with a power loss | `test_replica_recovery.py` |
| | Accepted writes commit within about 1 s | Trial: 1.01 to 1.03 s | |
| | The wall clock does not matter | Steps of the servers' clocks | |
| | A failed mutation has no late effect | History | `test_partitions.py` |
| | A pause below 4 s only delays calls | Trial: eight pauses of 3.8 s | |
| | A fenced mount rejoins, and its writable handles fail | History, `check_locks` | `test_failures.py` |
| | A leader that no mount reaches hands over | Real partition: after 3 s, with no lapse | |
| | Every loss appears in `events` | | `test_lost_writes.py` |
| | Recovery times | | The `long` tests of `tests/faults` |
| `architecture.md` | I1 to I8; a crash leaves a prefix | Simulation | Spin models, mutants |
| | An idle process does not spin | Trial: at most 1.1% of a core | |
| `posix.md` | Locks exclude across mounts, and an unlock commits | `check_locks` | `test_locks.py` |
| | Unlinked open files stay usable | `check_unlinked_file` | `test_namespace_coherence.py` |
| | Appends are atomic | History, `check_appends` | `test_data_coherence.py` |
| | Extended attributes are visible at once | `check_extended_attributes` | `test_model.py` |
| | Permissions, mappings, listings and limits | Trial: access time and refused `ioctl` and `fallocate` modes | The rest of `tests/posix` |
| `kernel-cache.md` | The default holds through any pause | History with paused mounts and machines; `check_cached_path` | `test_kernel_cache.py` |
| `space.md` | ENOSPC only when the array is full | | `test_capacity.py` |
| | Compaction and shared extents keep the bytes | `check_fragmented_file` | `test_file_compaction.py` |
| | Deleted space returns | Every soak. Trial: 1,832 applications killed during calls | |
| `quotas.md` | A single writer stops at the limit and keeps its data; inode limits are exact | `check_quota` | `test_quotas.py` |
| | Rules for holes, hard links and renames | Trial | `test_quotas.py` |
| `operations.md` | Replica changes and LUN moves can be interrupted and repeated | `test_topology_changes_under_faults` | `tests/operations` |
| | Transfers and graceful restarts lose nothing | `test_history_during_administration` | `tests/operations` |
| | Added LUNs; retired members | | `tests/operations` |
| `backup.md` | A restore gives the backup's names, whole unchanged files and no foreign bytes, and can be repeated | `test_restores_under_faults` | `tests/backup` |
| `runbook.md` | One complete replica refills two empty ones | Trial: six times under load | |
| | Two nodes with one name | Trial, see defect 5 | |
| `consensus.md` | A write to a full log disk is retried | Trial: one disk and all three, for 12 s | |
| `block-server.md`, `fencing.md` | A LUN starts closed; a flush fails after a restart | Power loss of block servers | `test_lun_files.py`, unit tests |
| `scrubbing.md` | No false finding; passes survive crashes | Every soak | `tests/scrub` |
| `monitoring.md` | Health, alerts, metrics, `top` and `info` | Trial, see defect 2 | `tests/monitoring` |
| `commands.md`, `deployment.md` | `fence` waits for a dead block server; `ro` and `noexec` | Trial | `tests/cluster`, `tests/packaging` |
| `configuration.md` | `memory_limit`; errors name the key | | `test_mount_memory.py`, `test_bad_input.py` |
| `security.md` | Keys, roles and bounded input | | `test_bad_input.py`, `tests/fuzz` |

## Runs

### One machine

A run passes if every check of its test does. The last audited commit is `faac979`.

| Test | Commits | Operations | Result |
|---|---|--:|---|
| `test_each_fault_twice`, 120 mounts | `943cf5b`, `db0ce3f`, `faac979` | 714,982; 667,941; 771,177 | Passed |
| The same | `44c889b` | 738,206 | Clean history. Stopped while all 120 mounts verified every frame; now eight do |
| The same, 4 mounts | Six from `943cf5b` to `faac979` | 1,280,512 | Passed |
| The same, with the features of Linux 5.14 | `390728b` | 213,697 | Passed |
| `test_history_during_administration`, 200 s | The same six | 1,571,902 | Passed |
| Simulation, 900 new seeds each | The same six | | Passed |
| 66 replica changes, 57 LUN moves and 9 restores under faults | `4d72922` | 1,043,440 | Passed |
| The same three tests, 120 s each | `db0ce3f`, `faac979` | 304,674; 389,674 | Passed |
| The six tests of `test_mass_expiry.py` with 120 mounts | `390728b` | | Passed |
| `test_soak[no_faults]`, 25 minutes | `44c889b` | 2,139,489 | **Failed** on descriptors only (defect 3) |
| The same | `32c8f96` | 2,099,003 | Passed |
| The same | `db0ce3f` | 2,281,471 | **Failed** on threads only (see [Open](#open)) |
| `test_soak[random_faults]`, **one hour**, 537 rounds, 58,275 frames | `07bfd35` | 3,649,781 | Passed |
| The same, 45 minutes, 411 rounds | `db0ce3f` | 2,876,394 | **Failed** on the replica's threads only |

In the hour, the medians of the second and last quarters were 86 and 88 MiB for the replica, 19 and 18 MiB for the block server,
and 39 and 41 MiB for a mount. No process gained more than three threads or one descriptor. No soak ran on `faac979`.

The model test's million operations passed at `b00d80e`, before this audit. `lseek(SEEK_END)` beside a mapping and `fstat` gave
an old size in 165 of 2,000 trials at `4d72922`, and in none at `8ef16c5`.

### Separate machines

The set-up and the load were those of [the earlier check](separate-machines.md), plus `feature_load.py`. One LUN had `direct_io`,
and a tenth machine was the reference clock. No run had a violation, a missing or wrong file, a finding or a crash.

| Commit | Faults | Files verified | Operations | Fences | Clock bound, ms |
|---|---|--:|--:|--:|--:|
| `44c889b` | The plan below | 15,398 | 207,998 | 37 | 2.4 |
| `57387c5` | 45 random power losses, partitions, pauses and a slow array disk | 20,049 | 342,514 | 22 | 2.6 |
| `57387c5` | Six steps of each server's clock, from −3 to +400 days, and five transfers. No call gave EIO | 5,676 | 122,992 | 0 | 2.5 |
| `8ef16c5` | Half of the plan, and a power loss of the store with its disks at 10 operations/s | 7,692 | 69,891 | 24 | 3.6 |
| `faac979` | The plan | 13,887 | 176,005 | 37 | 4.5 |

The plan takes 270 s. All machines lose power three times, once with a replica erased, and so do the store and the array.
Partitions of 9 to 12 s cut off a client (both ways, and one way), each replica with a client, the array and all clients. One
array disk runs at 20 operations/s and then loses power, both run at 5 MiB/s, the store has slow disks and 10% packet loss, and
a client is paused. After both runs of the plan, deleting every file returned all space and inodes.

At `faac979`, 2,477 probe calls overlapped a time more than 6.3 s after their machine had last reached the store, and all gave
EIO. One took longer than 0.5 s, because its whole machine was paused.

## Defects

None gave a wrong byte or lost acknowledged data.

1. **A saturated array made `close` fail, with no fault.** With both array disks capped at 15 MiB/s, 16 files of 24 MiB need
   13 s. They took 53 to 60 s, six closes gave EIO, and the block servers wrote 2.2 GB in 70 s. Every file started with a write
   timeout of 3 s, and each expiry sent the extent again into the same queue. The earlier slow-disk faults had missed it because
   their load was light, and because the checks accept EIO during a fault. `a08f0b8` waits while the LUN makes progress.
   `test_slow_array.py` failed before it, with 1.6 and 2.2 times the bytes written.
2. **A replica with a full log disk looked healthy.** `/health` and `status` showed no problem, so no alert fired. With all
   three disks full, only the leader's `/health` failed. Fixed in `07bfd35`, with a test in `test_role_endpoints.py`.
3. **A block server's descriptors were not flat.** The medians of the quarters of a soak were 159, 181, 197 and 197. Its pool of
   pipes was bounded at 256, but kept every peak. After `00e109c`, all four are 118.
4. **EMFILE for a new log segment stopped a replica** until its restart. Only ENOSPC was retried. The trial passes at `db0ce3f`.
5. **Three statements of the manual were wrong.** Two nodes with one name do not fence each other in turn: the newer process keeps
   it. A read-only handle does not survive a fence if its file is unlinked. A writer that cannot reach the array has 6 s, not
   60 s, if another mount wants the file.

One `rename` in 738,206 operations at `44c889b` gave ESTALE, which the checker treats as an unknown outcome. It was not
traced. It fits the [known race](estale-races.md#what-remains).

## A handover that made progress was revoked

At `faac979`, seed 95597 of the simulation's first 100,000 failed. With no fault, but a nearly full and fragmented array,
a writer committed its pending data a few blocks at a time. The handover's timeout ignored those commits, so the leader revoked
the lease and the writer's `write` failed. Each commit now restarts the timeout, during the first six timeouts. Without that
bound, a holder that never receives the notice would keep the lease until the waiter's own timeout.

## The soak can fail

| Change | Result of a soak |
|---|---|
| Mutations do not wait for recalls | The history had a stale read, within 30 s |
| One extent in 500 is never freed | The scrub pass had three findings, within 30 s |
| One inode in 100 is never reclaimed | After 30 s, the scrub pass and `fsck` were clean, but 10 inodes and 8.9 MB remained |
| None, but only 60 s, in which caches and pools still fill | Memory, threads and descriptors all counted as leaks |

Six recent mutants were run, and each was killed: `leased_query_needs_current_session`,
`create_is_not_repeated_after_unlink`, `removal_ignores_an_unlinked_expected_directory`, `failed_log_is_freed`,
`lease_holder_is_asked_before_reclaim` and `superseded_read_after_revocation`, at `4d72922`.

**A mistake.** The first one-hour soak, at `44c889b`, was void: `erase_replica` killed the long-lived replica, and the monitor
reported that only at the end. Its 3,710,348 operations in 512 rounds had no violation, but the final checks did not run.
Every round now checks that the long-lived processes have survived. The soak at `07bfd35` was 11 minutes old by then, and had
not yet erased that replica. A debugger applied the same correction of `erase_replica` to its running harness.

## Open

- **A saturated array still resends.** At `8ef16c5`, the trial of defect 1 had no error, but took 32 to 36 s instead of 13, and all
  mounts still logged timeouts. Perhaps one LUN starves another on the same disk. The cause was not confirmed, and a longer
  queue may still end in EIO.
- **Thread counts are not flat if the machine's load changes.** In the failed soak at `db0ce3f`, the load average fell from about
  110 to 45. Mounts went from 8 threads to at most 19, and the leader from 8 to 14. In the concurrent soak with faults, the
  replica went from 8 to 15 and stayed there. Reply threads and helpers start when cores are idle, which probably explains it. The
  replica of `07bfd35` stayed at 8 meanwhile, so a later commit contributes. The pools are bounded, at 64 threads and 16 reply threads. The test's limit was not changed.
- **Memory without faults grew within the tolerance, but had not levelled off** after 25 minutes at `db0ce3f`: by 1 to 2 MiB per
  quarter in the mounts and the leader. At `44c889b`, a mount without `farm` grew by 0.2 MiB. A new cache of 4 MiB may
  explain the mounts. In a trial, a mount stayed at 8.2 to 8.5 MiB from 50,000 to 275,000 created and deleted files.
- **Before Linux 6.6, a buffered read that fails partway is short.** `arenafs-bench` counts the missing bytes as wrong, so
  `test_acknowledged_files_survive_sigkill_of_every_process` failed in 17 of 72 runs with `ARENAFS_BASELINE_KERNEL=1`.

## Not covered

- On these virtual disks `O_DIRECT` writes survive a power loss. The log is written that way since `67ebe28`, so the later
  runs cannot show that it is synced. The source opens it with `O_DSYNC`.
- On separate machines, the clocks were known only within the bounds above, and the load was light.
- No real process ran with a full array under random faults. The simulation does.
