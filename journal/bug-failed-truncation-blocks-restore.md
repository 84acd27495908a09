# A failed truncation keeps its trash entry from being restored

Found by an independent test of [the fix for J12](bug-trash-omits-fragmented-truncation.md), by a model.

**Symptom.** An outage of the store failed `ftruncate` of a fragmented file after its first step. Until the next write to the file, `trash restore` refused the entry as unfinished, and the slices kept their space.

**Cause.** That step gives the mount a write lease, which it keeps if the reply is lost and it is not fenced. The leader's scan skipped files with a lease.

**Fix.** From `rules_version` 7 on, the scan also takes steps under a lease. They erase only slices that no read reaches, so a holder that still repeats its command finds less to do.

**Tests.** `failed_truncation_blocks_restore` and `LeaderFinishesATruncationUnderALeaseFromRulesVersion7`.
