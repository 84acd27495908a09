# The manual's mirror command kept old frames

**Found by** an independent test of the client, by a model. After a sequence of equally large frames from one second was renumbered, the command of
`docs/snapshots.md` exited with 0, and the mirror kept the old data under 11 of 11 reused names.

**Cause.** The diff was right. rsync skips a listed file whose size and time in whole seconds are equal.

**Fix.** The command has `--ignore-times`, and `--force` for a directory that became a file. `--checksum` would read both sides twice.

**Cost.** rsync reads a file of which only attributes have changed.

**Test.** `tests/cases/snapshots/mirror_recipe_keeps_old_frames.py` runs the command that the page has.
