# A new leader ignored the leases that the old one had granted (N15)

Found by an independent test of suspected bugs, by a model.

**Symptom.** While shorter timers were rolled out, `stat` found a deleted file, and a lock had two holders.

**Cause.** A new leader waited for the durations of its own configuration file.

**Fix.** The log records an upper bound on every lease in use. A leader grants no more than the record, raises it at the start
of its term, and lowers it only after the longer leases have ended. It waits for the recorded cache lease, and fences or
releases an inherited member only after the recorded membership lease.

**Test.** `consensus/new_leader_ignores_granted_leases`, `LeaseDurationsTest`.

**Cost.** A new command and two global values in the snapshot. Equal configuration files add one entry to the log.

## Independent test of the fix

A test by a model, with one run, restarted all replicas with shorter leases, and transferred the leadership twice. An unlink waited 5.5 s
and a lock 28 s, and no `stat` was stale.
