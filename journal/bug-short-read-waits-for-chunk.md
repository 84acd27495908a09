# N361: a short read took 4 s on saturated links

**Found by** other seeds of `ReadersKeepGoodputAndShortReadsStayFast/Link`. 0.7.0 shows it with seed 19 of 1 to 30: 3,891 ms, where the others have 710 to 1,054.

**Cause.** The fifth read of a chunk fetched the whole MiB, and waited for it. The reads of streams counted too, so the first short read of a chunk could be the fifth.
With that rule disabled, seed 19 has 799 ms.

**Fix.** The read fetches its own blocks, and the chunk follows in the background. A short read also never joins a bulk request. Seeds 1 to 30 have at most 1,426 ms.

**Test.** `ColdReadTest.ShortReadDoesNotWaitForItsChunk`.

**Cost.** One or two blocks of each such chunk are fetched twice. The reads of 3.3 s beside a slow disk, which the same entry listed for real processes, were not measured again.
