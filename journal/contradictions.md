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
