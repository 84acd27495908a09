# `lun move` accepted an outdated copy of a LUN (N67)

Found by an independent test of suspected bugs, by a model.

**Symptom.** The new server's path was an older snapshot. The move succeeded, closed files gave EIO, and correcting the path lost the files
that were written meanwhile.

**Cause.** Only the uuid was compared, and a copy has the same.

**Fix.** A LUN holds every extent up to the log index in its progress record. Before a server takes over a LUN that it does not own, it asks the store for
the latest extents after that index, 16 per 131,072 rows, and verifies their tables on the medium. It does so before the move is committed, and again
before it registers, which covers a released LUN that needs no move. `--accept-data-loss` overrides it.

A counter that the server records at its release would miss the usual case, a dead server. A rolled-back LUN under its own server is still served, and
its missing data gives EIO and findings.

**Tests.** `luns/lun_move_accepts_stale_clone`, `test_move_of_a_dead_server_refuses_an_outdated_copy` and `ForeignLunWithoutARecentExtentStaysClosed`.

**Cost.** A takeover scans the LUN's extent rows once or twice on the leader, in pages.

**Follow-up.** The first fix skipped the verification if the owner record named the target, which a copy has too. An independent review, by a model, showed that with a
move back to an earlier server. Every move now verifies a closed LUN (`luns/move_back_accepts_outdated_copy`). A copy with the server's own record that replaces
a released LUN, without a move, still looks like a rollback.

**Under its own server.** That last case was reproduced with a restart on a copy. Every registration now verifies the extents. The seen index lags by up to 3 s, so
ordinary damage to a recent table would have closed a LUN after a plain restart. The watermark lags by 100 ms only, but a refused copy stores it too, and would pass at its
second start. The progress record therefore has a *served index*: the last watermark that was written while the LUN was open. A read error does not close a server's own LUN.
A rollback while the server runs is a lost write of the array: reads give EIO, and the scrubber reports it.

The test is `test_restart_on_an_outdated_copy_keeps_the_lun_closed`. `ScenarioTest.RolledBackLunServesNoWrongByte` now expects the refusal, accepts the loss, and then makes its
earlier checks. Each start of a LUN costs one scan of its extent rows on the leader. A LUN that has lost the table of an extent from the last 100 ms before a crash stays closed
until `--accept-data-loss`.

**A damaged table.** Three of 10,000 new simulation seeds (701473, 703116 and 708270 at `84f316e`) flipped a bit in such a table, and the whole LUN stayed closed.
After a mismatch, the server now tries each single-bit correction, and the table that the extent's data gives. If one yields the root checksum, the write has arrived, so
the storage is no outdated copy, and only that extent gives EIO. A blank table, or wider damage to both table and data, still closes the LUN. The test is `DamagedTableOfARecentExtentClosesNoLun`.

**Equal data.** An independent test of the tools, by a model, opened a snapshot that held the same bytes at the same address, from a deleted file, and the closed file gave EIO. Only the table
depends on the nonce. Intact data now counts only if one stored entry is within 8 bits of the computed one or of its inverse, which the same test checks. A table that is overwritten as a whole closes the LUN.

**After a restore.** The same test opened a copy that was older than the backup, because the adoption raised the index from which extents are verified. Until an adopted LUN has opened, its served index
now applies. A LUN that no version from 0.3.0 on has served has none, and is not verified. The test is `backup/restore_opens_outdated_copy`.
