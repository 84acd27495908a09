# N362: EDQUOT for a deleted file that is closed

Seen once in [a soak](audit-of-0.7.0.md#runs-on-82f57e1), about 4 s after an outage of the store. A model then found two causes in the code. Which one the soak met is unknown.

**Symptom.** A write got EDQUOT below its quota.

**Cause.** A deleted file takes room while a member has it open, and the leader inferred that from silence: no report within 250 ms of the acknowledgement of its request.

1. A report that is lost in an outage is not repeated until the leader asks again, after up to 5 s.
2. A member acknowledges the request on receipt, but examines it only once its earlier creates have ended. That also gave an early ENOSPC.

**Fix.** `Poll.answered_sequence` says which requests the member has examined, and the 250 ms start there. Before a deleted file causes EDQUOT, the leader also asks its holders again, and waits for their answers.
It asks only the holders of files under the writer's quotas, and does not wait for a member whose lease has expired.

Repeating the failed report was the first idea. The mount learns of the failure only at its timeout, by which time the write has been refused.

**Tests.** `lost_close_report_gives_edquot` for the first cause. It failed three of three runs on the build of `2860cac`. `InodeIsPendingUntilItIsKnownToBeOpen` covers the second, and `ConfirmationNeedsAnAnswerToALaterRequest` the new request.

**Cost.** One more round trip to each such holder before an EDQUOT, and one poll for a request whose files are all open.

A deleted file whose last commit is still in flight is [another cause](bug-closing-file-gives-edquot.md).
