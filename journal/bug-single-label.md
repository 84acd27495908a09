# One damaged label lost a LUN (N65)

Found by an independent test of the array, by a model.

**Symptom.** One flipped bit in the first 4 KiB of a LUN passed `scrub`, `fsck` and `wait-healthy`. The next start of its
block server failed, and 0 of 8 files were readable.

**Cause.** The label had one copy, which was read only at the start.

**Fix.** A second copy lies at 1 MiB, and either opens the LUN. The server verifies both, and both copies of the watermark,
every 5 s, and rewrites them from memory. That also gives a LUN of 0.1.0 its second copy at the first start. All records are read
with `O_DIRECT`, because one bad sector fails a whole folio of the page cache, which can be the entire reserved area. If no copy is
this LUN's and one is valid for another LUN, the storage was replaced, and the server stops writing instead of repairing it.

`lun repair` rebuilds the records from the store if both copies were lost while no server ran.

The record version stays 1. Version 0.1.0 never reads the second copy and its `format` erases it, so it can misread nothing.

**Tests.** `luns/label_damage_loses_lun`, `LabelTest` and `test_repair_restores_lost_records`.

**Cost.** Four reads of 4 KiB per LUN every 5 s.
