# Changes below snapshots ignored the metadata limit

**Found by** a review of the design and an independent test of snapshots, both by models.

**Symptom.** With 768 MiB per replica and snapshots of 11 nested directories, `chmod` of 384 files took the state to 4.5 times its limit. Two replicas aborted with `std::bad_alloc`, and again in their replay.

**Cause.** The limit went by the kind of request, and let attribute changes, removals, renames and truncations pass. Since 0.5.0 each of them first copies the inode, with its extended attributes
and links, once per enclosing root. The reclaim of a deleted file copies each slice in the same way.

| Option | Verdict |
|---|---|
| Delete the oldest snapshots | It loses data that somebody asked to keep |
| Refuse every change of a covered inode from the limit on | It would refuse the removal of new files in old directories, which frees memory. One inode with links in 1,000 roots could still add 1.5 GB |
| Apply the command, and undo it if it grew too much | The indexes have no undo, and the memory is needed first |
| **Predict the copies, and refuse before any change** | Chosen |

**Fix.** `CopyEstimate` counts the versions that a command would add, and their sizes. Under rules 6, a command that needs any is refused from the limit on, a commit from 9/8 of it, and each if it would pass 9/8.
That covers the leader's own commands too: a reclaim skips the inode and is repeated each second, the erasure of hidden slices waits, and a purge leaves the inode to the reclaim.

The first version left a way around it: a refused commit makes the mount report the loss, and that report set a flag in the inode, which copied it. No snapshot shows that flag, so the report now saves nothing.
`RENAME_WHITEOUT` also passed the limit.

An independent test of the fix, by a model, found two more faults:

| Fault | Fix |
|---|---|
| A rename or link changes the inode after inserting its new name, which saves it for the roots above the target too. The estimate had only those of the old name, and `mv` took the state to 4.6 times the limit | `add_link` |
| The leader always proposed the oldest 1,024 reclaims. If all were refused, no later deletion freed memory. I had accepted that as a delay, but it never ends | The leader continues after a refused batch |

**Cost.** At the limit, deleting or renaming what a snapshot contains gives ENOSPC until a snapshot is deleted. Such a change cannot free memory, so no answer keeps both the snapshot and the limit.
The estimate runs only if 64 MiB per snapshot could reach the limit. It then repeats the command's walk to the roots, which was not timed.

## A truncation walked all links for each slice

The same tests found that one truncation of 30,000 slices, with links in 3,000 directories, stopped every replica for 35 to 42 s. The observer of the slices listed the file's snapshots for each row.
It now lists them once per command and file, which changes no result, so old logs replay as before.

**Tests.** `SnapshotSizeLimitTest`, and the cases `snapshot_growth_aborts_replicas`, `move_below_snapshots_aborts_replicas`, `waiting_reclaims_keep_store_at_limit` and `snapshot_makes_truncation_stop_the_store`.
