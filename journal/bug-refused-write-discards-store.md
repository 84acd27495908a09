# N249: a refused write discards an earlier mapped store

Found by an independent test of the client, by a model. It is open, and no fix has been tried.

**Symptom.** With buffered I/O, a `pwrite` over an unwritten store gives EDQUOT. `msync` and `fsync` then succeed, and the file has the bytes from before the store.

**Cause**, from the code. The kernel copies the write into the dirty page before the daemon refuses it, so the stored bytes no longer exist. Version 0.3.0 committed the
refused bytes instead. `83f125b` excludes them, but reports no loss.

**To try.** Fail the mapping's next `msync` if the page of a refused write is written back.

**Test.** `refused_write_discards_earlier_store`, which is expected to fail.
