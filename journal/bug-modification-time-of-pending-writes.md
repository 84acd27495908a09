# N148, N150: the modification time of uncommitted writes

Found by an independent test of the mounts, by a model.

**Symptom of N148.** Another mount saw a file's final size and time before its data, so a poller kept a torn copy.

**Cause.** Every commit carried the time of the latest accepted write.

**Fix.** `WriteTimes` gives a commit the time of the last write that it holds completely, and always less than that of the latest.

**Tests.** `modification_time_precedes_data` and `src/client/write_times_test.cc`.

**Cost.** 16 bytes per 64 KiB of uncommitted data.

## N150 (open)

A `touch` on one mount is undone by the commit of an earlier write on another, because a change of the time ignores the write lease. To
try: the leader sends the holder a handover notice, and waits up to 1 s for the release. It should not join the queue for the lease, as a
truncation does: that queue revokes a slow holder's lease, so a `touch` could drop accepted data. `earlier_write_undoes_remote_utime` shows it.
