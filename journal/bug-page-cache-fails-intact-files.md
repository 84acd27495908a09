# The block server's page cache failed intact files (part of N109)

Found by an independent test of the array, by a model.

**Symptom.** One bad sector gave EIO for 21 files, and one corrupt read gave EIO for a file until the page was evicted. The scrubber, which reads with `O_DIRECT`, closed the findings.

**Cause.** Reads of mounts used only the page cache, where a sector fails its folio of up to 2 MiB, and where corrupt bytes stay.

**Fix.** The server repeats a failed read with `O_DIRECT`. A mount asks for the same after a checksum mismatch.

**Tests.** `reads/bad_sector_fails_intact_files` and `reads/cached_corruption_outlasts_repair`.

**Cost.** A read of real damage takes twice as many attempts.
