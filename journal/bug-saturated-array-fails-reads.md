# Reads give EIO on a saturated array

Found by an independent test of the limits, by a model.

**Symptom.** 400 threads read from two servers of 2 MB/s, and 398 got EIO. Almost no delivered byte reached a program.

**Cause.** A read kept its `operation_timeout` in the server's queue. The mount also repeated it after 45 s, at the end of that queue, and discarded the first reply.

**Fix.** When a server answers a read that has waited for a quarter of `operation_timeout`, the mount's other reads of its LUNs get half of that timeout from then, and are not repeated meanwhile.
Any reply would have been the simpler sign, but a read that hangs among fast ones must still end. A window for reads was rejected on paper: it would move the same wait into the mount.

**Tests.** `reads/saturated_array_fails_reads`. `saturated_array_fails_read_beside_write` is from an independent test of the fix, by a model: a read that a commit had superseded was repeated with its expired deadline.

**Cost.** Such a read can outlast `operation_timeout`, as a write does (N270). SIGKILL ends it.
