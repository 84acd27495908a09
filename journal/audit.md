# The audit of the promises

A model that wrote no product code listed the promises of the design, the README and `docs/`, matched each with a check,
and ran those that need faults under load. The local machine had 32 cores, Linux 7.3, logs and LUNs on ext4, and a load
average of 60 to 155 from other work, so no time here measures speed.

## Promises and their checks

*History* is the recorder with its checker, *frames* is `farm` with `verify`, and `check_*` is in `tests/soak/feature_load.py`.
Those ran in every soak and on the separate machines. *Trial* is a script of this audit that is not in the repository.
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
Every round now checks that the long-lived processes have survived.
