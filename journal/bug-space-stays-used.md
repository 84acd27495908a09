# N49: mostly unused extents stay for ever

From a reading of the code, by a model.

**Symptom.** Space stayed in use if a mount exited before its compaction, if space was short then, or if a deletion left a shared extent mostly unused.

**Cause.** Only a mount's own change of a file started a compaction.

**Fix.** The leader scans all extents, 4,096 every 25 ms, with 5 s between passes. For a mostly unused one whose only file has not changed since the previous pass, it
sends a random mount a notice with the range. It skips damaged extents, and files for which a plan would be empty.

**Regression.** A restore raises every data version, so the scan moved files that the restored backup still names, and a second restore of it damaged them, as an independent
test, by a model, showed. A restore now counts as a backup for the compaction.

**Test.** `test_space_is_freed_without_a_later_change` and `backup/second_restore_damages_compacted_file`.

**Cost.** An idle mount can read and write in the background. The scan was not measured. An extent that two files still share is not rewritten, by design.
