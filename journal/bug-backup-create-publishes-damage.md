# N70: `backup create` publishes a damaged file, and `--keep` deletes good ones

**Found by** an independent test of the operator's tools, by a model. With two entries that reached one replica, the
command exited with 0 for a file without some chunks. `--keep` also deleted the only backup of another volume.

**Cause.** Two readers shared the replica's cursor, and the digest that the replica reported was never compared with the received
chunks. Retention looked only at file names.

**Fix.** `read_checkpoint`, which `fsck` and the scrubber use too, computes the digest of what it received and checks each replica's
name, so no replica counts twice in the majority. Retention reads each header, and skips partial files that are locked.
`backup create FILE` had the same mistake, and now refuses to replace another volume's backup.

**Tests.** `backup/backup_create_publishes_incomplete_file`, `backup/backup_keep_deletes_other_volume` and
`test_only_readable_backups_of_the_volume_count_or_are_replaced`.

**Cost.** One more request per replica and one CRC-64 over the state. Not timed.
