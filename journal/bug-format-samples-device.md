# `format` missed data between its samples (N12)

Found by an independent test of suspected bugs, by a model. The docs stated the limit.

**Symptom.** A device with 2 MiB of data at offset 3 MiB was formatted without `--force`, and the volume overwrote the data.

**Cause.** Only the two ends and 256 blocks were read.

**Fix.** `format` reads everything except the holes of a file. `--quick` keeps the sampling for large new devices, so that nobody needs `--force`, which
also overrides a label, just to save time.

**Test.** `commands/format_misses_data_between_samples`.

**Cost.** By default, formatting a block device takes as long as reading it.
