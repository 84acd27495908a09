# N433: a lost reply keeps a complete file from replacing another one

Found by an independent test of [the fix of J8](bug-dead-mounts-file-replaces-good-one.md), by a model.

**Symptom.** A `rename` over another file gave EIO although nothing was dropped, in two cases:

1. A create had given EIO in an outage and was applied. Its mount was fenced or crashed at any later time.
2. A mount was fenced after the store had applied its last commit, and before the reply.

**Cause.** 1: the create acquired a write lease. The mount knew no inode id, so it neither released that lease nor reported it as intact.
2: a fence erases the retry records, so the mount took the commit for refused and reported its bytes as dropped.

**Fix.** The mount asks the store once it can. Neither query changes a format or a rule.

1. It looks the name up, after the barrier or the fence, and reports an unknown lease of that file, as after an unanswered acquisition.
   If the file is not the created one, the report concerns only leases of the mount's own generation, and follows its reports of losses.
   No report is sent if the mount has adopted a lease of that generation, and an adoption cancels the unsent ones: after a fence they would precede the report of a real loss.
   The same report now ends the lease of a create whose reply came after a fence, or whose file another thread had already opened.
2. If the unanswered commit had all accepted data, the mount reads the slice at its last byte. Only the commit's last step maps that byte to that offset of its new extent, whose nonce is random.
   If the file does, the mount reports the lease as intact and forgets the loss. In every other case it reports the loss. Until then, the store takes the lease for unreported.
   The handles of the fenced generation still fail.

| Alternative, compared by reasoning | Why not |
|---|---|
| Repeat the create's sequence after the barrier, to read its retry record | It is exact, but a fence erases that record, so the lookup would be needed too |
| Keep the retry records after a fence | New rules, and a bound on their lifetime |
| Test that the dropped ranges map to the commit's extents | The first step of a commit can satisfy that while a later overwrite is missing (`FirstStepOfCommitIsLoss`) |

**Tests.** `dropped_data/abandoned_create_blocks_publication`, `unanswered_commit_blocks_publication` and the three `WriteLeaseTest.*IsNoLoss*` fail without the fix.
The three `WriteLeaseTest.*IsLoss` have the losses that must still be reported. The cancellation, a create's reply after a fence and the second thread have no test.

**Cost.** One query per such create or file, after the outage.

## Open

Both queries need the evidence to be still there. EIO remains if the created file is renamed before the lookup, if the commit's last byte is overwritten or moved to another extent before the query,
or if the mount remembers an earlier loss of that file. The store would have to keep the outcome of a fenced generation's mutations, which needs new rules.
