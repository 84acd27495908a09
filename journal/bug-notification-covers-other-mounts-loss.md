# One writer's error hides another mount's dropped data

Found by an independent test of [the fix for N375](bug-remote-write-hides-dropped-data.md), by a model.

**Symptom.** Two mounts dropped different ranges of one file, and only the second one's writer got the error. After that writer's retry, `fsync` succeeded on the first mount,
and the file could replace a good one, although the first range was still missing.

**Cause.** The store had one flag per file for "the writer was told", after which any write repairs it.

**Fix.** `DataLossRecord` lists the mounts whose writers were not told, by name, and the flag is set once that list is empty. It replaces the comparison of write versions.

**Tests.** `other_mounts_error_hides_dropped_data` and `NotificationCoversOnlyItsOwnMountsLoss`.

**Cost.** While one such writer was not told, a repair must also cover the ranges of those that were. The list holds 256 names.

## False errors that the same test found

**Fixed.** A truncation or a hole gave EIO after an append that repaired the file, because the mount asked the store before that append's commit.
It now commits first. The case is `truncation_ignores_pending_repair`.

**N385**, [fixed later](bug-unnoticed-repair.md). The store missed two kinds of repair, and kept refusing `rename`.

| Case | Cause | Possible fix |
|---|---|---|
| `repair_beside_mapped_store_is_ignored` | `Commit.has_writeback` applies to all slices of a commit | A flag per slice |
| `fragmented_repair_before_report_is_ignored` | Before a report, the store keeps only 128 unwritten ranges apart | A row per range, so that a commit need not parse them all |
