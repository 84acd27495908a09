# A handover dropped data while a commit waited for the watermark

Found by an independent history test, by a model.

**Symptom.** The replicas reached no block server for 10 s. Another mount's append revoked a writer's lease, and the writer lost accepted data and got EIO.

**Cause.** The leader held the reply to the writer's commit, and counted that time against the handover.

**Fix.** The timer of a handover restarts while any reply has waited 2 s for the watermark.

**Test.** `consensus/handover_drops_data_behind_watermark`.

**Cost.** No write lease of a live mount is revoked during such an outage. Its successor could not be answered in any case.
