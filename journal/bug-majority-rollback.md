# Two rolled-back replicas lost closed files (N8)

A documented limit, which an independent test of suspected bugs reproduced, by a model.

**Symptom.** Two replica directories returned to an earlier copy, and a closed file was gone without any report: one closed within
100 ms of the last refresh of the watermark, or much earlier if one block server was down at the election.

**Cause.** An entry that every replica held committed before the watermark reached it. A read of the watermark that missed one
block server discarded the answers of the others. A unanimous election stored no claim.

**Fix.**

- Every commit and every election goes through the watermark. The 3 ms grace period is gone.
- Any answer is a lower bound, which the vote of every replica does not override.
- An election of restarted replicas that no block server answers marks the log as unverified. Its leader serves no mount and raises
  no position, and the first answer verifies or refutes it. That also covers a rolled-back founder that elects itself.

The Spin model is now safe with any rollback while the witnesses answer (`-DWITNESSES_ANSWER`).

| Option | Why not |
|---|---|
| Always wait for a durable watermark | A saturated array would delay every `mkdir` by its queue, and `lun move` could not replace the only block server |
| Let a restarted majority wait for the last replica | A power loss that one replica does not survive looks the same, and the group would wait for ever |
| Wait some seconds for the last replica | It hides the reproducer and depends on a clock |
| Write every LUN for each raise | Synchronous writes would grow with the LUN count. Two LUNs take each raise, and the others follow every 100 ms |

**What remains.** With no block server answering, the store can either stop or commit on its replicas alone. It commits, and a
later rollback of a majority, with the other replica absent, loses those entries. If every replica has lost an entry and only a
block server that lacks its position answers, the loss is reported only by LUNs that have seen a later index, until the log is as long.

**Tests.** `suspects/two_replicas_roll_back`, `suspects/rollback_with_block_server_down`, and five of `CoreTest`, from
`RollbackOfMajorityRightAfterCommitWaitsForTheThirdCopy` on.

**Cost.** Each commit waits for one watermark write and one heartbeat round, as it did with a replica down. When all block servers
go silent, commits pause once for 500 ms.
An independent test measured 32 sequential `mkdir` calls per second instead of about 200 on a busy array whose queue stayed below 100 ms.
