# N112: adopted LUNs never open

**Found by** an independent test of the operator's tools, by a model.
After a restore onto new machines, or for a block server that had missed the restore, `adopt` exited with 0 and the
LUNs stayed closed.

**Cause.** A running block server searched only the replicas that it had known. Adoption used the server's own reserved epoch,
and the command did not look at the result.

**Fix.** A block server reads its file's replicas again at an adoption. `adopt` reserves the leader's epoch on a server that
lacks it, and waits until each LUN is open. Without a leader it refuses block servers with different epochs.

The first version reserved the highest epoch of any block server. One foreign LUN with a later epoch would then have ended the
running store on all of them, so only a leader's epoch is passed on.

**Tests.** `backup/restore_to_new_replicas_leaves_luns_closed` and `luns/adopt_reports_success_for_closed_luns`.

**Cost.** `adopt` waits for up to 30 s.
