# A handover revokes the lease of a write that waits for a read or a quota

**Found by** an independent test of histories, by a model. With one block server paused for 12 s, another mount's write made a mapped store fail with EIO.
A write that waited for the reclaim of a quota was dropped in the same way.

**Cause.** Both waits hold the writer's lock, so the lease cannot be released. Only uploads extended the handover, and the leader revoked the lease after 6 s.

**Fix.** Those waits extend it too, unless the file's uploads are failing. No later write starts during a handover.

**Tests.** The cases `handover_drops_stores_behind_read` and `quota_wait_loses_write_lease`.

**Cost.** The other writer waits as long as that write, which can be 60 s.
