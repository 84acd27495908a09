# A saturated array stopped all mutations (part of N324)

Found by an independent test of the limits, by a model.

**Symptom.** Writers saturated six slow block servers, with no fault. `utime` on an idle mount then took 8 to 22 s, again and again.

**Cause.** A witness whose write had waited for 10 s counted as failed, and the leader replaced it with a LUN that was as busy. Under a transitional configuration, every
entry needed a raise on both sets of witnesses.

**Fix.** During a change of the witnesses that begins with `may_lag` set, an entry also commits once every voter holds it. The transition still ends only after a raise on both sets
and a heartbeat round. A majority that rolls back to any point before that end reads the old witnesses, finds the flag, and waits for the absent replica, as it does without a change.
No format changes, and a leader of an earlier version finishes such a transition by its own rule.

**Rejected.** Choosing only LUNs that are prompt: a queue can form just after the choice, and a block server can die then too.

**Model.** Spin searched two terms with two rollbacks of any replicas completely, and found no error in 35.5 million states. It finds a lost entry if the new rule ignores the flag.

**Tests.** `consensus/saturated_array_stalls_metadata`, `CoreTest.ChangeOfWitnessesDelaysCommitsOnlyIfTheFlagIsClear` and `CoreTest.CommitDuringChangeOfWitnessesSurvivesMajorityRollback`.

**What remains.** The leader still replaces witnesses that are only slow. If a replica fails during the change, commits need both sets.
