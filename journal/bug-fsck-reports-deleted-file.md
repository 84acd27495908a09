# `fsck` reported lost data of deleted files after a restore (N289)

Found by an independent test of the tools, by a model.

**Symptom.** For about a second after a restore, `fsck` reported an extent "which a deleted file references".

**Cause.** The backup held unlinked files that awaited their reclaim, and their space had been discarded since.

**Fix.** As the findings already do, `fsck` ignores an extent that only unlinked files reference.

**Test.** `backup/fsck_reports_deleted_file_after_restore`.

**Cost.** `fsck` does not report a hole in an unlinked file that is still open. Its reads give EIO as before.
