# Do the reproducers fail without their fixes?

A model that wrote none of the fixes ran the scripts of `tests/cases`, as of `0e2b898`, on released programs. Each ran once, on Linux 7.3 and a busy machine, with `ARENAFS_BUILD_DIRECTORY`
and `--runxfail`. It omitted those that saturate CPUs, can hang a process, or need Btrfs or NFS, and of the later ones also `regressions` and the open bugs.

| Scripts | Program | Run | Showed the bug |
|---|---|--:|--:|
| Those that first showed the bugs of 0.1.0 | 0.1.0 | 129 | 124 |
| Later ones | The last release before the fix | 133 | 120 |

| The other scripts | Result |
|---|---|
| `mount_helper_accepts_name_in_use`, `mount_helper_under_systemd` | They showed the bug once the mount helper was that of 0.1.0 too |
| `revoked_write_lease_keeps_old_pages`, `host_name_moves_and_returns` | They failed with an exception instead, at stale data and at EIO |
| `held_fences_fail_other_writers` | It passed, and [was corrected](bug-brake-withholds-space.md#the-strength-of-the-first-test) |
| `sqlite_wal_across_mounts` | It failed in 4 of 5 runs. `test_sqlite_wal_database_is_used_by_one_mount_at_a_time` failed too |
| `short_partition_lapses_lease` | It failed in only 2 of 6 runs on 0.2.0 |
| `leader_without_replies_lapses_leases` | It passed 6 of 6 runs on 0.2.0. Its [phases](bug-unreachable-leader.md#lost-replies-n163) assume the later renewal interval |
| `failed_lookup_detaches_submount` | It passed, because its bug needs an older kernel |
| Nine others | They passed. Each covers a regression, or a wait, that the release did not have |

The scripts of the first row were rewritten when they joined the tests, so 126 of their originals also ran on `0e2b898`. 120 passed. Five showed open bugs
(N17, N22, N23, N24 and N87), and that of N11 [requires a compaction](bug-restore-damages-compacted-file.md) that its fix prevents.
