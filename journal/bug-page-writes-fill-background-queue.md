# N175, N176: page writes fill the kernel's background queue (N175 is open)

**Found by** an independent test of the client, by a model.

**Symptom.** Beside 300 separate dirty pages that wait for the array, an unrelated `flock` outlives its holder (N175), and their `fsync` waits for two timeouts (N176).

**Cause.** The kernel sends at most 128 background requests, in order. Each page write keeps its slot until its commit, and RELEASE waits behind them.
The next 128 writes start their timeout only when the first have failed.

**Fix of N176.** For 1 s after a page write has failed at its timeout, the file's other page writes fail at once. They have waited as long in the kernel's queue.
That `fsync` now fails after 10.7 s instead of 20.6 s. The cost is that those pages get no second timeout in which the array could return. Their loss is reported.

**Failed attempt.** With `max_background` at 65,535, both scripts passed: the lock was granted after 0.2 s, and `fsync` failed after 11.3 s with a timeout of 10 s.
But `msync` of 20,480 separate pages took 207 s instead of 8.7 s, and the daemon's peak memory was 16 GiB instead of 172 MiB (one run each).
A WRITE keeps its receive buffer of 1 MiB, so another attempt must first copy short page writes out of that buffer.

**Tests.** `mapped_fsync_waits_two_timeouts`, and `page_writeback_delays_flock_release` as an expected failure.

## N291: several files (open)

Found by an independent test of that fix, by a model. The queue belongs to the mount, so with three such files the concurrent `fsync` calls
took 10.7, 20.6 and 30.5 s (`mappings/mapped_files_multiply_fsync_timeout`).

**Failed attempt.** When a timeout failed the page writes of every file, all three calls ended within 10.5 s. But it dropped the stores of
all three files in an outage of 13 s, which two of them otherwise survive. A timeout with a cause in one file, such as its write lease, would do the same.
