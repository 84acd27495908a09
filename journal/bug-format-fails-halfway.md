# `format` changed LUNs before it failed on a replica's disk (N116)

Found by an independent test of suspected bugs, by a model.

**Symptom.** With a read-only replica disk, `format` wrote eight LUNs and failed. The retry needed `--force`.

**Cause.** The checks only read.

**Fix.** They also write and sync an unlinked file where each directory or LUN file will be, with the LUN's size, and query the size and the
read-only flag of a device.

**Test.** `suspects/format_changes_luns_before_failing`. **Cost.** One `fdatasync` per target.
