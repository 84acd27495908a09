# A snapshot with inconsistent rows aborted a replica (N40)

Found by a reading of the code, by a model.

**Symptom.** A snapshot with valid checksums and a dangling row was installed, and the first command that followed the reference failed a `CHECK`.

**Fix.** After the last chunk, the checks of `fsck` run on six threads outside the runtime's lock. A violation makes the snapshot corrupt: at a start
the replica ignores it and is refilled, and after a transfer it leaves the group with the cause in its status. `backup restore` runs the same checks before
it changes anything. Leaks and wrong totals pass, because no command fails on them, the scrubber repairs leaks, and a refusal by every replica
would turn them into an outage.

A received snapshot is still checked after the old state is freed. The check needs the loaded rows, and a replica must not hold two states.
The old state is of no use by then, because the leader has compacted the log that continues it.

**Test.** `StateSnapshotSinkTest.RefusesDanglingRowAndAcceptsWrongTotal`.

**Cost.** A restart takes longer by the slowest check. All checks on one thread took 17 s at 9 million files. The parallel time was not measured at that size.

## Independent test of the fix

A test by a model, with one run, truncated a follower's snapshot, and the follower recovered. Inconsistent rows with valid checksums were
not tested.
