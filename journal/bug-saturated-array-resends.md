# N36: writers resend on a saturated link

Found by an independent test of the cluster, by a model.

**Symptom.** With healthy servers behind a slow link, writes timed out and were sent again, until `close` failed. Reads waited for
up to 57 s.

**Cause.** A timeout was extended only for a backlog at the disk, or by a reply on the same connection within 3 s. Reads and probes shared
the connections of the writes, and so queued behind their payloads.

**Fix.** Writes have their own connections. A write also outlasts its timeout while probes show that its LUN has no backlog, so that the
request is still in the network, and its connection has had a reply within 15 s. A paused or unreachable server answers no probe, and a
stalled disk has a backlog, so both are still left after 3 s.

**Second fix.** A mount accepts 3/8 of `memory_limit`, so below 3.2 MiB/s a `close` still reached `operation_timeout`, and a write that was queued for
3/4 of it was sent again. Now a wait for uploads lasts until half of `operation_timeout` after their last progress, if that is later. Progress is an
acknowledged write, or one in a queue that advances, of an uploader with fewer than four failures in a row: a LUN that takes writes and fails every flush
must not block a call for ever. A write leaves a slow server only if another one has not been slow for 5 minutes, and at most twice in a row.

**Tests.** `saturated_array_resends` and `test_calls_outlast_operation_timeout_while_uploads_advance`.

**Cost.** Up to 10 connections from a mount to each block server, not 5. A single dead connection to a live server is noticed after
15 s, not 3 s. On a slow array, `write`, `fsync` and `close` can take longer than `operation_timeout`.
