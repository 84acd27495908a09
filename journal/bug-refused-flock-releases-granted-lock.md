# A refused `flock` releases the lock of a concurrent call

Found by an independent test of the fix of N62, by a model.

**Symptom.** Two threads on A called `flock(LOCK_EX)` on one open file description while B unlocked. In a third of the rounds, A and B then both held the lock, with no fault.

**Cause.** After a refusal, `Client::set_lock` unlocks the owner, because a refused conversion drops the old lock. The other thread's request was already in flight,
so the store granted it and then applied that unlock.

**Fix.** The `flock` attempts of one handle run one at a time, each with its unlock. A wait for the holder is not part of an attempt.
Record locks and open file description locks send no unlock after a refusal by the store.

**Test.** `locks/refused_flock_releases_granted_lock`.

**Cost.** Concurrent `flock` calls on one description take one round trip each, in turn. That was not timed.
