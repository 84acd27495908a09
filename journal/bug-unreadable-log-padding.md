# An unreadable sector in a log's unused zeros prevented the start

Found by an independent test of the operator's tools, by a model.

**Symptom.** `fsck` was clean, and the only replica then exited at each start, although every record was readable.

**Cause.** The start read each segment in one call, with up to 4 MiB of zeros after its last record.

**Fix.** After an error, it reads single blocks. It ignores an unreadable one if readable zeros follow the last record and no valid record comes later. The first append truncates the segment there.

An unreadable block directly after the last valid record can hold an acknowledged one, so it still stops the start. Treating it as corruption was rejected by reasoning:
a transient error would then leave an only replica incomplete.

**Test.** `consensus/unreadable_log_padding_blocks_start`.

**Cost.** A start reads a segment with such an error a second time, block by block. It was not measured.
