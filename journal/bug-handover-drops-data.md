# N13: a handover drops accepted data on a slow array

Found by an independent test of suspected bugs, by a model.

**Symptom.** On an array of 1 MiB/s, another mount's one-byte append made a live mount drop 12 MiB that it had accepted.

**Cause.** The leader extends a handover only when the holder commits, and one extent took longer than the 6 s.

**Fix.** The leader repeats its handover notice. On each, `FileWriter::report_handover_progress` sends an empty commit, at most once a
second, if a write was acknowledged or a LUN's backlog advanced since the last one. A mount that is cut off from the array sees neither,
and loses the lease after 6 s as before.

**Limit.** The leader still revokes the lease after about 42 s, so that the waiting call ends within `operation_timeout`.

**Test.** `handover_drops_data_on_slow_array`.

**Cost.** The other writer waits for up to 42 s instead of 6 s.
