# The close of a locked file takes two timeouts (N174)

**Found by** an independent test of recorded histories, by a model. With every replica's disk stalled and an `operation_timeout`
of 7 s, `close` took 14 s.

**Cause.** The FUSE flush commits and then unlocks, and each step begins an operation with a full timeout.

**Open.** No fix was attempted. One deadline for both steps should do. The test is `history/close_of_locked_file_waits_two_timeouts`.
