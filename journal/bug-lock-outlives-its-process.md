# N96: a lock outlives its process on a mount that is cut off from the array

Found by an independent test of recorded histories, by a model.

**Symptom.** `close` took twice `operation_timeout`, and other mounts never got the lock.

**Cause.** An unlock first commits the file's writes, as a background operation with no deadline.

**Fix.** `FileWriter::flush_or_drop` drops the writes once they have made no progress for `operation_timeout` under a live lease, while a
LUN is suspended. That time has already passed when the `close` fails, so the unlock follows at once. The unlock call returns the error.
Time without a lease does not count, because accepted data must survive an outage of the store.

**Test.** `lock_outlives_its_process`.

**Cost.** The pending writes of a locked file are dropped after 60 s, where they could be committed when the array returned.
