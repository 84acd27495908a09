# The trash restored a tree that never existed

**Found by** an independent test of the client, by a model.

| How it showed | Cause |
|---|---|
| After `rm -rf` and `restore --since 10m`, SQLite found its last journal and undid a commit. git found `HEAD.lock` | The newest entry of every path returned, whoever had deleted it and why |
| A repetition put other versions in place | After a restore, an older entry of the path was the newest |
| Files of `.snapshots` replaced live ones, a long path failed, and entries kept the old path of a restored directory | Parents were found by the text of their paths |
| A deleted tree of depth 3,000 stopped the leader for 24 s | Each listing built the paths of the whole trash |

## Telling a removal from what came before

The store sees the same commands for a commit followed by `rm -rf` as for `rm -rf` of a crashed database, whose journal must return. So it needs more facts.

| Option, none of them built but the last | Result |
|---|---|
| A gap in time | A commit can precede the removal by a millisecond |
| A list of names | Misses other programs, and drops the journal of a crash |
| Group by process | One process can commit and then remove the tree, and `find -exec rm` is many |
| Omit what its creator removed | A file manager or a gateway creates and removes everything |
| **How the name was removed** | Chosen |

A mount reports whether the parent is open, as it is in `rm -rf`, `find` and `shutil.rmtree`, and whether the thread has created the file with `O_EXCL` since the
directory was last opened. The store adds the remover's record locks, because SQLite uses no `O_EXCL`, and opens the directory to sync it. Each directory's row
keeps where its latest recursive removal began, so the selection does not change as entries leave the trash.

This is evidence, not proof. An omitted entry is counted and stays restorable, and `--all` gives the earlier selection without the temporary files.
Not recognized: a temporary file without `O_EXCL` in a directory that still exists, one that another thread removes, and any from before a takeover.

**Wrong guesses**, which a test of this fix by a model showed. A lock has a process id, so a commit by a second thread beside an open directory went unrecognized: the mount now
remembers the process of each thread that locks. A write-ahead log joined a new database in a directory that had stayed. A job's scratch file during one `rm -rf` made
90 of 100 frames count as earlier deletions: what the directory's own remover has removed now always returns. An earlier `find -delete` still returns with a later `rm -rf`,
because it looks like an interrupted first attempt.

## Ids instead of paths

The store lists the entries and subdirectories of given directories, from an index by parent and name, and the command builds the tree. A restored directory's entry
points to its new inode. A restore marks the version that would become the newest, and an undo marks what it replaces.

Larger rows raise the estimate by which the store refuses growth, so commands of earlier rules use the earlier sizes, or their logs could replay differently.

**Cost.** Snapshot version 9: 40 bytes more per entry and 24 in its index, and 24 per directory. Up to 1.5 MiB per mount. A listing visits the live directories
below its path, so that of the root of a large volume with a small trash takes longer than before.

**Tests.** The cases of `tests/cases/trash` with `restore`, `path` or `deep_tree` in their names, `tests/snapshots/test_trash_selection.py`, and `ListingIsPagedAndVisitsOnlyItsDirectory`.
