# A file's only writer loses mapped stores at a truncation

Found by an independent test of the client, by a model.

**Symptom.** A job stored to its last page and shortened the file, while other processes read other files through `O_RDWR` mappings. In about 1 of 100 edits, `close` gave EIO and the stores were dropped.

**Cause.** Those readers evicted the copy of the page's base between `prepare_partial_page` and the end of the truncation. Its checksum then stayed that of the whole page, and the writeback saw a conflict.
A buffered write of a part of a page had the same gap.

**Fix.** `PageBases::pin_copy` keeps the copies at both ends of such an update until it is complete.

**Cost.** At most two pages for each file with an `O_RDWR` handle, outside the capacity of the bases.

**Tests.** `PageBasesTest.PinnedCopyOutlastsEvictionDuringTruncation`, and the case `truncation_beside_mapped_reader_drops_stores`, which lost 152 of 166 edits without the fix.

**Open as N317.** An independent test of this fix, by a model, evicted a base outside any update, before another mount wrote to that page (`evicted_base_drops_unlocked_store`).
Only the checksum remains, so the writeback cannot merge, and fails. No fix was tried.
