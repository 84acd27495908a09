# N29: `madvise` zeroes a buffer in use on machines with large pages

**Found by** a review of the code, by a model. It was never seen: the test machine has pages of 4 KiB.

**Cause.** A slot of `TransferPool` has 1,092 KiB. `madvise` rounds its length up to the page size, so with pages of 16 or 64 KiB
`MADV_DONTNEED` also discarded the start of the next slot. It refuses an unaligned start, so other free slots stayed resident.

**Fix.** The range is rounded inwards to the page size. Up to one page at each end of a free run stays resident.

**Test.** `TransferPoolTest.KeepsLargePagesThatOverlapAnAcquiredSlot` gives the pool a page size of 64 KiB, and checks that the
shared pages are left alone. No kernel with such pages was run.

**Cost.** Those resident pages, and none with pages of 4 KiB.
