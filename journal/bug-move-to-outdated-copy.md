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

**Tests.** `suspects/lun_move_accepts_stale_clone`, `test_move_of_a_dead_server_refuses_an_outdated_copy` and `ForeignLunWithoutARecentExtentStaysClosed`.

**Cost.** A takeover scans the LUN's extent rows once or twice on the leader, in pages.

**Follow-up.** The first fix skipped the verification if the owner record named the target, which a copy has too. An independent review, by a model, showed that with a
move back to an earlier server. Every move now verifies a closed LUN (`operator/move_back_accepts_outdated_copy`). A copy with the server's own record that replaces
a released LUN, without a move, still looks like a rollback.
