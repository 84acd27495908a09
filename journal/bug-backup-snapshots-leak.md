# No `--keep` deleted some snapshots of backups

**Found by** an independent test of the client, by a model.

- SIGTERM during `backup create --snapshot` left a snapshot of the root for good, and with it all data that was deleted later.
- Every backup of a full rotation contains the snapshot that the same command deletes afterwards. A restore brought it back with freed blocks, so scrub passes and `fsck` failed for good.

**Cause.** `--keep` deleted only the snapshots of the complete files that it had just removed.

| Option | Result |
|---|---|
| Delete every snapshot with a backup's name and no file | Rejected without a build: it deletes those of a rotation in another directory |
| Tag the snapshot with the directory's path | Rejected without a build: machines share paths, and a restore can be on a new machine |
| **Keep the evidence in the directory** | Chosen |

**Fix.** The partial file is created before the snapshot, and every file is removed after its snapshot. The header of a backup lists the snapshots that
expire with it, so a later `--keep` knows them when a restore has brought them back.

**A wrong guess.** The header first listed the snapshots of all earlier backups of its directory. A test of this fix, by a model, moved a backup to an archive: its snapshot
counted as revived and was deleted, and its restore gave EIO for 8 of 20 files.

**Cost.** An optional field in the header, and two more reads of each header in the directory. A snapshot that a restore has brought back stays until the next `--keep`.
Backups of earlier versions have no list.

**Tests.** `interrupted_backup_leaks_snapshot`, `rotation_deletes_snapshot_of_archived_backup` and `restore_revives_snapshot_of_removed_backup` in `tests/cases/backup`, and `test_rotation_deletes_only_its_own_snapshots`.
