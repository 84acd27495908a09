# One failed `fdatasync` blocked every fence (N41)

Found by an independent test of suspected bugs, by a model. The docs stated the limit.

**Symptom.** After one failed sync of one LUN, no fence was confirmed until its server restarted.

**Cause.** A confirmation used the flush of the mounts, which must never succeed after a failure.

**Fix.** A confirmation needs less: that no write is left to reach the medium. A later sync that succeeds shows that. Flushes and writes keep failing until a restart.

**Tests.** `leases/failed_sync_blocks_fences`. `FailedSyncIsNeverRetriedIntoSuccess` expected no confirmation before a restart. It now expects none while syncs
fail, one afterwards, and that the flush still fails.

**Cost.** None.

The simulation's 200 seeds had reached `block.confirmation_failed` only through this bug. They must now reach
`block.sync_after_failure`, which takes its place, and `FailedSyncIsNeverRetriedIntoSuccess` asserts the old counter.

## Independent test of the fix

A test by a model, with one run, made every sync of a block server fail for 10 s during a fence, and killed the leader. The fence was
confirmed, and only after the fault had ended.

## Open (J53)

A LUN with a fence method now reopens under a new incarnation once a sync succeeds. That was not extended to other LUNs. The recovery forgets the incarnation,
and without a path only the incarnation makes the next registration require the same address, so it could take the LUN back after a `lun move`. It needs a separate flag for that, and the simulation's seeds.
A replica cannot trust its log after a failed sync without reading it again, which is what its restart does. Neither recovery has been attempted.
`J53LunWithoutFenceMethodStaysReadOnlyAfterAFailedSync` expects the first failure, and `J53ReplicaDoesNotRejoinAfterAFailedSync` the second.
