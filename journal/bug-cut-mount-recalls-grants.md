# A mount without the array made the leader recall all grants (N128)

Found by an independent test of the core, by a model.

**Symptom.** One mount lost its block servers, and every other mount's writes slowed down.

**Cause.** Its request excluded every LUN, and the leader took the refusal for a shortage of space.

**Fix.** Such a refusal is only delayed by 200 ms, unless the array is full.

**Test.** `leases/cut_mount_recalls_all_grants`.

**Cost.** None.
