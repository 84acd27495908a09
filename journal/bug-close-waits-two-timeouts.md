# The close of a locked file takes two timeouts (N174)

**Found by** an independent test of recorded histories, by a model. With every replica's disk stalled and an `operation_timeout`
of 7 s, `close` took 14 s.

**Cause.** The FUSE flush commits and then unlocks, and each step begins an operation with a full timeout.

**Fix.** After a failed commit, the unlock gets only the rest of the first timeout, and continues in the background. A commit that succeeds
restarts the timeout, because advancing uploads can outlast it and the lock must then still end before `close` returns.

**Cost.** None. The test is `writes/close_of_locked_file_waits_two_timeouts`.
