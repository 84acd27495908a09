# A failed write leaves its write lease behind

Found by an independent test of [the fix of J8](bug-dead-mounts-file-replaces-good-one.md), by a model.

**Symptom.** The store lost its majority for 6 s, and a write gave EIO while it requested the write lease. Nobody was fenced, and the file was closed. The mount crashed 10 s later, and the complete file could not replace another one.

**Cause.** The store applied the request after the write had failed. The mount reported the unknown result, but that report acted only on a fenced generation. A live mount released such a lease only when another one asked for it.

**Fix.** The result of that report has the epoch of the sender's lease, and the mount treats it as a handover notice. Every truncation with an unknown result now sends the report, because its first step can acquire the lease.

The report itself must not release a live generation's lease: a later write can have acquired it again, and its data would be dropped.

**Test.** `dropped_data/abandoned_acquisition_blocks_publication` fails without the fix. No test covers the truncation.
