# N35: a truncation ignores SIGKILL

Found by an independent test of the cluster, by a model.

**Symptom.** A killed process stayed for 60 s if its truncation first had to commit a write, and the block servers were dead.

**Cause.** Only writes and flushes [watched their caller](loss-sequence.md#killed-writers-n35).

**Fix.** Truncations and `O_TRUNC` do so too. A read that must wait for a commit tests its caller every 200 ms, as one that waits for the array does.

**Test.** `writes/truncation_ignores_sigkill`. The read's wait needs a race with a commit, or damage, and has no test.

A review of the fix, by a model, found that the first test of the caller, after 2 s, also ended a truncation's wait for the file's loss reports. A report that arrives later could mark the truncated file.
That wait is now a loop. `WriteLeaseTest.TruncationWithCallerFollowsDelayedLossReports` fails without it: the second of two reports of dropped pages marks the truncated file.

## Open

`writes/msync_ignores_sigkill` shows the writeback. Its WRITE is a background request, which has no caller and gets no INTERRUPT. `fuse_set_nowrite` (`fs/fuse/dir.c`) waits for it with `wait_event`, which no signal ends.
Only a reply ends the wait, and an early error would drop the stores of every process that maps the file. The other calls that first commit a file's writes do not pass their caller yet.
