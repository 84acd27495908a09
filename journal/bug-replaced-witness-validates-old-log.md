# A removed witness with a new LUN validates an outdated log (N305)

Found by an independent test of the store, by a model. Open, and in 0.3.1 too.

**Symptom.** The only block server is replaced while a follower is down. Later the leader is down, the other follower has an empty directory, and the
former server starts with a new LUN. The two followers elect a leader, which overwrites acknowledged files.

**Cause.** A candidate reads only the witnesses of its own configuration, which it identifies by name and address. A server whose LUNs have never
held the watermark answers with zero, and stores the claim.

**Attempt.** In a prototype, a watermark without a claimed term validated a log with a term above zero only if every replica had voted. The case passed
twice, as did the unit tests of the store and 500 simulation seeds once. It is not included, because that change of the elections had no independent test.
From the code, it does not cover a former server that starts with an outdated copy of its LUNs.

**Test.** `operator/replaced_witness_validates_old_log` (expected to fail).
