# A truncation fails a file's writers while one LUN lacks backing storage

Found by an independent test of recorded histories, by a model.

**Symptom.** With one sparse LUN on a full file system and seven free ones, a truncation of uncommitted data made every writable descriptor of the file fail with ENOSPC.

**Cause.** The fix of N108 dropped the data that a truncation erases as soon as any LUN had recently lacked space.

**Fix.** `FileWriter::drop_blocked_writes` first commits it, and drops it only after 5 s without progress.

**Tests.** `truncation_fails_writer_beside_full_lun`, and `full_host_pins_deleted_file` for the earlier bug.

**Cost.** If every LUN is full, a truncation of fresh data waits up to 5 s.
