# N375: another mount's write hides dropped data

Found by an independent test of the clients, by a model, as the limit of [an earlier fix](bug-later-write-hides-dropped-data.md).

**Symptom.** A fence dropped a write whose program saw no error. Another mount then wrote a different range. `fsync` of a later handle
succeeded, and the file could replace a good one. Other mounts could also rename it for one round trip after each local commit.

**Cause.** Only the affected mount knew the dropped ranges, and only the store knew of the other mounts' writes. Each commit cleared the store's mark.

**Fix.** `ReportDataLoss` carries the ranges, and the table `data_losses` keeps them. A commit or a copy subtracts what it writes, and the mark lasts while
a range remains. A commit says whether it has an append, which repairs the file, or pages of a mapping, which repair nothing. After a foreign write, the
affected mount asks the store. It no longer restores the mark after its own commits.

A cut-off mount reports late, often after a retry on another node has written the file. So when the store takes a write lease or an exclusive page lease away, it starts to track
the file's unwritten ranges, and a late report counts only those. A truncation or an append ends the tracking. A mount that drops data under a
valid lease releases that lease with the report, so that no write precedes it.

| Alternative, compared by reasoning | Why not |
|---|---|
| Compare the commit indexes of the range's extents with the loss | A compaction or a move gives old bytes a new extent, and `O_TRUNC` with a shorter file looks like a patched header |
| Keep the ranges, and treat a late report as unrepaired | A node that returns from a partition would block the rename of the frame that another node has rendered again |
| Keep the ranges, and ignore a late report | That leaves the bug for every partition, which is the usual cause of a fence |

**Tests.** `remote_write_hides_dropped_overwrite`, which was an expected failure, and `data_loss_test.cc`, which has the late reports. The images of earlier releases cover the migration.

**Cost.** Snapshot format 10, whose new tables are empty after a load of format 9. Each commit looks up one more table, which is usually empty. A file that was leased at a crash keeps a row of at most 128 ranges until its next truncation,
append or reclaim. Each bound errs towards an error: beyond it, a write inside a range leaves the range whole. So does a commit that mixes writes with a writeback.
