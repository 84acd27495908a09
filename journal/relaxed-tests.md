# G28: the tests that were relaxed, passed by their seed, or avoided the default layout

A review of the project's history, by a model, listed these as J66 to J82. Each was checked against the tree of 0.9.0.

| Row | Subject | Outcome |
|---|---|---|
| J66 | A short count at damage | `buffered_read_is_short_at_damage` covers `read`, `readv` and `preadv` again. The demand for EIO at once is the expected failure `first_read_hides_damage` (J21) |
| J67 | `arenafs-bench` and short reads | [Fixed](bug-bench-counts-short-read.md) |
| J68 | `new_device_with_replica_down` requires a stall | Not restored: a commit there could be lost. The stall is the known issue N324 |
| J69 | The absent replica stops 3 s before a power loss | Not restored. The omitted order is the expected failure `total_power_loss_needs_every_replica` (G24) |
| J70 | Three cases check only after a further call | They stay, for that call. The behaviour before it is J17 and N18, with `mapping_reverts_after_fence` and `getcwd_of_paused_mount_is_stale`. No case expects `sendfile` itself to fail |
| J71 | Deleted cases | `create_loses_twice_to_symbolic_link` is back (J23). The other three are [intended differences](../docs/posix.md): `test_path_descriptors.py` (from Linux 6.18 on), `lock_holder_pid_names_other_process` and `test_flock_of_a_directory_is_local_to_the_mount` test them |
| J72 | Three overload tests have one LUN per server | The playback has four. The other two keep one: [see below](#overload-tests) |
| J73 | A test passed by its seed | Already [fixed](flow-control.md#the-marginal-buffered-case-had-two-causes). Seeds 1 to 40 give 19.4 to 19.7 MiB/s for a bound of 18.0 |
| J74 | No bound for a default mount's memory | Already repaired, by `test_default_limit_grows_by_a_share_of_the_memory` |
| J75 | Five small changes | The unlock, the forged request and the fuzz harness were [narrowed or replaced](test-replacements.md#reviewed-for-070). No case asserts the 60 s. `metadata.sequence_aborted` stays optional in random runs: 1 of 20 batches of 10 seeds reached it, so a requirement would pass by its seeds. `abandoned_mutation_test` and `test_partitions.py` require it |
| J76 | No standbys and no trash | [Repaired](#layouts) for the fault tests, the cases and [the soak](#the-soak). Most simulations, and the tests in `posix`, `scrub`, `backup` and `monitoring`, still have no trash |
| J77 | Callers that the daemon cannot inspect | In part: `test_concurrent_32_bit_appends_stay_whole` is new, and fails with records of 4 MiB. `test_unidentified_calls.py`, `test_asynchronous_writes.py` and `test_truncation_proofs.py` had been added. The 45 cases have no such variant |
| J78 | No history under faults with the library | CI runs `test_history_under_each_fault` with it. The tests with `plain_mount` stay skipped there, because they wait for requests that it avoids |
| J79 | Tests outside CI | Unchanged, for CI's time |
| J80 | Never tested | Unchanged: nearly all need hardware or software that is not available |
| J81 | Old evidence | The soak is new. The audit on separate machines was not repeated |
| J82 | Unproven fixes | Unchanged. N213 is a known issue. The code behind N257, N271, N272 and N320 is gone, and `test_delayed_lookups.py` failed before the fix of N333 |

## Overload tests

With four LUNs per server, in seeds 1 to 24:

| Test | Missed its bound |
|---|---|
| `PlaybackWithPriorityDropsNoFrame`, both disks | 0 of 48 runs |
| `WritesLeaveSlowServerWithinFiveSeconds`, three bottlenecks | 1 of 72: 25.3 MiB/s for 27, on a direct disk |
| `MountsShareBandwidthWhateverTheirWriterCount/BufferedDisk` | 8 of 24: the light writer got 112 to 144 MiB for 160 |

All pass with CI's seed, so the last two would have repeated J73. They miss targets of speed, which [flow control](../docs/flow-control.md#limits) lists among its limits.

## Layouts

The default of `tests/faults` and `tests/cases` is now that of `cluster up`. A search of each script, and of the helpers that it calls, chose the exceptions in `tests/cases/layouts.toml`:
182 scripts keep one path, and 191 have no trash. The search errs towards an exception, because a case that loses its trigger still passes.
About 320 cases gained standbys, the trash or both. In one run of those, none failed, and each of the 26 open bugs still showed. The fixed bugs were not put back to confirm their triggers.

## The soak

It now has the trash, snapshots, restores from both, takeovers, the library, and 8 block servers.

| Run, on one busy machine | Result |
|---|---|
| `random_faults`, 25 minutes, `e7dff18f`: 196 rounds, 24 takeovers, 1,376,078 recorded operations, 27,137 frames, 336 snapshot restores, 405 restores from the trash | Passed, with the checks of leaks and space |
| `no_faults`, 16 minutes, `d24308d2`: 1,384,881 recorded operations | **Failed** on descriptors only: the medians of two mounts went from about 205 to 215 and 221, and five block servers gained 5 to 8, for a tolerance of 4 |

The likely cause of that growth is the [further bulk connections](../docs/flow-control.md#connections), which a mount opens on demand, and of which 8 servers allow 48.
That is not confirmed, and the tolerance is unchanged. A run of an hour would show whether the count stops.

- The first version had the library and did not use it: `memory_limit = "32MiB"` had no room for its tables, and it serves only `pread`. The check of `preload.byte_read` showed that.
- The long-lived block server is no longer paused or stalled. With standbys, a fence would end it, and with it the samples. Those faults go to the other seven, whose resources are not sampled.
- The memory check allows 10% of a mount that is now larger, so it is less sensitive.
- Stripes have 4 MiB until the LUNs of a failed server have returned, so the check of striping waits.

## ThreadSanitizer

It had not seen 0.7.0 and 0.8.0. On `e7dff18f`, 222 cluster tests of the histories, faults, takeovers, page leases, the library and snapshots had no report.
One failed: a daemon did not see its `umount`, probably because another program's mount namespace had a copy. It then passed 8 of 8 runs.

`test_each_fault_twice` found [a race in the leader](bug-unlisted-creators-race.md), and a retired thread that the old daemon does not join before its `_exit` in a takeover. The second is harmless. Its suppression also hides any other
unjoined thread of an event loop. On `d24308d2`, with the fix, that test passed without a report.
