# A write after its mount's abandoned truncation or hole

The hole was found by a design review, and the truncation while [J12](bug-trash-omits-fragmented-truncation.md) was fixed, both by models. Both are shown on the state machine only.

**Symptom.** A truncation or a hole over more than 32,768 slices takes several commands. If the call fails between two of them, its mount keeps the write lease for a moment, and can accept another write.
After a truncation, that write's commit extended the file over the remaining slices, so truncated bytes returned. After a hole, it erased all remaining slices in one command, without a bound.

**Cause.** Only the acquisition of a lease finished such work, and the holder needs none.

**Fix.** From `rules_version` 7 on, a commit or a copy that finds such work takes one step of it, and returns `is_partial`. Mounts already repeat a mutation with that result.

**Tests.** `WriteDoesNotRevealItsSendersAbandonedTruncation`, `CopyDoesNotRevealItsSendersAbandonedTruncation` and `WriteErasesAnAbandonedHoleInSteps`.
