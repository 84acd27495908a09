# N249: a refused write discards an earlier mapped store

Found by an independent test of the client, by a model.

**Symptom.** With buffered I/O, a `pwrite` over an unwritten store gave EDQUOT. `msync` and `fsync` then succeeded, and the file had the bytes from before the store.

**Cause.** The kernel copies the write into the dirty page before the daemon refuses it, so the stored bytes no longer exist. Version 0.3.0 committed the
refused bytes instead. `83f125b` excludes them, but reported no loss.

**Fix.** `PageWriter` records a loss of stores if a writeback overlaps the range of a refused write, from the start of that write until its pages are dropped. The other stores
in those pages are still committed. A refused append overlaps no writeback, which ends at the file's size.

**Cost.** The daemon cannot see which bytes of a dirty page had stores. So it also reports a loss if all of them lay outside the range, which `refused_buffered_write_is_committed` now expects.

**Test.** `refused_write_discards_earlier_store`.
