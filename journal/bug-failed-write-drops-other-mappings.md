# A failed write drops the stores of other mappings

**Found by** an independent test of the client, by a model.

**Symptom.** After one process's `pwrite` had failed with EIO or EDQUOT, another process's later stores to its mapping of that file were dropped.

**Cause.** The kernel sends all page writes with the handle that was mapped last, and a handle accepts no write after one has failed.

**Fix.** `PageWriter` uses another `O_RDWR` handle of the file if that one has failed. If all have, the writeback fails as before.

**Test.** The case `failed_write_drops_other_mappings`.

**Cost.** None.
