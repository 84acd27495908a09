# The repeated check after the speed work

The kernel cache, the new threads, parallel queries, membership changes, backups and quotas were checked by someone who
wrote none of them. The machine had 32 cores, Linux 7.3, logs and LUNs on ext4, and a load average of 55 to 175.

## What the existing checks did not cover

| Promise | Gap | Now |
|---|---|---|
| P1 to P4 during transfers, graceful restarts, backups and quota changes | Each was tested alone, without faults | `test_history_during_administration.py` |
| P2 and P4 with the chunk cache | The recorder writes at most 4 KiB | `test_hot_file_overwrites.py` |
| Promises during membership changes | 20 simulated seeds | 10,000 seeds |
| Permissions with the kernel cache | The recorder has one user | The model test at full size |
| Replies from the caller's CPU | Used only while half of the CPUs are idle | **Not covered** |
| Restores, LUN moves and EDQUOT under random faults; replica changes under faults on real processes | Scripted tests only | **Not covered** |

## Runs

| Check | Commit | Size | Result |
|---|---|---|---|
| `test_long_history_under_faults`, seeds 7101 to 7104 | `38889c1` | 4 × 450 s, 1,976,401 operations, 272 rounds | Passed |
| The same, seeds 7107 and 7108 | `cf943ee` | 2 × 300 s, 731,537 operations | Passed |
| The same, seed 7109 | `7be151c` | 300 s, 475,207 operations | No violation. **Failed** its final check of coverage: no lease expired, because its only long pause of a mount coincided with a dead store |
| `test_history_during_administration`, seeds 7105 (default) and 7106 (`"all"`) | `38889c1` | 2 × 300 s, 577,138 operations, 95 transfers, 100 backups | Passed |
| The same, seed 7110 (default) | `7be151c` | 300 s, 418,284 operations | Passed |
| `test_hot_file_overwrites.py -m long` | `b7265e2` | 2,000 overwrites | Passed |
| `test_model.py -m long` | `b7265e2` | 20 × 50,000 operations | **Failed** at seed 3 (defect 2). Later seeds were not examined |
| The same | `cf943ee`, before its rebase | The same | 18 seeds passed. **Failed** at seeds 14 (defect 3) and 11 (defect 4) |
| pjdfstest `85a8aea`, `prove -r tests` | `5621587`, `38889c1` | 238 files, 8,798 tests | Passed |
| fsx of xfstests `51346b3c`, six processes for 1,080 s | `38889c1` | 1,342,149 operations, at most 261,268 in one run | Passed, and `fsck` was clean |
| Simulation, seeds 1 to 1,000 | `5621587` | | **Failed** at seed 589 (defect 1) |
| Seeds 1 to 10,000 | With `2acb245`, without `80edec5` | | Passed |
| `RandomRunTest.NoSeedViolatesAPromise`, on 25 machines | `7be151c` | Seeds 1 to 100,000 | **15 failed** (defects 5 and 6) |
| `NoSeedViolatesAPromiseDuringMaintenance` | `7be151c` | Seeds 1 to 10,000 | **2 failed** (defect 5) |
| `RandomScrubTest` | `7be151c` | Seeds 1 to 10,000, of which 10 ran out of time | **3 failed** (defect 5) |
| The 18 `long` tests of `tests/faults` with few mounts | `cf943ee` | | Passed: fence in 5.93 s (limit 7), failover in 1.28 s (limit 2) |
| `test_stalled_store_fences_nobody[pause_leader-120_mounts]` | `7be151c` | | Passed: stalls of 1.18 to 1.97 s, no error |

Four fsx processes had the default options, one `-l 8388608 -o 2097152` and one `-Z -R -W`. The other five tests with 120
mounts did not run, and nothing ran on `9c77c09` or later. The model test has not yet passed at full size.

## Fixed

