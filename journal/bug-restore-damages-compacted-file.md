# N11: a restore damaged a file that nobody had changed

Found by an independent test of suspected bugs, by a model.

A backup fell between a file's last change and its compaction. The compaction freed the blocks that the backup names, a pass discarded them,
and the restored file gave EIO.

The command that opens a backup's checkpoint now records its log index. The state machine plans no compaction for a file whose
`data_version` is older, and skips the slices of one that is in flight. Keeping the old extents until the next backup was rejected by
reasoning: it frees no space either, and needs a table.

The cost is that such a file stays uncompacted until its next change. Snapshot 4 has one more field.

The tests are `tests/cases/suspects/restore_damages_compacted_file.py` and `ScrubStateTest.CompactionSkipsFileThatIsUnchangedSinceBackup`.
The script used to require that the compaction happens. It now gives it 10 s, and checks the restored file in either case.

## After the upgrade from 0.1.0

An independent test of the tools, by a model, noticed that 0.1.0 records no `last_backup_index`. With the real programs of both
versions, the leader's scan then compacted an unchanged file, and a restore of the backup from before the upgrade failed its read.
Until the next backup, compaction now compares a file's times with `last_backup_time`, which 0.1.0 has. The test is
`CompactionTest.BackupWithOnlyATimeProtectsUnchangedFiles`. The cost: a newer file with an old modification time also waits for that backup.
