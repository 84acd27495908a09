# N79: a failed `O_SYNC` append leaves its descriptor usable

Found by an independent test of recorded histories, by a model.

**Symptom.** An `O_SYNC` append gave EIO in a store outage. Its retry succeeded, and the record appeared twice.

**Cause.** The write was accepted and only its flush failed, which did not fail the handle. The data was committed later.

**Fix.** `Client::flush_write` records the failure as one of the write. That also covers an append of several requests, for which the
kernel returns a short count: the caller's write of the rest now fails.

**Test.** `failed_sync_write_is_repeated`.

**Cost.** The program must reopen the file, as after any other failed write.

## Independent test of the fix

A test by a model, with one run, used `RWF_DSYNC`, `RWF_SYNC|RWF_APPEND` and `O_DIRECT|O_DSYNC` in outages of the store and of the array, in
both kernel modes. The fix held.
