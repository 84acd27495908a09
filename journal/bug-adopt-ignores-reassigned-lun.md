# `backup adopt` did not attach a reassigned LUN (N287)

Found by an independent test of the tools, by a model.

**Symptom.** The LUNs of a lost block server were listed under a running one, and the adoption failed with "does not serve LUN 1".

**Cause.** Only `lun add` and `lun move` made a running server attach a LUN.

**Fix.** The command attaches a LUN that the restored store knows, and that no server has registered since the restore. Otherwise, as without a leader, its error names the remedy: a restart of the server.

**Rejected attempt.** Attaching every listed LUN passed the test too. But an adoption acquires the LUN, so it could have taken one from a running server outside a restore.

**Test.** `luns/adopt_ignores_reassigned_lun`.

**Cost.** One more request per LUN, and three for a reassigned one.
