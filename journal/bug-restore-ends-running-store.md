# N69: `backup restore` ends a running store

**Found by** an independent test of the operator's tools, by a model.
With a file that listed spare machines as replicas, the restore closed every LUN of a healthy cluster.

**Cause.** It probed only the replicas of its own file.

**Fix.** Each block server probes the replicas that it knows, which it has learned from the leader, and the restore refuses
if one answers. That also covers replicas that the block servers reach and the restoring machine does not.

**Tests.** `operator/restore_ignores_running_store`.

**Cost.** One request kind, and up to 2 s before and after the backup is loaded.
