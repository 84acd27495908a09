# N250: an extending write waits for 1 s beside a reader

Found by an independent test of the client, by a model. It is open, and no fix has been tried.

**Symptom.** With buffered I/O, 3 to 5 extending writes in 8 s took 1.03 s each. In version 0.3.0 the longest took 0.05 s.

**Cause**, from the code. A READ during the write marks the new bytes as volatile. `KnownSizes::complete_buffered_write` then waits until `kDropTimeout` for the drop of
a page that the write itself has locked. That wait comes from `4931643`, which stays because it keeps zeros from replacing synced data.

**To try.** `drop_replaced_pages` handles the same lock with `check_last_page`.

**Test.** `extending_write_beside_reader_stalls`, which is expected to fail.
