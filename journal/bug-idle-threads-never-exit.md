# Thread counts only grew (N51)

**Found by** two soaks of an independent audit, by a model (`audit.md`), which failed the limit of four more threads.

**Cause.** The event loop, the blocking pool and the reply threads start threads on demand, and none exited. A count was
therefore the maximum of all earlier peaks, and one late burst raised it for the rest of a soak. In a 30-minute soak before the
fix, the medians of a mount's quarters were 19, 22, 22 and 26 threads, and a block server stayed at its maximum of 38.

**Fix.** A thread of each pool exits after 10 s without work. The event loop keeps two idle threads. `std::atomic::wait` has no
timeout and a reply thread may take no lock, so `idle_wait.h` calls `futex`.

**Test.** `tests/soak/test_idle_threads.py`. Before the fix, the block server went from 5 to 23 threads and the test timed out.

**Cost.** The first burst after 10 s starts its threads again.

**Not changed.** The counts still follow a load that lasts. Memory stayed within the limit in that soak, but one mount's medians
still rose, from 40,360 KiB in the second quarter to 44,296 KiB in the last. Its cause was not examined.
