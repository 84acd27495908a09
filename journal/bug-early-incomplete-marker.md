# A group of one stayed incomplete after its file was put back (N131)

Found by an independent test of the core, by a model.

**Symptom.** A replica started once without a log segment, and never led again.

**Cause.** The start removed the `complete` marker, although it had discarded nothing.

**Fix.** The marker is removed before the first change of the log or the snapshot.

**Test.** `backup/single_replica_ignores_restored_file`.

**Cost.** None.
