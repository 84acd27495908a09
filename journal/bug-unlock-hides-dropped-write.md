# An unlock succeeds after the write that it protects was dropped

Found by an independent test of recorded histories, by a model.

**Symptom.** A wrote under a range lock while it was cut off from the array, and B's write revoked its write lease. A's unlock returned 0, and the next holder read the old bytes.

**Cause.** An unlock reported only the failure of the commit that it started.

**Fix.** It also fails through a writable handle that has lost data, and through any other once, if the loss followed the owner's first lock. The lock is released anyway.

**Test.** `unlock_hides_dropped_write`.

**Cost.** None.
