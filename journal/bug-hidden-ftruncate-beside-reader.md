# A hidden caller's `ftruncate` gives EPERM beside an appender and a reader (N313, open)

Found by an independent test of the client, by a model.

**Symptom.** With `ARENAFS_BASELINE_KERNEL=1`, on one mount, 16 of 821 `ftruncate` calls from outside the daemon's PID namespace gave EPERM (0.3.1: 14 of 560).
None of 1,016 did without the reader, and none of 359 in the default mode. Unlike N166, it needs no `O_RDWR` handle and no other mount.

**Cause.** Not established. The error is the last return of `check_truncation` in `src/fuse/truncation_check.cc`.

**Fix.** None was attempted. That check also refuses the kernel's rollback of a failed append, so a weaker one can lose data.

**Test.** `permissions/hidden_ftruncate_beside_reader_gives_eperm`.
