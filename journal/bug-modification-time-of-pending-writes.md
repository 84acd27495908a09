# N148, N150: the modification time of uncommitted writes

Found by an independent test of the mounts, by a model.

**Symptom of N148.** Another mount saw a file's final size and time before its data, so a poller kept a torn copy.

**Cause.** Every commit carried the time of the latest accepted write.

**Fix.** `WriteTimes` gives a commit the time of the last write that it holds completely, and always less than that of the latest.

**Tests.** `modification_time_precedes_data` and `src/client/write/write_times_test.cc`.

**Cost.** 16 bytes per 64 KiB of uncommitted data.

## N150

**Symptom.** A `touch` on one mount was undone by the commit of an earlier write on another.

**Cause.** A change of the time ignored the write lease.

**Fix.** The leader sends the holder a handover notice, and waits up to 1 s for the release. If the lease remains, the command stores its own time in the
lease's row. Commits of writes up to that time keep the modification time, and the holder's `stat` does the same. Only this second step compares the clocks of two
nodes. Joining the queue for the lease, as a truncation does, was rejected: that revokes the lease of a holder that is cut off, so a `touch` could drop accepted data.

**Tests.** `earlier_write_undoes_remote_utime` and `test_touch_outlasts_a_delayed_commit`.

**Cost.** A `touch` of a file that another mount is writing costs that mount a commit, and waits up to 1 s.
