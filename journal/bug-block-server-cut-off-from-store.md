# A block server without the store looked healthy (N129)

Found by an independent test of the core, by a model.

**Symptom.** A server that reached no replica showed no problem, and mounts kept returning to it and stalling for 2 s.

**Cause.** An open LUN reported only the problems of its disk, and answered the mounts' probes.

**Fix.** It reports a problem after 15 s without a reply of the store. Once a request has waited in vain for a grant, its probe reports a stall until the next reply.

Also, by reading: a failed write of the watermark at the start stopped the whole server. The write is now repeated in the background.

**Tests.** `luns/block_server_cut_off_from_store`, `ServerWithoutStoreReportsItAndStaysOpen` and `FailedWriteAtTheStartDoesNotStopTheServer`.

**Cost.** Block servers also report a problem while the store has no leader.
