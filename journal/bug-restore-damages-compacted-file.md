# N11: a restore damaged a file that nobody had changed

Found by an independent test of suspected bugs, by a model.

A backup fell between a file's last change and its compaction. The compaction freed the blocks that the backup names, a pass discarded them,
and the restored file gave EIO.

The command that opens a backup's checkpoint now records its log index. The state machine plans no compaction for a file whose
`data_version` is older, and skips the slices of one that is in flight. Keeping the old extents until the next backup was rejected by
reasoning: it frees no space either, and needs a table.

The cost is that such a file stays uncompacted until its next change. Snapshot 4 has one more field.

The tests are `tests/cases/backup/restore_damages_compacted_file.py` and `ScrubStateTest.CompactionSkipsFileThatIsUnchangedSinceBackup`.
The script used to require that the compaction happens. It now gives it 10 s, and checks the restored file in either case.

## After the upgrade from 0.1.0

An independent test of the tools, by a model, noticed that 0.1.0 records no `last_backup_index`. With the real programs of both
versions, the leader's scan then compacted an unchanged file, and a restore of the backup from before the upgrade failed its read.
Until the next backup, compaction now compares a file's times with `last_backup_time`, which 0.1.0 has. The test is
`CompactionTest.BackupWithOnlyATimeProtectsUnchangedFiles`. The cost: a newer file with an old modification time also waits for that backup.

**That fix lost closed files in the upgrade.** An independent test of the tools, by a model, upgraded a volume of 0.1.0 that had a backup and a later compaction
in its log: 16 of 22 closed files had size 0, and `fsck` was clean. The state machine used the comparison too, whatever the command's rules version. So the replay
skipped a compaction that 0.1.0 had applied, granted other space, and rejected the later commits. Only the plan compares times now, and the same upgrade keeps all 22
files. The tests are `CompactionTest.BackupWithOnlyATimeDoesNotSkipALoggedCompaction` and `test_stored_log_replays`, which replays a log that both
released programs wrote. Both fail without the fix.

A reading of the changes to the commands since 0.1.0 and 0.2.0 found one more without a rules version. `withhold_granted_arenas` treats a second
`lun move --attest-off` after a restore differently from 0.2.0, whose own result there depended on whether the replica had restarted. It was left.
