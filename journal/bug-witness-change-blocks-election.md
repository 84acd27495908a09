# No leader was elected during a change of the witnesses

Found by an independent test of [the fix for the commits](bug-witness-change-holds-commits.md), by a model.

**Symptom.** Writers saturated six slow block servers, and the leader began to replace a witness. After `transfer-leadership` there was no leader for 16 s or more, although every replica ran.

**Cause.** The votes of all replicas replaced the claim only under a settled configuration. During the change, the candidate waited for its claim on both sets of witnesses.

**Fix.** They replace it wherever they replace a raise: also during a change of the witnesses that began with `may_lag` set.

**Why that is safe.** A claim keeps replicas that have forgotten a term T from electing a leader in T or below. Let every voter have voted in T, and consider such a second election.

1. If it has a recovered voter, that one has not forgotten T, or has learned a later term in its recovery. It refuses.
2. If it has every voter, it is as without a change: one that has kept its state refuses.
3. Otherwise it must read the watermark and find the flag clear. Its candidate has the configuration before the change, the transitional one or the settled copy. The first two read the old
   witnesses, which had the flag before the change began. The settled copy exists only after a raise on both sets, which carries the flag to the new ones. The leader of T can clear
   it only by a raise, and each of its raises also stores its claim.

The voters are the same throughout, and the transition still ends only after a raise on both sets.

**Model.** With two terms, the change took one of them, so no two elections occurred during it. `INHERITED_CHANGE` starts with the transitional entry in any of the logs. Spin's searches were complete:

| Change | Faults | States | Result |
|---|---|--:|---|
| Inherited | One restart or rollback | 6.3 million | No error |
| Inherited | Two, of any replicas | 64.8 million | No error |
| In term 1 or 2 | Two, of any replicas | 42.3 million | No error |

If the new rule ignores the flag, the second search finds a lost entry.

**Rejected.** Not replacing a witness that is only slow: a dead block server on a busy array opens the same transition.

**Tests.** `consensus/unfinished_witness_change_blocks_election`, `CoreTest.ChangeOfWitnessesDelaysElectionsOnlyIfTheFlagIsClear` and
`CoreTest.UnclaimedTermDuringChangeOfWitnessesSurvivesMajorityRollback`.

**What remains.** An election without one replica needs its claim on both sets (N324).
