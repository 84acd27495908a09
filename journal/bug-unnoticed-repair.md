# N385: `rename` gives EIO after a repair

Found by [an independent test](bug-notification-covers-other-mounts-loss.md), by a model.

| Case in `dropped_data` | Cause | Fix |
|---|---|---|
| `repair_beside_mapped_store_is_ignored` | One flag said whether a commit had pages of a mapping, which repair nothing | Each segment of the write log, and so each slice, has that flag |
| `fragmented_repair_before_report_is_ignored` | Before a report, the store kept only 128 unwritten ranges apart, because each commit parsed one message per range | They are one packed array of offsets, which a commit copies and merges in one pass. The bound is that of the dropped ranges, 16,384 |

A row per range would have needed a new snapshot format. Commands of earlier rules keep their bound and their encoding.

**Cost.** A fragmented file that was leased at a crash keeps a row of up to 256 KiB, which each of its commits copies, until its next truncation or append. That time was not measured.
