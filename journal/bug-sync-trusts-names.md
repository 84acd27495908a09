# `sync` acted on names without checking the inode

**Found by** an independent test of the client, by a model. The last three rows come from its leads and from reading the code.

| How it showed | Cause | Fix |
|---|---|---|
| SIGTERM to a paused run deleted 16 of 16 files that its repetition had verified | It removed its incomplete files by name | The store removes a name only if it has the expected inode |
| One run renamed another's empty file over a complete one | Every run had the same temporary name | Random names, and a rename that expects both inodes. The loser reads the source again |
| A new file got the bytes of a deleted one | Hard links were matched by inode number, which ext4 reuses | The change time is part of the key |
| One file with over 256 KiB of attributes stopped every run | The error equals that of a full volume | It fails only that entry |
| `--verify` kept a file with an unreadable sector | Only a wrong checksum counted as damage | So does a read error of the copy, but not one of the source |
| An update changed a hard link that only the destination has | It was made in place | The file is replaced |
| A fenced run left its incomplete files | It removed them before it had joined again | It waits for up to 10 s |
| An access time that alone differed stayed | It was not compared | It is |

With one temporary name and only the conditions, two runs that retry would remove each other's copy in turn. With random names, a run removes the
temporary files that it finds once, when it enters a directory, so it costs another run at most one copy. Holding each linked file open would also
prevent the reuse of its number, but links outside the tree would hold descriptors until the end.

**A wrong guess.** I took the inode as proof that a failed copy is incomplete. A test of this fix, by a model, showed a fenced run that joined again and removed
55 of 3,000 verified files: their last mutation had applied. After a fence or a timeout, a run now reads the copy back, and removes it only if it is incomplete.
The next test removed 38 of 450 copies that a user had edited meanwhile, so a copy with permissions and another time than the source's now stays.

**Cost.** One listing of each existing directory, and one mutation for each file that was read since the last run. A file that changes between two of its names gets two copies until the next run.

**Tests.** `tests/cases/sync`, `tests/operations/test_sync_races.py`, and the last two of `test_sync.py`.
