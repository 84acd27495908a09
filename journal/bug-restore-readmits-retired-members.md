# A restore let retired members back in (N91)

Found by an independent test of suspected bugs, by a model.

**Symptom.** The key of a member that was retired after a backup mounted the volume again after the restore.

**Cause.** Only the store knew the retired names.

**Fix.** The leader sends the whole list, with its log index, to each block server, which writes two copies to each LUN. `member retire`
returns once one server has it. `backup restore` takes the latest list of all LUNs if it is later than the backup, and adds a row for a name
that joined after the backup. The leader does this, not the command, so that it also covers earlier retirements and a block server that was down.

**Tests.** `backup/restore_readmits_retired_member`, `tests/backup/test_retired_members.py`.

**Cost.** Two more records in the reserved area, which earlier formats have zeroed. `member retire` takes up to 200 ms longer, and needs a block server.

## A restore retired an allowed member again

Found by a review of the code, by a model.

**Cause.** `member allow` returned before a LUN had the new list. And a new leader assumed that the LUNs held an empty list, so it never replaced an earlier one with an empty one.

**Fix.** Each leader stores the list once, and again after each change. Only an acknowledgement of the latest list counts, and `member allow` waits for it.

**Test.** `test_restore_keeps_an_allowance`, whose two cases failed before.

**Cost.** Two writes of 4 KiB to each LUN per election. `member allow` takes up to 200 ms longer, and needs a block server.

## Independent test of the fix

A test by a model, with one run, retired a member while a block server was down, and then restored the same old backup twice. The fix held.
