# N13: a handover drops accepted data on a slow array

Found by an independent test of suspected bugs, by a model.

**Symptom.** On an array of 1 MiB/s, another mount's one-byte append made a live mount drop 12 MiB that it had accepted.

**Cause.** The leader extends a handover only when the holder commits, and one extent took longer than the 6 s.

**Fix.** The leader repeats its handover notice. On each, `FileWriter::report_handover_progress` sends an empty commit, at most once a
second, if a write was acknowledged or a LUN's backlog advanced since the last one. A mount that is cut off from the array sees neither,
and loses the lease after 6 s as before.

**Second fix.** The leader still revoked the lease after 42 s, so that the waiting call ended within `operation_timeout`. Now every commit restarts
its timer, and each refusal extends the waiting call. The holder accepts no write during a handover, so the wait is finite. It reports progress after
36 s only while its uploads advance: not while it lacks space, or after four failed uploads in a row.

Accepting less data was rejected on paper: a mount does not know the array's rate before its first burst.

**Tests.** `handover_drops_data_on_slow_array`, `FileRequestTest.HandoverLastsWhileTheHolderCommits`, which replaces the test of the old bound, and
`test_calls_outlast_operation_timeout_while_uploads_advance`.

**Cost.** The other writer waits for as long as the holder's upload takes, instead of 6 s.
