# A follower on a slow link never caught up

Found by a reading of the code, by a model, and reproduced in the simulator only.

**Symptom.** Under steady load, a follower installed seven snapshots in a row, although its link was faster than the log.

**Cause.** The leader kept a log of a quarter of its snapshot's size. By the end of a slow transfer, it had removed the entries that follow that snapshot.

**Fix.** It also keeps what a responsive follower needs, up to twice the snapshot's size or 128 MiB, whichever is more.

**Test.** `ReplicaTest.FollowerCatchesUpAfterSlowSnapshotTransfer`.

**Cost.** That much more disk space on the leader, until its next snapshot after the follower has caught up.
