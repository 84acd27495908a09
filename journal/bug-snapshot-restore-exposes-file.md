# `snapshot restore` put a private file into another user's directory

**Found by** an independent test of the client, by a model. Another user had taken the name of a deleted 0700 directory, and read the file that `--only private/salaries` restored.

**Cause.** Any ancestor that was a directory was used. A full restore also gave a directory its owner and mode only after its files.

**Fix.** `--only` makes the trash's check for each ancestor that is another inode. A full restore sets the permissions of an existing directory before it fills it.
Giving the ancestor the snapshot's owner was rejected, because it would take a directory outside `SUBPATH` from its user.

**A wrong guess.** I took a new owner and mode for enough. In a test of this fix, by a model, the other user's shell was already in a subdirectory, and read the files from there.
Such a directory is now removed with everything below it, and created again. Nothing is restored below a directory that has failed.

**Cost.** One more update of a directory whose permissions can differ. A directory that is created again loses its quota and policies.

**Tests.** `restore_exposes_private_file` and `restore_fills_subdirectory_of_other_user` in `tests/cases/snapshots`, and `test_directory_is_private_before_its_files_return`.
