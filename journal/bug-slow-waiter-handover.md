# A distant mount never obtained the write lease of a stuck holder (N130)

Found by an independent test of the core, by a model.

**Symptom.** With a round trip of 300 ms, an append waited until it failed.

**Cause.** The waiter's position expired 250 ms after each wait, and the handover's timer was erased with it.

**Fix.** The timer is suspended for up to 6 s, and continues with the next request.

**Test.** `leases/slow_waiter_never_revokes_write_lease`.

**Cost.** None.
