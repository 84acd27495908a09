# A refused `flock(LOCK_NB)` ends a held fence

Found by two independent tests, of the core and of the mounts, by models.

**Symptom.** One `flock -n` on the lock file of a silent mount had that mount fenced despite the brake, and its accepted data was lost.

**Cause.** `LOCK_NB` waited 50 ms at the leader for a late RELEASE, and every waiter ends the hold on the lock's holder.

**Fix.** It tests the lock every 5 ms instead, so the leader sees no waiter.

**Test.** `nonblocking_flock_ends_held_fence`.

**Cost.** A refused call sends up to 10 queries, not 2.
