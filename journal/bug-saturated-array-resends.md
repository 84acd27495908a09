# N36: writers resend on a saturated link

Found by an independent test of the cluster, by a model.

**Symptom.** With healthy servers behind a slow link, writes timed out and were sent again, until `close` failed. Reads waited for
up to 57 s.

**Cause.** A timeout was extended only for a backlog at the disk, or by a reply on the same connection within 3 s. Reads and probes shared
the connections of the writes, and so queued behind their payloads.

**Fix.** Writes have their own connections. A write also outlasts its timeout while probes show that its LUN has no backlog, so that the
request is still in the network, and its connection has had a reply within 15 s. A paused or unreachable server answers no probe, and a
stalled disk has a backlog, so both are still left after 3 s.

**Limit.** A mount accepts 3/8 of `memory_limit`. If its share of the array cannot store that within `operation_timeout`, which by default
is below 3.2 MiB/s, a `close` still fails. Extending the call's deadline would break the bound on every call.

**Test.** `saturated_array_resends`.

**Cost.** Up to 10 connections from a mount to each block server, not 5. A single dead connection to a live server is noticed after
15 s, not 3 s.
