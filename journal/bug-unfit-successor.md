# A replaying or stalled replica counted as healthy (N98, N102)

Found by an independent test of the store, by a model.

**Symptom.** A rolling restart handed the leadership to a replica that was still replaying, and mounts got EIO. `replica remove`
kept a voter with a stalled disk, and `transfer-leadership` chose it.

**Cause.** The leader judged a follower only by its heartbeats and its durable log.

**Fix.** Each response says whether the disk is stalled and whether the apply loop lags. Either is a problem for `wait-healthy`
and changes of the group, and excludes the follower from a transfer. A lagging replica campaigns 500 ms later.

**Test.** `consensus/rolling_restart_elects_replaying_replica`, `consensus/replica_remove_keeps_stalled_voter`,
`consensus/transfer_to_stalled_follower_blocks_mutations`.

**Cost.** `wait-healthy` also waits for the replay.

## Two variants

Found by an independent test of these fixes, by a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A leader that restarted within 0.1 s of its crash was elected again, and mounts got EIO during its replay | It campaigned before the followers' timers expired, and without a commit index it saw no lag | If a peer that can serve at once answers its pre-vote, a replica campaigns only 1.5 s after its start | `consensus/restarted_leader_is_elected_while_replaying` |
| On an idle cluster, `wait-healthy` accepted a replica with a stalled disk | Only a log write reveals a stall | Its probe makes each replica write a log record without entries, like that of a vote | `commands/wait_healthy_misses_idle_stalled_disk` |

**Cost.** A leader that restarts at once causes an ordinary election. If only the restarted replica can win, that takes up to 1.5 s longer.
A restart of all replicas has no delay. Replicas of 0.3.0 and 0.3.1 ignore the request for a write.

With the new election timing, the 200 default simulation seeds no longer reached the fence brake, which no single fault caused.
The partition of a mount from the other mounts had no effect, and now separates all mounts from the store.

**Open as N319.** An independent test of the idle disk's probe, by a model, filled the disks of all replicas. In 3 of 20 rounds, 9 to 74 calls of `wait-healthy` then left no leader, and in none with 0.3.1
(`health_probe_deposes_leader_on_full_disk`). Probably the leader gets ENOSPC first, and hands over to followers that then get it too. No fix was tried.
The probe stays, because without it the command reports health after one disk has stalled.

**Fix of N319.** The probe now writes and syncs zeros in the place of the next record, so it uses the same file and consumes no space. If even that block cannot be allocated, the disk
has still answered, and the probe ends without an error. Abandoning a real record after ENOSPC was rejected: a later torn write over it would look like damage. The case passes.
