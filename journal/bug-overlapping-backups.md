# N371: moved blocks are reused too early for a backup

Found by a model that read [the fix for cancelled removals](bug-extent-users.md).

**Symptom.** Backup A starts, `lun remove` moves extents and is cancelled, backup B starts, A ends, and B fails. A is the latest backup, but its moved blocks get new grants.

**Cause.** The record of a complete backup did not say which one it was, so the store took it for the latest that had started.

**Fix.** `RecordBackup` carries the log index of its checkpoint, and the store keeps the highest one. Earlier logs have none, and replay as before.

**Test.** `BackupThatEndsDuringALaterOneKeepsItsMovedBlocks`.
