# N69: `backup restore` ends a running store

**Found by** an independent test of the operator's tools, by a model.
With a file that listed spare machines as replicas, the restore closed every LUN of a healthy cluster.

**Cause.** It probed only the replicas of its own file.

**Fix.** Each block server probes the replicas that it knows, which it has learned from the leader, and the restore refuses
if one answers. That also covers replicas that the block servers reach and the restoring machine does not.

**Tests.** `backup/restore_ignores_running_store`.

**Cost.** One request kind, and up to 2 s before and after the backup is loaded.

## Replicas of another version (N159)

Found by an independent test of the operator's tools, by a model. In a half-finished upgrade, `backup restore` took the running
replicas of the earlier release for stopped ones, because their handshake failed, and ended their store.

An intact frame header of another wire version now counts as an answer. Counting every failed handshake would let an unrelated
server that has taken an old replica's port block the restore. Test: `test_replica_of_another_version_counts_as_running`.
