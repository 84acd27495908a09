# A replica repeated a failing log write for ever

Found by a review of the code, by a model, and reproduced with a log segment on a FUSE file that gives EIO.

**Symptom.** The replica stayed a follower, and its status blamed a full or stalled disk. It should have left the group and named the error.

**Cause.** Every failed write was retried, not only one that lacked space.

**Fix.** The tenth other error of one record ends the retries, which are a second apart. A short error still needs no restart.

**Test.** `ReplicaTest.PersistentWriteErrorTakesReplicaOutUntilRestart`.

**Cost.** A replica whose writes fail for 9 s needs a restart.
