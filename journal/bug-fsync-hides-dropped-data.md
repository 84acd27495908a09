# N1, N78: calls succeed on a file whose accepted data was dropped

Found by independent tests of the cluster and of the array, by models.

**Symptom.** After a fence or a full array had dropped accepted data, `fsync` of another descriptor returned 0, `rename` replaced a
good frame with the damaged one, and the writer's own `pread` returned the old bytes.

**Cause.** Only the writable handles remembered a failure. The other calls commit the inode's pending writes, and after a drop there
are none.

**Fix.** `FileWriter::record_loss` counts the loss on the inode, for every open handle, and enters it in `LostWriteTable`, which
outlasts the handles. `loss_checks.cc` has the rules of `docs/promises.md`. An entry ends when the file is truncated through this
mount, or when its data version and modification time show that anybody has written it again.

| Alternative, compared by reasoning | Why not |
|---|---|
| A mark in the store, set by each fence | The store cannot tell a loss from an idle write lease, so every crash would block the renames of intact files |
| Fail every later `fsync` | SQLite syncs a hot journal before it rolls back, so the database would stay unusable |
| Fail every later `rename` | Nobody could move the file aside or rotate a log, and renames must work on a full array |
| Count a failed `close` as the writer's notice | The exit of a process discards that result, as in `render > tmp && mv tmp frame` |

**Limits.** The table is in the mount's memory, with 1/64 of `memory_limit`. Another mount's `rename` does not consult it, just as it
does not wait for this mount's pending writes.

**Tests.** `fsync_hides_dropped_data`, `read_hides_enospc_drop` and `tests/faults/test_dropped_data.py`.

**Cost.** No request for a file without an entry. A commit in flight at a fence counts as a loss, although it may have been applied.
