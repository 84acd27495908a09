# J7: a short outage of the array drops the writes to a contended file

Found by a review of the documents, by a model.

**Symptom.** A mount could not reach the array for 9 s, and another one appended to its file. The first mount's accepted write was dropped, and its `close` gave EIO.

**Cause.** A holder extended a handover only while some upload advanced, or it waited for space. Without the other writer, the same outage loses nothing.

**Fix.** A holder that gets the leader's notices extends the handover for 36 s after its start or its last commit, whatever it waits for. That replaces the two special cases. A silent holder still loses the lease after 6 s.
So does one whose file is truncated to zero, as by a job's retry on another node: at first that waited 42 s for data that it would erase, and `test_sigterm_commits_the_other_files_after_one_fails` failed.

**Tests.** `dropped_data/handover_drops_data_in_short_outage`. `killed_truncation_drops_accepted_write` is from an independent test of the fix, by a model: a member's later request had inherited the 6 s of its killed truncation.

**Cost.** Another writer of that file waits for up to 42 s instead of 6 s, once for each cut-off mount that gets the lease.

## Open

`handover_drops_data_in_long_outage` shows the rest. The accepted bytes exist only on a mount that cannot store them, and the other mount's write must follow them. So one of the two must fail, and the healthy mount is promised no error.

| Alternative, compared by reasoning | Why not |
|---|---|
| Wait without a bound | One node without a path to the array would stop every writer of a shared log |
| Keep the data, and commit it after the other write | It would overwrite later data, or move an append that its own mount has read back |
| Send the data through the store | File data would enter the log, up to 48 MiB per file |

A truncation through an `O_RDWR` descriptor [kept the long wait](bug-readable-truncation-waits-for-writer.md) at first.
