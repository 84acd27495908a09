# The trash

**Problem.** A snapshot lacks everything since it was taken, and needs an administrator who thought of it. An `rm -rf` or a failed
save must be reversible by default.

| Option | Result |
|---|---|
| Rename into a hidden directory | Rejected without a build. Open handles, quotas and `nlink` would all behave differently from an unlink, and users could reach the files |
| One entry per inode, at its last unlink | The first design. A removed tree would come back without the names of files that have a link elsewhere |
| **One entry per lost name, which retains the inode at its reclaim** | Chosen. Mounts and the reclaim protocol see an ordinary unlink, and only the last step differs |

- A retained inode has `is_reclaiming`, so every existing check already answers ESTALE for it.
- A file returns with its inode, so that hard links and open descriptors join again. That makes a restore race with `Reclaim` as a link
  of an unnamed file does, and it uses the same `has_pending_link`. A directory returns as a new inode, because the kernel never clears `S_DEAD`.
- The command-line tool selects versions and walks the tree. The store has only a paged scan, one restore and a bounded purge, and needs no index by name.
  A command therefore scans the whole trash, 2,048 entries per request.
- A directory's entry expires no earlier than those inside it, so purging in order of expiry never leaves an entry without a path.
- `free_bytes` includes the footprints that only the retained file references, computed once at its reclaim. The sum of `mapped_bytes` was simpler,
  but would overstate the free space for clones, and would not return to the exact value after a deletion.
- A sparse LUN file grows while the trash holds its old blocks, so the block servers report a nearly full host.

**A wrong guess.** I first hid every finding in a retained file. A snapshot saves a slice only when it is erased, so it reads the retained
file's live slices, and its damage would have gone unreported until the purge.

**Cost.** `4c008d6`, 32 cores, Linux 6.18, a 16 GiB array on tmpfs, three alternating runs of 4 s after 6 s of warm-up. Snapshots were not part of it.

| Per second | With the trash | Without | `5520ea3` |
|---|---|---|---|
| `farm` | 145, 142, 147 | 145, 139, 149 | 135, 142, 144 |
| `job-start` | 208, 203, 209 | 206, 195, 204 | 203, 182, 198 |

**Found in review.** The first version purged whenever a writer waited for a grant, with a new budget in each pass. One grant that another
mount held could so erase the whole trash. It now purges for a waiting writer only on LUNs without a grantable arena, while others have one.

**Tests.** Most fault tests, cases and simulations run without a trash, because they need freed blocks to be reused at once. One run of the
cluster tests with it failed five that expect that, and the simulation's final check that `free_bytes` is exact: files that share an extent count for nothing.
