# G18: the read of a snapshot stops the leader

Found by a design review and shown by an independent test, both by models.

**Symptom.** After a million writes of one byte within 16 MiB, 16 readers of the file's earlier snapshot stopped the leader, and each successor, for up to a minute.

**Cause.** To find the slice that spans an offset, `SnapshotView::find_slice_start` stepped backwards over every later key within the longest extent. `CopyRange` does the same on every replica.

**Fix.** The slice is either live or saved under this snapshot or a later one. The slices of each of these sets do not overlap, so each set has one candidate, the
predecessor of the offset. The new index `saved_slice_starts` omits the absent rows, and orders the others by snapshot. The search takes a few lookups for each later snapshot that has saved a slice of the file, and returns what it did before, so logs replay to the same state.
The forward scan already had a budget, and resumes with the next page.

A budget for the backward scan was the first idea. It would need a cursor in every read and copy, and the total work would stay a million rows per read.

**Tests.** `snapshot_read_of_fragmented_file_stops_store`, which was an expected failure: its 16 reads now take 0.1 s (one run, on a busy machine). `ExtentMapStartsWithTheSliceThatSpansItsOffset` compares every offset of overlapping snapshots with the earlier live file.

**Cost.** 24 bytes and a B-tree's overhead per saved slice, which the metadata limit does not count, like the other indexes.
