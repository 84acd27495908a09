# N140: one slow follower fails every backup, `fsck` and scrub pass

**Found by** an independent test of the operator's tools, by a model.
Behind a link of 100 KiB/s, the first follower answered the probe and then missed the deadline of each chunk.

**Cause.** The source was always the first follower that answered, and no retry avoided it.

**Fix.** A failed source is remembered until the next success, and ranks after the others. `backup create` repeats once per
replica. `fsck` and the scrubber already repeated.

**Tests.** `backup/slow_follower_blocks_backups`.

**Cost.** Each command, and each pass, first spends 4 s on the slow follower.
