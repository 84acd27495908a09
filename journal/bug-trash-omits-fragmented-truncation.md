# J12: the trash omits the truncation of a fragmented file

Found by a model that read the manual's limits.

**Symptom.** `O_TRUNC` of a file with over 8,192 slices, such as a database, left no entry in the trash.

**Cause.** The truncation copied the slices to the entry's inode in one command, and gave up above that bound.

**Fix.** From `rules_version` 7 on, such an inode starts empty, and the table `truncation_copies` links the file to it. Each step of the truncation moves the slices that it erases. If the truncating mount dies, the
leader's scan, the next writer or the file's reclaim takes the remaining steps. A restore is refused until then, and a purge ends the moves. A truncation that first had to finish a long hole also made one entry per step, and now makes one in all.

Copying in steps before the size changes was the other option. A crash would then leave an entry for a truncation that never happened.

**Tests.** `fragmented_truncation_is_not_kept`, and `TrashedTruncationTest`, with a reload of the state, a reclaim, a pending hole and a purge between the steps.

**Cost.** A table in snapshot format 10. A step inserts up to 32,768 slices besides erasing them.
