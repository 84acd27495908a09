# The mutations of a small file

`rsync` of 1,476 small files took 15 s on a busy machine. A trace of the mount's requests, at 0.4 to 1 ms per mutation and 0.15 ms per query, showed this for each file, as root and with another owner:

| Program | Mutations, in order. The program does not wait for those in brackets | Lookups | Before | After |
|---|---|--:|--:|--:|
| `tar -x`, `cp -a` | create, commit, time, owner, mode or ACL, [close report] | 1 | 6 | 4 |
| `rsync -a` | create, page lease, mode, commit, [close report], owner, time, mode, [page lease], rename | 2 | 10 | 9 |
| `arenafs sync` | create, commit, [close report], attributes | 0 | 4 | 2 |

The first two results are log entries per file, measured on 246 entries. The third follows from the code. Elapsed times were not measured after the change, because the machine was too busy.
A mount's own mutations caused no query and no recall, except that a directory's new owner recalls its parent.

| Change | Its own gain |
|---|---|
| A close report waits up to 5 ms, and travels with the next mutation | One log entry for each written file, frames too. A backup in those 5 ms lists the file as open |
| A change of the modification time travels with the commit that precedes it | One wait for `tar`, `cp -a` and `sync`. None for `rsync`, which closes first |

The commit runs in the background and outlives a call that fails, but P2 forbids its update to follow a later call. Sending it under the caller's deadline
would leave the commit's outcome unknown, and so report false losses. The failed call therefore starts a barrier, and a refused commit is repeated without the update.

## Not built

| Option | Why not |
|---|---|
| Answer `create`, `chmod` or `rename` before the log has it | P1. So a serial program waits for one synced log write per call, and no faster run than on MooseFS was shown |
| No exclusive page lease for `rsync`'s `fchmod` of an `O_RDWR` file | It would save two entries and one wait. The kernel applies the reply's size at an unknown time, so the first page load would need the inode's lock, which a buffered `write` can hold while it waits for that load |
| Skip a `chmod` that changes nothing | It must advance the change time |
| Absent names from the data versions of a directory that this mount created | The lookups were 3% of `rsync`'s time and at most 6% of `tar`'s, on loopback. It needs each mutation to return the directory's previous version |

A `chown` of a directory also stalled the next walk for 15 to 22 ms, about a tenth of `tar`'s time. The likely cause is the wait for the kernel's entry to expire. That is open.
