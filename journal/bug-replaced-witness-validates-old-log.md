# A removed witness with a new LUN validates an outdated log (N305)

Found by an independent test of the store, by a model. 0.3.1 has it too.

**Symptom.** The only block server is replaced while a follower is down. Later the leader is down, the other follower has an empty directory, and the
former server starts with a new LUN. The two followers elect a leader, which overwrites acknowledged files.

**Cause.** A candidate reads only the witnesses of its own configuration, which it identifies by name and address. A server whose LUNs have never
held the watermark answers with zero, and stores the claim.

**Fix.** A watermark without a claimed term validates a log with a term above zero only if every replica has voted.
From the code, that does not cover a former server that starts with an outdated copy of its LUNs, which stays open.

An independent test of the fix, by a model, still lost the file with a new LUN in two variants, 2 of 2 runs each. A former leader that was only paused has a claim in its cached watermark
(`cached_claim_validates_old_log`, expected to fail), and the votes of two empty replicas make an election unanimous. Testing only this election's answers, and counting only complete voters, is untried.

**Cost.** An election that needs the watermark waits for every replica if no witness has ever stored a claim.

**Test.** `consensus/replaced_witness_validates_old_log`.
