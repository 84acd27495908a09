# Review of the tests and promises that changed in 0.4.0 and 0.5.0

A fault test may only be replaced by one as strict, and someone who did not write the change must check that. A model that wrote none of the code
read the changes from `5520ea3` to `5613023`, commit by commit. It built and ran nothing. It read the diffs that change a test's behaviour, but
of the mechanical rewrites (`bfe7dcd`, `449e255`, `ca235d5`, `1f20fa7`) only the exit path, most of the converter and a filtered sample. Of `recovery.pml`,
`reserved_area_test` and `array_watermark_store_test` it compared only the list of checks.

## Tests

| Commit | Change | Verdict |
|---|---|---|
| `1ee61c3` | About 45 cases move the caller into a container, instead of the daemon | Legitimate: the daemon refuses the old set-up, and the assertions remain. They no longer reach the code for uninspectable callers; `test_unidentified_calls.py` and `5613023` test parts of it |
| `1ee61c3`, `1392388` | Seven cases of a daemon in a PID namespace or without a capability are deleted, and so are three `pid_namespace` parameters | Legitimate. The ordinary variants of the link, child and outage cases remain; truncation proofs are gone |
| `d17fc82` | The `"all"` parameters and the mutant `reply_guard` | Legitimate: that mode and the guard are gone, and the default mode keeps its tests |
| `2519dd4` | `test_no_close_reports_the_loss` | Stricter |
| `53399cb` | `page_bases_test`, `truncation_filter_test`, two mutants | Legitimate. `test_page_leases.py` tests the results on both kernel modes |
| `53399cb` | `buffered_read_is_short_at_damage` and `_at_fence` accept a short count that EIO follows; two sibling cases merge into the first | **Weaker.** A synchronous `read` before Linux 6.6 gave EIO at once, and the case passed. POSIX allows the new result. `readv` and `preadv` are no longer tested there |
| `53399cb` | `sendfile_hides_dropped_data`, `mapping_misses_refused_store` | Weaker, but both were expected failures. They now require the error from the next call, as `posix.md` says |
| `53399cb` | `refused_buffered_write_is_committed`, `page_read_deadlocks_with_resize` | As strict |
| `318d991` | Two cases of N25 are deleted, and `directory_flock_is_local` loses its half across mounts | Legitimate: expected failures, of behaviour that NFS shares |
| `318d991` | `getcwd_lags_remote_rename` checks only after a `stat` | Weaker than P2. It was an expected failure; the lag stays in N18 |
| `318d991` | `directory_calls_multiply_timeout` has 8 calls instead of 2 | Stricter |
| `552344a` | `watermark_waits_test`, `new_leader_reveals_unacknowledged_name` | Legitimate: no applied entry waits for the watermark. N8's own case is unchanged, and now required |
| `552344a` | `random_fault_test` and `test_lun_changes` stop the absent replica 3 s earlier | Weaker by exactly the accepted cost of a total power loss. `RestartAfterTotalPowerLossAcceptsAnEmptyThirdReplica` tests the rest |
| `552344a` | `core_test`, the witness unit tests, the Spin checks, five move cases | As strict for the new mechanism. The model must now survive a majority's rollback, where a counterexample was expected |
| `552344a` | Four cases set a short `store_epoch_lease` | As strict: the default would remove their trigger |
| `552344a` | `new_device_with_replica_down` | **Inverted.** It forbade a stall, and now requires it. Counting a copy would allow a loss, so the safe side was chosen; the outage is N324 |
| `552344a` | The simulation has three more faults and a drawn timer, which changes every seed; its final check waits for uploads | As strict. A seed that failed on the draft no longer names the same run |
| `dc9dcae` | `metadata.sequence_aborted` is no longer a required counter | Slightly weaker: a scripted test replaces random coverage. `stall_connections` came later, and may reach it again |
| `a29a0f2` | `tests/faults` and `tests/cases` keep one path per LUN | As strict, because a failover would hide their faults. So those suites do not run the default layout |
| `a29a0f2` | `--reuse-space` tests expect a refusal without a fence; the array checker lets discards overlap an unfenced server's grant | Stricter; the exemption applies only to the new state |
| `4d9c0b1`, `c57bd28` | The failover scenario covers eight faults, and waits for the move | Stricter. `OwnerWritesAgainAfterTheArrayHasLostItsRegistration` covers the removed check of a failed flush |
| `540c26a`, `5268600` | The counts of `fencing_test` follow the new permits | As strict |
| `7afd6bb`, `bfe7dcd`, `c070c48` | Only exit code 1 is an expected failure; a returned value or a crash fails | Stricter |
| `1f20fa7`, `e83bd88` | 18 cases bound a command by 150 s instead of 60 s; three controls change | A looser bound on hangs, which no case asserted |

