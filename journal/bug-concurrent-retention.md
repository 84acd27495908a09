# Two concurrent `backup create --keep 1` left no backup (N158)

Found by an independent test of the operator's tools, by a model.

**Cause.** Each command counted its own file first and the other's as an old one, although that could be newer. Both exited with 0.

**Fix.** A command neither counts nor removes a file whose name sorts after its own, so the newest always survives. A file that
another command has already removed is no error.

**Tests.** `test_backup_of_a_concurrent_command_is_kept` and `backup/concurrent_keep_deletes_every_backup`.

**Cost.** After the clock has gone back, the later backups stay until it has passed them.
