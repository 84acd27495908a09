# `snapshot restore` left wrong modes, times and holes

**Found by** an independent test of the client, by a model. The holes were one of its leads.

| How it showed | Cause | Fix |
|---|---|---|
| After an interrupted `--only a/b`, the repetition exited with 0 and left `a` with mode 0700 | A new directory got its attributes last, and a repetition omits an ancestor that exists | A visible directory gets its attributes under a temporary name, and is then renamed, as a file is |
| The restore of a file that was overwritten in place changed the time of its directory | Only the directories of the diff got their attributes | So do the unchanged parents of the restored paths |
| A clone of 3,000 bytes, 100 bytes apart, took the space of the holes too | Where the store refuses to share short slices, the copy wrote what it read | It seeks to the data |
| SIGTERM ended the command without leaving the cluster, which is a fence | It had no handler | It finishes the paths in progress, and leaves |

Giving every ancestor the snapshot's attributes would also have repaired the first, but would undo a user's later `chmod` outside `SUBPATH`.

**Cost.** Up to three more mutations per new directory, and one per unchanged parent. An ancestor from an interrupted attempt keeps that attempt's modification time.

**Tests.** `repeated_restore_leaves_ancestor_private` and `restore_changes_directory_time` in `tests/cases/snapshots`.
`test_clone_keeps_the_holes_between_short_slices` and `test_interrupted_restore_leaves_the_cluster`.
