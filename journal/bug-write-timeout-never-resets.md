# N107: writes fail although another block server is healthy

Found by an independent test of the array, by a model.

**Symptom.** Each pause of a block server doubled an open file's failover time, up to EIO. A server whose `fdatasync` hung was taken
back after 100 ms, again and again.

**Cause.** Nothing lowered the uploader's timeout during a write lease. The probe of a suspended LUN was a read, which needs no sync.

**Fix.** The timeout returns to 3 s once an extent has been committed within 3 s of its last write. A suspension ends only if the LUN also
reports no stalled backlog.

**Tests.** `write_timeout_never_resets` and `stalled_sync_attracts_writes`.

**Cost.** One more request before a suspension ends.
