# Under a quota, `snapshot restore` removed a file and could not create it

**Found by** an independent test of the client, by a model, in the unreleased code of 0.7.0. With room for only one version, 4 of 4 files that a reader had open vanished,
and the undo failed too. A file with two names failed at every repetition.

**Cause.** The restore removed the present version on an estimate that its room would return. An open file keeps its room, and so does one with another name.

| Option | Result |
|---|---|
| A better estimate | Rejected: a crash or another writer between the removal and the copy would still leave neither version |
| Build the copy outside the quota's directory, and rename it | Rejected: the root can have a quota, others could read the copy there, and the first of two names still needs room |
| **Let the restore exceed the quota by one file** | Chosen |

**Fix.** If the result fits, the copy is an unnamed file that no quota counts. It gets a temporary name beyond the quota, and then replaces each name. Nothing is removed first.

**Cost.** The flag `ignores_quota` in two commands. A crash can leave one temporary file above the quota, until the repetition.

**Tests.** `restore_under_quota_removes_open_file`, `restore_of_hard_link_needs_double_quota` and `restore_of_sparse_file_removes_it` in `tests/cases/snapshots`.
