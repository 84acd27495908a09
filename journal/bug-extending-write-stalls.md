# N250: an extending write waits for 1 s beside a reader

Found by an independent test of the client, by a model.

**Symptom.** With buffered I/O, 3 to 5 extending writes in 8 s took 1.03 s each. In version 0.3.0 the longest took 0.05 s.

**Cause.** A READ above the known size marks bytes as volatile, and that record outlives its page. `KnownSizes::complete_buffered_write` then waited until `kDropTimeout` for
the drop of a new page that the write itself had locked. That wait comes from `4931643`, which stays because it keeps zeros from replacing synced data.

**Fix.** The wait ends after 20 ms. `drop_replaced_pages` completes the drop: it awaits the pages below the write's last one, and `check_last_page` decides whether the write can have locked that.

**Cost.** Such a write takes 20 to 40 ms longer than others. In 12 runs of the finder's load on a busy machine, the longest took 0.12 s. On emulated Linux 6.1.197, the longest of 340 took 0.91 s,
and the writes of the test at most 0.30 s. In 145 random sequences beside other calls, one `pwrite` still took 1.0 s. It was not traced; `BufferedIo::wait_for_readers` has that timeout too.

**Known only from reading.** `check_last_page` cannot tell a locked page from an invalidation whose thread has not run for 20 ms. An unlocked store of zero to another mount's new bytes
in that page is lost until it has.

**Test.** `extending_write_beside_reader_stalls`. It now produces the volatile record without a race, so that all 10 of its writes stall in version 0.3.1.

**Open as N320.** Beside mapped stores, an independent test of this fix, by a model, still saw a write of 1 s in 12 of 100 files (14 of 98 in 0.3.1).
