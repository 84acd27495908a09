# Part of J8: a file whose close has failed replaces a good one

Found by an independent test of the cluster, by a model.

**Symptom.** A mount could not reach the array, so the `close` of a new file gave EIO. Another mount's `rename` replaced a good frame with the empty file, and a restart of the first mount made that permanent.

**Cause.** The leader's [wait for the writer](bug-dead-mounts-file-replaces-good-one.md) ended at any renewal of the holder of the write lease.

**Fix.** A mount already reports a failed close, for `arenafs events`. If the sender holds the file's write lease, the leader now remembers that lease's epoch until its release.
No renewal ends the wait for such a lease, and the rename gives EIO after 2 s. The close has requested the release, which goes with the last commit, so that commit ends the refusal.
If the data is dropped instead, the store's mark takes over. The leader keeps at most one entry per write lease. No message or rule changes.

| Alternative, compared by reasoning | Why not |
|---|---|
| A list of such files in each renewal | It survives an election, but needs a new field, new mounts, and a bound with a rule for its overflow. It is the next step |
| A flag in the stored lease | It needs new rules and a new snapshot format |
| The rename waits for the commit | It holds the kernel's rename mutex for the whole outage |

**Cost.** Dropped writes and dropped pages send the same report. It can arrive during the holder's next lease, whose file then gives EIO in such a rename if its commit takes over 2 s.

**Tests.** In `dropped_data`, `failed_close_precedes_remote_rename` fails without the fix. `commit_after_failed_close_allows_rename` checks the end of the refusal, another file of that mount, and a later lease.

## Open

- A new leader does not know the earlier reports: `failed_close_precedes_election_and_rename`.
- `close` does not wait for its report. One that takes over 1 s can lose the race against the rename.
- A handle reports only once, so a second failure, under a later lease, goes unnoticed.

A failed `fsync` sends no report. The program has its error, and its `close` sends one if the data is still uncommitted.
