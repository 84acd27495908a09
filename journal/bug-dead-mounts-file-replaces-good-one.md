# J8: the incomplete file of a dead mount replaces a good one

Found by a review of the documents, by a model, as the limit of [an earlier fix](bug-fsync-hides-dropped-data.md).

**Symptom.** A mount died with an accepted write. `mv tmp frame` on another mount succeeded, before and after the fence.

**Cause.** Only the affected mount's report marked a file.

**Fix.** The store assumes a loss until it learns otherwise.

- When it takes a write lease away, it records the epoch. While one is recorded, the file replaces no other one. Other renames and links work, so the file can be moved aside.
- A mount reports each failed lease, now also one without data, and that removes the epoch. A report that precedes the release of its fenced generation releases the lease itself.
- A truncation, an append or a rewrite of the whole file removes all epochs.
- Before the fence, such a rename asks the holder to commit and release the lease. After 1 s, a renewal of the holder suffices, so a slow array delays it no further. Otherwise the mount repeats the rename.

| Alternative, compared by reasoning | Why not |
|---|---|
| Any write clears the mark | Another node's tile would hide the dropped one, as in N375 |
| Every `fsync` releases the lease, so that a synced file is never marked | One more round trip per transaction of a database |
| The rename waits like a writer, and revokes the lease | It would drop the data of a live mount on a slow array |

**Tests.** `dropped_data/file_of_dead_mount_replaces_frame` fails without the fix. `intact_open_file_cannot_replace_frame` has the renames that must succeed. The model of `random_test.cc` and `data_loss_test.cc` cover the rules.

## Regressions

An independent test of that fix, by a model, found three. Their cases are in `dropped_data`.

| Case | Cause | Fix |
|---|---|---|
| `synced_file_of_dead_mount_cannot_be_published` | An idle lease was never released, so a crash marked files that had been complete for hours | A mount releases a lease after 5 idle seconds. A write at the file's end, as by a job that resumes, clears the mark |
| `fenced_waiter_blocks_publication` | A mount that never learned the result of an acquisition had no epoch to report | It reports its generation, which the store records too |
| `rename_waits_for_held_fence` | The rename waited for a held fence, with the kernel's rename mutex | It gives EIO once the holder's membership lease has expired |

**Cost.** A file that is written less often than every 6 s takes two more mutations per write, and that write waits for one. A rename of a file that another mount is writing waits for that mount: up to about 1.5 s while it runs, and otherwise up to 8 s.
The directory stays locked on the renaming mount meanwhile. The leader looks up one or two more entries per rename. Rules 8, and new fields in `DataLossRecord`.

A program that writes very many open files in turn pays that on every write once a round takes over 5 s, and that keeps the rounds long. An independent test, by a model, measured 31 to 34 s per round for 10,000 files, at a load average above 100.
A timeout that grows with the number of files was rejected on paper, because it would widen N433.

`WriteLeaseTest.WriteAfterIdleTimeoutTakesThreeMutations` counts 3 mutations per write, against 1 in a build without the idle release, as in 0.8.0. These are the seconds for one write of 100 bytes to each of 2,000 open files,
in three alternating runs on one mount, with the array on a disk, at a load average of about 120:

| Pause before the round | Without the idle release | With it |
|---|---|---|
| 2 s | 0.08, 0.06, 0.07 | 4.78, 0.05, 0.06 |
| 9 s | 0.06, 0.05, 0.07 | 5.46, 4.61, 3.49 |

In the first run, the waits themselves kept the period above 6 s. The cost stays, and the manual states it: a write may return without a round trip only under a lease, and each second of a lease without data is one of N433.
That also rules out a longer timeout for a file that was written again, and acquiring the next file's lease in advance. A release with the commit would save one mutation, but not the wait.

## Open

`mapped_file_of_dead_mount_replaces_frame` shows the first.

- Stores to a mapping take only the exclusive page lease. Marking its holder's files was rejected on paper: a read or an `fchmod` through an `O_RDWR` descriptor takes that lease too, and it ends only after `close` has returned. So a crash would mark closed files.
- A rewrite of all committed bytes or a write at the end clears the mark, although dropped bytes can be missing. To the store, that is the same as a job that renders the file again or resumes.
- A holder that renews but cannot reach the array lets the rename pass after 1 s. Its data is not dropped yet, but can be later.
  Refusing every such rename would fail it for intact files in a short outage (`intact_open_file_cannot_replace_frame`). It is refused [after a failed `close`](bug-failed-close-precedes-remote-rename.md).
- N433, in `just_synced_file_of_dead_mount_cannot_be_published`. [Lost replies](bug-lost-reply-blocks-publication.md) no longer cause it, with the exceptions there.

The rest of N433 cannot be decided by the store. Take a run in which a mount holds a write lease, has committed everything, and then dies or falls silent. In a second run it also accepts one write just before that.
That write sends nothing, so the store and all other mounts get the same messages in both runs, and give the same answer to the rename. Success is J8's loss in the second run, and EIO is N433 in the first.
The argument holds from the store's reply to an acquisition until the release, which covers a death just after the acquisition, a death within 5 s of a commit, and a silence. A wait for a silent mount would never end if it is dead.
Only a round trip before a write returns separates the runs, and then the same pair exists just after that round trip. So the interval can be shortened, at the cost above, but not removed.
