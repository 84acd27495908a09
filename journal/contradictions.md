# Contradictions between the documents

An independent reading of the documents of `fbe121d`, by a model, listed 17 contradictions. Each was compared with the current pages again.

| | Subject | Resolution |
|--:|---|---|
| 1 | The README had four promises, docs/promises.md five | The README has all five, and the refusal of I/O without a lease |
| 2 | Every change is visible in the next call, but FUSE has exceptions | The rule stands. Most exceptions were fixed, and the rest are known issues (N17, N18), to which both pages point |
| 3 | "Any pause" against a stopped clock | The promise stands, and the stopped clock is the known issue N21 |
| 4 | The stale windows of `kernel_cache = "all"` | docs/promises.md names all three, and N21 lists them as a bug |
| 5 | ENOSPC with free blocks | docs/space.md names the full file system under sparse LUNs |
| 6 | Overwrites always work | docs/quotas.md speaks only of EDQUOT. Truncation on a full array was [fixed](bug-no-space-blocks-deallocation.md) |
| 7 | A process reads its file once | docs/configuration.md says when a block server reads it again |
| 8 | The bounds of `operation_timeout` and `commit_interval` | The bounds stand, after the wait for memory. A writer [waits for a slow array](bug-saturated-array-resends.md) instead of failing, which is the known issue N270 |
| 9 | Three replicas tolerate the loss of one | The promise stands, and the need for block servers is the known issue N269. [Elections on a saturated array](bug-election-on-saturated-array.md) were fixed |
| 10 | Loss of the last 100 ms after a rollback | [Fixed in the system](bug-majority-rollback.md) |
| 11 | Which mounts of a retired member exit | One that starts exits, and one that runs gives EIO |
| 12 | Exit code 2 | docs/commands.md and the manual page name `scrub run --wait`. The manual page has the codes of `mount.arenafs` |
| 13 | A reader refuses other versions, and reads old snapshots | docs/formats.md lists the readable versions of each format |
| 14 | A pass takes a week, or 31 days | The week is for 400 TB |
| 15 | A fence of a mount whose link to the leader had failed | That mount was cut off from the leader. docs/promises.md speaks of its own runs. A leader that [few mounts reach](bug-unreachable-leader.md) hands over |
| 16 | The units cannot write under `/home` | docs/configuration.md points to that restriction |
| 17 | The SIGKILL test failed in baseline kernel mode | [Fixed in the system](bug-short-buffered-read.md) |

## Promises that a fix has broken (N269, N270)

A later comparison of the documents with those of `fbe121d`, by a model, found that they described two costs of fixes as intended behaviour.
The promises are restored, and both are known issues.

| Id | Promise | Why it stays broken | Test |
|---|---|---|---|
| N269 | Metadata works without the array | Keeping it lost acknowledged names. [Two equal runs](bug-majority-rollback.md) show that the store must wait for either the array or its last replica. Queries wait because of [a restore behind a partition](bug-store-commits-after-restore.md) | `consensus/array_outage_fails_metadata_calls` is expected to fail, and passes on 0.1.0 |
| N270 | No wait exceeds `operation_timeout`, and no handover 42 s | Ending those waits failed a close or dropped accepted data, in the first fixes of [N13](bug-handover-drops-data.md), [N36](bug-saturated-array-resends.md) and [N74](bug-sigterm-drops-mapped-pages.md) | None is expected to fail. `test_calls_outlast_operation_timeout_while_uploads_advance` and `sigterm_in_long_outage_drops_pages` require the waits |

These other statements of 0.1.0 now have an exception, which the documents give:

| Statement | Exception |
|---|---|
| `copy_file_range` shares extents | [Tiny slices](bug-unbounded-leader-work.md), and [part of a mappable page](bug-page-undoes-write.md) |
| The brake holds fences for 60 s | [A shortage of space](bug-brake-withholds-space.md) |
| Compaction frees a mostly unused extent | [A file that the last backup names](bug-restore-damages-compacted-file.md) |
| ENOSPC means that every block is in use | [The metadata limit](bug-state-outgrows-memory.md) |
| Calls give EIO without a lease | [ENOMEM for some lookups](bug-name-operations.md) |
| The number of open files has no limit | [ENFILE](bug-handles-exceed-memory-limit.md) |

## The reviews of 0.6.0, checked against 0.9.0

Two reviews of `2860cac`, by models, listed ten untrue statements, the promises that had been narrowed, and 23 contradictions. A model that wrote none of the code compared each with the manual of 0.9.0,
and with the source where the table names it. It ran nothing. *Corrected* means a change of the manual in this pass. *Fixed* means that the system had changed before, as the changelog says.
The five promises of `docs/promises.md` no longer list bugs among their assumptions: each names its known issues, which narrow nothing.

