# Hung LUNs took all disk threads, and healthy LUNs failed too

Found by an independent test of recorded histories, by a model.

**Symptom.** With 12 of a server's 16 LUNs hung, reads of the other four gave EIO.

**Cause.** All files shared 52 threads of the event loop. A hung LUN holds its permits, and the calls for its records and its sync.

**Fix.** Further calls run in the blocking pool, which starts threads on demand. Each LUN and each file still limits its own calls.

**Test.** `luns/hung_luns_block_healthy_lun`.

**Cost.** Several threads per hung LUN, which stay until the process exits.
