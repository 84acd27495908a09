# `snapshot restore` put a private file into another user's directory

**Found by** an independent test of the client, by a model. Another user had taken the name of a deleted 0700 directory, and read the file that `--only private/salaries` restored.

**Cause.** Any ancestor that was a directory was used. A full restore also gave a directory its owner and mode only after its files.

**Fix.** `--only` makes the trash's check for each ancestor that is another inode. A full restore sets the permissions of an existing directory before it fills it.
Giving the ancestor the snapshot's owner was rejected, because it would take a directory outside `SUBPATH` from its user.

**Cost.** One more update of a directory whose permissions can differ.

**Tests.** `tests/cases/snapshots/restore_exposes_private_file.py`, and `test_directory_is_private_before_its_files_return`.
