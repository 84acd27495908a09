# The daemon's own `syncfs` consumes the error for dropped data

Found by an independent test of the client, by a model.

**Symptom.** `sync -f` returned 0 after a full array had dropped a job's data, if any program had resized a file with dirty mapped pages in between.

**Cause.** `WritebackBarrier` calls `syncfs` to speed up such a resize. That call took the loss, and the kernel then regarded the error as seen.

**Fix.** `SyncBarrier` keeps an error pending, and a marker dirty, if it records the error during the daemon's call or that call returns one.
The next `syncfs` records it again.

**Test.** `daemon_consumes_syncfs_error`.

**Cost.** If a program's `syncfs` overlaps that of the daemon, the next one can return the same error again.

**What remains**, from the code. If the kernel's periodic writeback has recorded the error before the daemon's call, a program that opens its descriptor and
completes `syncfs` between the end of that call and the next poll of its thread, at most 10 ms later, gets no error. The following call gets it.
