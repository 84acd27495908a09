# A change of the witnesses could not end after a second failure (N279, N280, N282, N283)

Found by an independent test of the operator's tools, by a model. N283 was found during the fix.

**Symptoms.** If the remaining block server died during a `lun move`, nothing committed, including the move that would replace it (N279).
If all replicas restarted while the first LUN of a dead server moved, no leader was elected (N280).

**Cause.** Under any transitional configuration, commits and elections needed the watermark, and the configuration could not change again.

**Fix.** A transition that adds or removes a witness has the voters of a committed configuration, so all of them together can commit and
elect as they do under that one. It ends only after an active witness has stored it, so a candidate with the earlier configuration still
learns of it before any raise counts on a joining witness. Until then the leader can amend its witnesses. A joining witness becomes active early
only if the LUNs of every active one have moved, as in a change that replaces all witnesses at once. No format changes, and a leader of
0.3.0 or 0.3.1 waits as before.

**Tests.** `consensus/witness_dies_during_lun_move`, `luns/replica_restart_during_partial_move` and `CoreTest.WitnessTransition*`.

**Cost.** None is known.

## What remains

**N282** (`luns/move_beside_dead_server_stops_mounts`). If the only witness in both configurations is dead, the new server cannot become active.
A prototype made a new witness active at once whenever another one left, and the case passed with it. It was rejected on this argument, which was not
run: a candidate with the earlier configuration reads only the two old servers. The dead one then lacks the change for certain. The leaving one lacks it too if its LUNs
were copied, or until it has reread them. One replica that has rolled back and one that lags could then elect a leader without acknowledged entries.

**N283** (`consensus/witnesses_die_during_replica_change`). A change of the replicas must not commit without the watermark, as
`CoreTest.ChangeDoesNotCommitWithoutWatermark` states, so it blocks the replacement of the witnesses if all of them die first. Nothing was built for it. From the
code, a change of only a witness's address does the same, because its configuration cannot be distinguished from a change of the replicas.
