# A burst of writes exceeds `memory_limit`

Found by `test_many_writers_blocked_by_a_paused_array`, which failed in 14 of 48 runs when 12 ran at once.

**Symptom.** A mount with a limit of 512 MiB reached 664 MiB. With 700 requests in the kernel's queue, it reached 772 MiB in every run, for writes of 100 bytes too.
After one earlier write, the same bursts took 27 MiB (100 bytes) and 305 MiB (1 MiB).

**Cause.** Since the [fix of `syncfs`](bug-syncfs-commits-nothing.md) in 0.3.1, a write waited for the marker to become dirty before it reached the client.
Only the client counts waiting writes, so the reader took every queued request, each into a buffer of 1 MiB. The marker's own requests were behind them.

**Fix.** At most four writes wait there. The others go to the client, and wait for the marker before their reply, without a buffer.
A buffered write now drops its own reference to the data before that wait, and before the flush of `O_DSYNC`.

Deducting every request from the budget at its dispatch was rejected without a prototype: a direct write can wait for the writeback of a page, whose request the exhausted
budget would hold back. The wait for the inspection of an append does not have the problem: 700 queued appends of over 1 MiB took 314 MiB.

**Test.** `test_burst_of_first_writes` in `tests/cluster/test_mount_memory.py` failed 3 of 3 runs without the fix. With it, both tests passed 48 of 48 runs, 8 at once.

**Cost.** Not measured separately. It adds one coroutine call per write.
