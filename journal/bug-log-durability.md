# A log append could lose acknowledged records (N7)

Found by a review of the code, by a model. It was not reproduced on hardware.

**Symptom.** After a power loss, a replica could lack records that it had acknowledged, and not know it.

**Cause.** Records shared 4 KiB sectors, which a 512e disk rewrites whole. Each start rewrote the last record of every segment
in place. A write that extended a segment relied on `O_DSYNC`, which ext4 before Linux 6.1.64 does not apply to the new size.

**Fix.** Records of version 2 are padded to 4 KiB. A segment whose old records end inside a sector is left alone. A start syncs
each segment and drops its cached pages instead of rewriting. A segment is resized and synced before any write reaches the new
range.

**Rejected.** Asking the device for its sector size: virtual disks report 512. Counting the padding towards the next snapshot:
they would start eight times as often.

**Test.** `LogStoreTest.WritesAvoidAcknowledgedSectorsAndExtendNoFile`, `RecordWhoseSyncFailedIsNotReplayed` and
`SegmentOfVersion1IsReadAndNeverWritten`.

**Cost.** With one small command per record, the log takes up to eight times the disk space between two snapshots. The speed was
not measured.

## Independent test of the fix

A test by a model killed all replicas under load with SIGKILL 8 times (4 runs), and nothing was lost. All 2,315 traced log writes were
aligned to 4 KiB; a power loss was not tested.