| Item | Subject | Outcome |
|---|---|---|
| Statement 1 | The store refuses growth before memory ends | Fixed in 0.7.0 (`size_limit.cc` counts the copies for snapshots). Corrected: the sentence names N39 |
| Statement 2 | No block of a backup is reused | Fixed in 0.7.0 (`lun_removal.cc` withholds the moved arenas). See also contradiction 20 |
| Statement 3 | Packages of 0.3.2 | Already 0.9.0 |
| Statement 4 | Omissions of `security.md` | Corrected: the takeover socket (`has_root_peer`), the writable shared memory, and the administrator's snapshots and trash. "Listens on no socket" was gone; `deployment.md` had a like claim |
| Statement 5, contradiction 3 | When commits wait for witnesses | Corrected again: a change of the witnesses no longer holds commits, but a replica's return and a change of the replicas do |
| Statement 6 | `src/lun_fence`, and the simulation of `src/fuse` | Already right |
| Statement 7 | Every field of a takeover's state is bound | Was still untrue for five classes (`client_transfer.cc`). Corrected; those classes still have no check |
| Statement 8 | Figures of 0.1.0 | `performance.md` has those of 0.8.0, and now says so. The tables of 0.1.0 in two other pages [moved](past-measurements.md) |
| Statement 9, contradiction 10 | Causes of ENOSPC | Already right |
| Statement 10 | Diary in the manual | [Moved](past-measurements.md), from seven pages. The limits that the fault tests enforce stay. The columns of earlier versions left `performance.md`, and are in [the journal](speed-of-0.8.0.md) |
| P5, C1, R19; contradiction 4 | A total power loss needs every replica | It was an assumption of P1. Now only the known issue G24, which the README and `configuration.md` name |
| C8, K12 | Half of the witnesses | The known issue N324. `consensus.md` now names it |
| P5; contradiction 5 | The stall after 5 minutes | The known issue N208. Corrected: the three other pages name it |
| R20, R17; contradiction 8 | Waits beyond `operation_timeout`; the time of a commit | The known issue N270. Corrected: both pages bound only the commit's start |
| R1, R9, R11, L20 | Page leases pass a fault on, and revoke a write lease | The known issues N323 and J7 |
| P3, R2 | Page faults without a lease, and ENOMEM | The known issues N154 and N318, which P3 now names |
| P2, D9 | Mappings of a paused mount | The known issue N322, which P2 now names |
| P1 | A read into a mapping is lost | The known issue N54, which P1 now names |
| P4, B4; contradiction 9 | Damage in the trash | Fixed in 0.7.0 |
| P4, D1 | Wrong bytes | N334 and N341 were fixed. N214 is a known issue, which P4 now names. The bytes beyond a read's count and the fault beside `fallocate` [break no promise](kernel-limits.md) |
| P3; contradiction 16 | Lost reservations | The known issue J3. Corrected: `failover.md`, `fencing.md` and P3 name it |
| O12 | Rolling upgrades | Corrected: the runbook says that each minor version so far has needed a full stop |
| E1 | The daemon's privileges | A requirement, which the README's limits now give |
| E13; contradiction 11 | A mount's memory | Corrected in `sizing.md`; `components.cc` has the sizes of `configuration.md`. The excess is N430 |
| E21 | SIGTERM waits for the store | The known issue N270 |
| R24 | Dropped goals for faults | Goals of speed, and no promise. `flow-control.md` and `failover.md` have the tests that require no frame over 3 s |
| B2, L25; contradictions 1 and 2 | Rates at full size | Measured since: 23 GB/s beside 43,000 operations/s over 9 million files, so 25 GB/s is still missed. Corrected: `sizing.md` cited an outdated peak, and `metadata-rates.md` names its version |
| C13 | A replica's restart | The known issue G21. The guide says that it is calculated |
| S16, D22, S13, S19, D10, D15, Q4 | ENOSPC, ENFILE, the trash's space, compaction, EDEADLK, shared extents, unlinked files | Documented limits that break no promise of the five. The withheld arenas are N165 |
| D11 | Permissions with the library, and in snapshots | The submount was fixed in 0.7.0. The rest equals an open descriptor or an unchanging snapshot; J34 is open |
| D1 | Further errors | EIO from `stat` was [fixed](bug-stat-fails-beside-extension.md), and its row is corrected. EINTR is N164 or [J25](kernel-limits.md), the refused write J16, and the bind mount N18 |
| A7; contradiction 20 | A backup after `lun remove` | Corrected: it needs the removed LUNs, unformatted (`plan_restore`). No test restores such a backup |
| V6, D27 | Unknown fields; `kernel_cache = "all"` | Both changes prevent wrong results, and the manual is right |
| Exception 1 | Rollbacks | Were assumptions of P1. Now only the known issue J1 |
| Exception 2 | Clocks, sizes, owners and `getcwd` | Were assumptions of P2. Now N17, N18 and N21, which gained the clock rates |
| Exceptions 3 and 4 | A fence waits for a block server or a mass expiry; a pass takes days | No promise is narrowed: none has a deadline for a fence, no space is reused before it, and every read is verified |
| Contradiction 6 | Bug ids among the promises | Corrected, as above |
| Contradiction 7 | Only EIO | Corrected: a mapping gives SIGBUS or EFAULT. ENOMEM and EINTR are N318 and N164 |
| Contradictions 12 and 22 | Deployment without standbys or `priority` | Corrected |
| Contradiction 13 | `umount --lazy` after a crash | Corrected: only if the daemon does not restart |
| Contradiction 14 | A fence needs every block server | Corrected: a fence of that server suffices |
| Contradiction 15 | Reads go to the standby | Corrected: that needs a leader. The other limits of `flow-control.md` do not apply to a silent server |
| Contradiction 17 | Mappings after a fence | The known issue J17. Corrected: the row names it |
| Contradiction 18 | A killed `write` with the library | Fixed in 0.7.0 |
| Contradiction 19 | Interfaces without a key; `ioctl` | Corrected |
| Contradiction 21 | EINTR in a history | Corrected: the checker is stricter than `posix.md` |
| Contradiction 23 | "Their sum" | Corrected (`directory_usage.cc`) |
