# Periodic stalls of the store prevented every fence (N127)

Found by an independent test of the core, by a model.

**Symptom.** While the log disks stalled for 2.5 s in every 6 s, a killed mount kept its lock for ever.

**Cause.** Each interruption restarted the silence timers from zero.

**Fix.** A timer also ends once the leader has been healthy for twice its duration, in periods of at least 2 s. One interruption
still restarts it.

**Test.** `leases/periodic_stalls_prevent_fence`.

**Cost.** None.
