# A replaying or stalled replica counted as healthy (N98, N102)

Found by an independent test of the store, by a model.

**Symptom.** A rolling restart handed the leadership to a replica that was still replaying, and mounts got EIO. `replica remove`
kept a voter with a stalled disk, and `transfer-leadership` chose it.

**Cause.** The leader judged a follower only by its heartbeats and its durable log.

**Fix.** Each response says whether the disk is stalled and whether the apply loop lags. Either is a problem for `wait-healthy`
and changes of the group, and excludes the follower from a transfer. A lagging replica campaigns 500 ms later.

**Test.** `store/rolling_restart_elects_replaying_replica`, `store/replica_remove_keeps_stalled_voter`,
`store/transfer_to_stalled_follower_blocks_mutations`.

**Cost.** `wait-healthy` also waits for the replay.