1. **A `stat` missed the mount's own write.** The leader encodes query replies in parallel, so the reply to a later
   commit overtook a lookup's. The file was closed by then, and the mount returned the old size. `2acb245` repeats such a
   lookup. The first regression test passed without the fix, because its concurrent lookups kept the file open.
2. **A directory's previous owner could `chmod` it** for up to 100 ms, with default settings. The kernel checks the owner,
   group and sticky bit of a path's last component against its cached inode, which only a LOOKUP refreshed. In `cf943ee`
   such a change advances the parent's data version, and the entry counts as changed. After any change of a parent, the
   mount now also reads the attributes of its cached subdirectories. That cost was not measured.
3. **`getxattr` returned a cached directory's old ACL**, for the same reason. Fixed in `7be151c`.

## Open

4. **The size of a mapped file can be stale for one call.** The periodic invalidation of pages advances the kernel's
   attribute version, so the kernel discards a concurrent GETATTR reply. `lseek(SEEK_END)` after a remote `ftruncate`
   gave the old size in 8 of 7,969 calls with a mapping, and in 0 of 5,860 without. Delaying the invalidation during a
   GETATTR would only narrow the race, because the daemon does not see when the kernel reads that version.
   It needs no mapping: every applied attribute reply advances the version too. With four processes looping on `fstat`,
   484 of 8,858 calls gave the old size, and 0 of 8,711 without them. Four fixes were rejected by reading the kernel. A
   `stat` by the daemon is one more concurrent GETATTR. `FUSE_NOTIFY_STORE` cannot shrink a file. Skipping the invalidation
   leaves a mapping stale for ever. `lseek` does not retry after any error that a daemon may send.
   **[Since fixed.](stale-kernel-attributes.md)**
5. **A new file can be reclaimed while its creator has it open.** If the session ends during a create and another mount
   unlinks the file, the next session does not list it. Since `80edec5` the create succeeds, and reads, writes and `close`
   fail with ESTALE. Before, the kernel repeated the create, which broke P2. Seeds 913, 2110, 7991, 10406, 10732, 14333,
   20125, 24612, 39510, 56951, 61464, 90809, 96366 and 97839; 4228 and 9416 with maintenance; 203, 7004 and 8200 with
   scrubbers. Only 913 and 10406 were traced; the others end with the same error. **Fixed for creates with write access:**
   the leader now also asks the holder of the write lease before it reclaims, and all 19 seeds pass. Waiting for the
   lease's release instead would leak the file of a create that timed out. Read-only creates and revoked leases were
   [fixed later](estale-races.md#a-new-file).
6. **A mount can read its own write after another mount has truncated it** (P2, seed 54044). Its commit was applied at
   5.2 s, but the reply was lost. The leader revoked its write lease at 7.6 s, and another mount truncated the file. At
   9.3 s, before the retry was answered, a read laid the write over the empty file. `FileWriter::is_superseded` allows
   for a release in flight, but not for a revocation during an unanswered commit. **Since fixed:** a read or `stat` that sees
   a data version newer than the writer's last acknowledged one waits until its writes are committed or dropped, and repeats.

`fchmod` also checks the owner that the kernel saw last (8 of 8 trials, with `"all"`). With `"all"`, defects 2 and 3 remain
possible for files, whose entries can outlast their attributes; 8 trials did not produce that.

## After the fixes of 5 and 6

At `b00d80e`, the simulation's seeds 1 to 100,000 pass, on 25 machines of 8 cores. The fault harness's long runs, pjdfstest
and fsx were not repeated on it. That commit gives `NewLeaderReclaimsOnlyWhatNoSessionListsAsOpen` files without a write
lease, because its "closed" file still held one. Its assertions are unchanged, and a new test covers the leased case.

At `ad60d8a`, 85 cluster tests of the main job, coherence, locks and metrics passed under TSan with no report from `arenafs`.

The model test passed at full size, a million operations, at `b00d80e`. [The audit](audit.md) continues from there.