## Promises

Both accepted costs of the commit rule are in `promises.md`. These other changes were not accepted, and are now known issues instead of narrower promises:

| Change | Row |
|---|---|
| Page leases make other mounts wait for a paused holder beyond 1.03 s, and fail their loads behind a writer without the array | N323 |
| With a replica down, any one block server sufficed; now half of the witnesses must answer, and copies do not count | N324 |
| A paused daemon's pages stay stale. That is not new, but `posix.md` had come to say "at once" | N322 |
| The stopped guest clock and the lag of `getcwd` had left the list because NFS shares them. Both break P2 | N21, N18 |

Two more are stated where they apply. `--reuse-space` now needs a fence method, so a LUN without one cannot get its quarantined arenas back (N165).
A restore waits up to 5 minutes instead of 6 s, and after a false `--attest-stopped` the old store acknowledges changes for that long.

## Rows that left the known issues

| Reason | Rows |
|---|---|
| Fixed, with a case that is now required, or a new test | N8, N10, N28, N56, N83, N139, N155, N175, N258, N273, N281 to N283, N291, N300, N302, N305, N310 to N312, N317, N319, part of N271 |
| The set-up is refused, and the container variant is required | N19, N32, N153, N157, N166, N167, N185, N220, N313, N321. For NFS's and overlayfs's callers, `posix.md` keeps the ESTALE and the append limits |
| The mechanism is gone; there was no test | N257, N272, N320, the rest of N271 |
| POSIX allows it or NFS shares it | N22, N24, N25, N81, N87, N168, N180, N221, N274 |
| Merged into N208 and N299 | N269 |

Of the remaining losses and wrong answers, N9, N18, N23, N54, N152, N154, N164, N213, N214 and N318 name the kernel code that sends no request or takes no lock.
The review did not compare those citations with the kernel's source. N21 and N322 cannot be fixed in a daemon. **N17 meets no exception for its size half:**
[page leases](page-leases.md) names a fix, a commit that waits for each mount with an open descriptor, and reports no attempt.

## Code

Reading found no way to lose acknowledged data or to abort a replica in the commit rule, the election, the witness quorum, LUN moves or the trash.
In the trash's first version, any wait for a grant renewed the purge budget on each pass, so it could erase every entry on a volume with free space.

## Reviewed for 0.6.0

| Change | Verdict of a reader who did not write it |
|---|---|
| The page lease tests load pages by a fault, not by `sendfile` | As strict |
| The unlock in `fenced_mapping_overwrites_confirmed_data` may fail | Weaker, because it accepted any errno. It now requires EIO, and only if the close fails |
| The tests of the kernel's cache are skipped under the preload library | The default run still has them |
| `test_daemon_refuses_invalid_requests` uses `getxattr` | Slightly weaker: nothing replaces the forged proof of another directory. A request no longer names its directory, so none can be forged. An oversized length is clamped |
| `RENAME_WHITEOUT` is no longer expected to fail | `test_overlays.py` checks it, as root only |
| The fuzz harness accepts the refusal of a later snapshot format | Right, but too wide: it also accepts that of a too old one. Narrowed for 0.7.0 |
| `insert_write_protection` waits for every witness | As strict |

## Reviewed for 0.7.0

| Change | Verdict of a reader who did not write it |
|---|---|
| `test_mount_memory.py` sets `memory_limit = "512MiB"`, after a default mount exceeded that by 1 MB | As strict for a configured limit, but nothing bounded the default. `test_default_limit_grows_by_a_share_of_the_memory` now reads more hot data than the documented default allows |
| Two tests of a session's overflow call `expire_leases()` | As strict for the session's end, which the leader's timer now causes. Nothing covered the time before it: `OverflowedSessionIsRefusedAndCoveredBeforeItEnds` does |
| The fuzz harnesses accepted any refusal of a snapshot's version at a restart | Too wide: it also hid a replica that refuses its own snapshot or a released format. Only `raft_requests` accepts it now, and only for a version outside the released ones that its input has sent |
| `test_daemon_refuses_invalid_requests` has no forged proof | A request's directory is now the inode of its `getxattr`, on which the kernel checks no permission. `test_request_in_unsearchable_directory_publishes_nothing` covers that. The product was right |

