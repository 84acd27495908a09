# `/health` said `ok` while reads failed (part of N47)

Seen in an independent test, by a model.

**Cause.** A block server's health covered only closed LUNs, syncs and stalls, and a mount's only its lease.

**Fix.** Both are unhealthy for 30 s after a failed read. The monitor follows their counters, so `wait-healthy` does not wait for a bad sector.

**Test.** `test_failed_read_is_unhealthy`.

**Cost.** One wake-up per second. Programs that keep reading a damaged file keep their mount unhealthy.
