# N1, N78: calls succeed on a file whose accepted data was dropped

Found by independent tests of the cluster and of the array, by models.

**Symptom.** After a fence or a full array had dropped accepted data, `fsync` of another descriptor returned 0, `rename` replaced a
good frame with the damaged one, and the writer's own `pread` returned the old bytes.

**Cause.** Only the writable handles remembered a failure. The other calls commit the inode's pending writes, and after a drop there
are none.

**Fix.** `FileWriter::record_loss` counts the loss on the inode, for every open handle, and enters it in `LostWriteTable`, which
outlasts the handles. `loss_checks.cc` has the rules of `docs/promises.md`. An entry ends when the file is truncated through this
mount, or when its write version shows that anybody has written it again.

| Alternative, compared by reasoning | Why not |
|---|---|
| A mark in the store, set by each fence | The store cannot tell a loss from an idle write lease, so every crash would block the renames of intact files |
| Fail every later `fsync` | SQLite syncs a hot journal before it rolls back, so the database would stay unusable |
| Fail every later `rename` | Nobody could move the file aside or rotate a log, and renames must work on a full array |
| Count a failed `close` as the writer's notice | The exit of a process discards that result, as in `render > tmp && mv tmp frame` |

**Other mounts.** Their `rename` and `link` did not consult that table (from the code; `test_other_mount_does_not_publish_the_file` shows it).
The mount now reports each entry with `ReportDataLoss`, which sets flags in the inode, and `apply_rename` and `apply_link` check them. A write or a
truncation on any mount clears them. A failing `fsync` or `close` waits up to 1 s for the report, and a local rename or truncation waits for it too.

**The write version.** At first, a higher data version with another modification time counted as a repair. An independent test of recorded histories, by a model, showed
that a compaction before the fence met that condition, and so did every file whose writer had only mapped it (`compaction_hides_dropped_write`,
`dropped_mapped_stores_are_forgotten`). An inode now stores the lease epoch of its last write, which neither a compaction, a `touch` nor a commit of the lost lease raises.
`FileWriter::is_superseded` uses it too: after a compaction, `stat` of a file with a pending write used to wait for the array (`stat_waits_for_array_after_compaction`).

**Limits.** Only the mount knows of a loss. While it is dead or cut off, the file is what a crash leaves on a local file system, and can be renamed.

**Tests.** `fsync_hides_dropped_data`, `read_hides_enospc_drop` and `tests/faults/test_dropped_data.py`.

**Cost.** No request for a file without an entry, and up to two mutations for each loss. A commit in flight at a fence counts as a loss, although it may have been applied.