## The history harnesses, for 0.7.0

A second reader has checked these, and has narrowed the first, third and last.

| Change | Reason |
|---|---|
| `FaultHarness` resumes a paused block server unless it has ended and another one's log shows its fence | With two paths, the new owner kills it when a member's fence waits. Any other process must still run |
| An adapted copy of the external checker restarts a block server that another one's log shows as fenced | It reported that kill as a process failure. Any other exit still is one |
| Before Linux 7.3 it accepts ENOMEM from a call with a path, only where it accepts EIO, and as a call without effect | N318. It failed each run with the features of Linux 5.14 |
| It purges the trash before it requires that all space is free | `df` counts an extent that two files in the trash share. The purge also shows that the trash leaks nothing |
| It no longer reports EFAULT as N17 if that mount was fenced, killed, stopped, or for 4 s paused or cut off from the store, during the call | A page fault through a fenced descriptor must fail. The error then needs a fault, like any other |

Two more followed from [failed runs](audit-of-0.7.0.md#failed-runs). The second reader asked for a run on a full volume, which `test_long_data_history[full_trash]` is.
It also asked that the soak require a leader's samples. It does not, because the faults decide who leads; `no_faults` has one leader throughout.

| Change | Reason |
|---|---|
| `FaultHarness` sets the trash to 20 s, and its checker is unchanged | The test predates the trash, which since 0.5.0 fills its volume to 90% within minutes. A write then takes several extents, and another mount saw a prefix of one |
| The soak compares a replica's samples as the leader apart from the others, with the same tolerances | A leader has about 10 more descriptors, so the result depended on the quarter in which it led |

A second reader's verdict: the trash's limit is as strict as the test before 0.5.0, but leaves a volume that the default trash has filled without a history. The soak's check is slightly weaker:
it sees a leak of the leader only if one replica led in both quarters.

## An unreachable LUN in a scrub pass

`test_unreachable_lun_delays_the_pass_and_gives_no_finding` killed a block server and required that `fsck` fails. Since 0.5.0 its LUNs have a standby, so the test passed only if `fsck` ran
within 2 s. Under a load average of 380 it ran later, and was rightly clean. The cluster now has one path per LUN, with the same assertions.
A second reader found it as strict: the LUNs are now unreachable for as long as the assertions assume.

## Two races of tests under load

Each failed once at a load average of about 250. No assertion or limit has changed.

| Test | Cause | Change |
|---|---|---|
| `array_outage_kills_mapped_readers` | A reader had finished correctly, and its interval timer fired after the interpreter had removed the handler: exit code -14 | It stops the timer after its loop |
| `test_preload_library_attaches_again` | It read the metrics before the successor had opened its port, which follows the old daemon's exit | It waits for that daemon's log line |

## Two expectations that follow the product

A second reader has checked both.

| Test | Change |
|---|---|
| `SlowOwnerIsAvoidedTemporarily` | A read races after 150 ms instead of 500, and the test expects that within 50 ms instead of 100 |
| The simulation's comparison of snapshots | It ignores `data_version` once `lun remove` has moved an extent, which changes that field. Runs without a move still compare it |

## Changes for 0.8.0

A second reader, who wrote none of them, has compared each with its predecessor.

| Test | Change | Verdict |
|---|---|---|
| `power_loss_during_lun_move_blocks_elections` | It waits for the new block server, and its deadlines of 20 and 25 s are the harness's 150 s | As strict for its bug, in which no leader is ever elected. An election that takes 25 to 150 s now passes, and no promise has that limit |
| Seven set-up waits in `tests/cases` | The harness's timeout replaces 20 to 40 s | As strict: no `assert_correct` depends on them |
| `cache_mappings_stall_daemon` | Another mount makes a commit after each reader's start and exit | As strict: those are outside the measured interval |
| `NetworkCorruptionIsNotReportedAsDamage` | Each read starts with a live member, and its file is published just before | Stricter: more reads meet a flipped bit, with the same seeds, probability and assertions |
| `RecallIsSentBeforeTheCommitAndRepeatedAtTheApply` | The key that is leased between the proposal and the apply is the directory's | As strict: it still requires both recalls, and now also that the first key gets no lease meanwhile |
| `AbandonedHoleHidesNoLaterWrite` | It runs under `rules_version` 6 | As strict: `WriteErasesAnAbandonedHoleInSteps` has the same assertions for version 7 |
| `recovery.pml` | Removing `WATERMARK_CHECK` also removes the comparison after a claim | As strict: the properties are unchanged, and each of the two new defences must be necessary. It no longer shows that the first comparison alone is necessary, which is not the case any more |
| `test_slow_disk_activates_the_load_alerts` | The cluster has its default two paths again | Stricter: the same alerts must fire although the LUNs move |
| `LinkMeterTest`, `LogStoreTest`, `WriteSchedulerTest`, `read_event_count` | They follow changed interfaces. `WriteSchedulerTest` accepts each server name that starts with `slow` | As strict: the inputs and the other assertions are the same, and only a new test has further such names |
| `InodeIsPendingUntilItIsKnownToBeOpen` | The mount must also answer the notice | Stricter: it adds that an unanswered notice leaves the inode pending |
| `OtherRepliesAreNotForwardedOnABusyMachine` | Replaced by `EachReplyOfAHelperArrivesOnceOnABusyMachine` | Not comparable: it asserted a policy for speed that was reversed. Each reply must still arrive once, and an overloaded machine must still forward none |
| `run_random_cluster` | A third of the seeds with large files have 16 block servers | As strict: those 5% of the seeds now cover striping, and the faults and checkers are the same |
| `RandomFaultTest` | Half of the seeds reload with each raise that may | As strict, with one more required counter. The further draw changes each seed's later ones |
| `SmallFileReadTest` | The mount renews its cache lease before the listing | As strict: only the set-up has changed |
| Twelve entries of `mutants.toml` | Nine follow the source, and three are new | Each was applied, and failed an assertion of its test |
| `link_beside_last_unlink_gives_enoent` | The directory has 300 entries, so that no cached listing answers the lookup | As strict: both versions fail 4 of 4 runs if `refresh_link_count` ignores `was_observed`. Neither fails without `verify_removal`, so the case does not cover that half of the fix |

## Changes for 0.9.0

A model that wrote none of them read each change of an existing test since `c653883d`. It built and ran nothing.

| Test | Change | Verdict |
|---|---|---|
| `deep_rename_aborts_replicas` | It builds trees up to the new limit of depth, and requires the refusal beyond it | As strict for new trees. It no longer reaches its bug, which a deeper tree of an earlier version still could; `RenameIntoDeepTreeHasBoundedKeys` covers that |
| `deep_path_hides_all_findings` | 18 paths of 1 MiB replace one of 17 MiB | Stricter: they exceed the same 16 MiB, and each must be listed and truncated |
| `rename_into_quota_stops_leader` | 16 files with 3,000 links at depth 4,000 replace one with 16,000 at 12,000 | As strict: the product and the assertions are the same |
| `RandomTest`, `DataLossTest` | The model refuses a replacing rename of a file that a dead member had leased. The reports carry the lease's epoch | As strict: each result is still predicted exactly. They follow a changed behaviour, which is below |
| `test_local_directory_is_never_reachable`, two overlay cases, `snapshot_is_reported_writable`, `buffered_read_is_short_at_damage`, `test_units.py` | Further checks | Stricter |
| `create_loses_twice_to_symbolic_link` | Returns, rewritten | Stricter than its absence |
| Eleven cases | They lose `OPEN_BUG` | Stricter |
| `follower_without_array_blocks_election` | `wait-healthy` must fail and name the replica, and the read must be intact | Stricter. Its success was part of the bug |
| `relayed_leader_cannot_retire_member` | Loses a call of `wait-healthy` | As strict: the result was not checked |
| `recovery.pml`, two mutants | A further way to commit, and one more mutant | As strict: the same properties hold over more behaviours |
| `tests/faults`, about 320 cases | They run with standbys or the trash | As strict, by a second search of the unlisted scripts for faults of block servers and reuse of blocks, with the two exceptions below. No fixed bug was put back |
| `lun_remove_repeats_paused_target`, `paused_servers_double_write_timeout` | They were written for one path, and joined the suite after its default had changed | Were weaker than their finder's, because a failover removes the paused server after 2 s. They have `paths=1` again |
| `readahead_delays_flock_release` | None, but `start_mounts` ignores `layouts.toml`, and always has standbys | Was weaker since 0.5.0, because the standby served the readahead that should hang. It now has one path |
| The soak | More features, servers and checks. `memory_limit` is 128 MiB instead of 32, and the long-lived block server is no longer paused or stalled | Stricter in its results, and **weaker** for leaks: the tolerance of 10% grows with a mount's memory, and no sampled block server meets those faults |
| `PlaybackWithPriorityDropsNoFrame` | Four LUNs instead of one | Stricter: it is the default layout |
| `arenafs-bench` | A short read is a failed call, and wrong bytes only if the end of the file follows | As strict: it fails a run without a fault. A first version accepted a short count that data followed |
| `race-suppressions.txt` | Suppresses the leak of any thread of `EventLoop` | Slightly **weaker**: it also applies outside a takeover. It hides no data race |
| `scripts/test.sh`, `test_unidentified_calls.py`, the history harnesses, `LogStoreTest` | One more test with the library; extracted helpers; a changed interface | Stricter or the same |
| `RandomTest` | Its commits carry a modification time, and the model counts a write at the end as a repair | As strict: it follows the changed rule, whose gap is in J8 |
| `intact_open_file_cannot_replace_frame` | It creates each file just before its fault | As strict: an idle lease now ends after 5 s, which would remove the trigger |
| `WriteIsCommittedWholeWhileGrantsArriveSlowly` | Added and deleted, with the condition that it did not test | No released test is lost. N370 has that gap again |
| `trash_blocks_lun_removal` | New. Its files went from 4 MiB to 256 KiB after 2 failures in 12 runs | Accepted: the first workload remains as an expected failure (N450). The fix was undone later, so both are now expected to fail |
| `scsi_fence_ignores_transport_error` | Its mock moved | As strict |
| `NetworkCorruptionIsNotReportedAsDamage` | It reads up to five times as many files, until a flipped bit has hit the data | As strict: the seeds, the probability and the assertions are the same, and each further read is checked |
| `FormerAddressInTheFileIsNoOverride` | It checks the chosen address instead of a failed read | As strict: that read's timeout would now switch the address, and make the second check pass |
| `recovery.pml` | A claim can be omitted during a change of the witnesses; a variant inherits that change | As strict: the same properties. The variant runs only among the `long` tests |
| `follower_without_added_server`, `silent_former_block_address` | New. The first lost an unchecked call, and the second gained a run | As strict as their finder's, by their author's account |
| The soak's descriptors | After a failure, the connections of mounts to block servers left that count, and must stay within their bound of 10 per pair | Legitimate: they open on demand, so their growth was no leak. Slightly weaker: up to six leaked connections per pair now pass |
| `evenly_slow_servers_fail_striped_close` | It loses `OPEN_BUG` | Stricter |
| J68 to J82 | Not restored | Unchanged since 0.8.0, as [their entry](relaxed-tests.md) says |

| Promise | Change | Verdict |
|---|---|---|
| R1, R17 | A writer of another mount's file waits for about 42 s instead of 6, and a replacing `rename` waits for the file's writer | A cost of two fixes of lost data, J7 and J8 |
| Dropped data | A replacing `rename` gives EIO for a dead mount's file, also if that is complete | A cost of the fix of J8. It was first written as a promise, and is now the known issue N433 |
| R16 | Writes leave several paused servers after about 12 s, not 3 | Not weaker: R16 covers one paused server, and several gave EIO |
| R20 | `read` can outlast `operation_timeout` | A cost of a fix, and part of the known issue N270 |
| TK6 | A restart is refused with a submount | A cost of a fix, and the known issue G4 |
| D22 | A directory lies at most 4,096 levels deep | A new limit, and no promise had an unlimited depth |
| D5, FC5 | `munmap` before Linux 6.16; 85% beside a slow server | No change: both were admitted before |
| The library | It delays signal handlers while it attaches | A new, documented difference |
