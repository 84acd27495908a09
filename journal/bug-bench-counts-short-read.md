# G28 and J67: `arenafs-bench` counted a short read as wrong bytes

**Found by** a review of the project's history, by a model.

**How it showed.** With `ARENAFS_BASELINE_KERNEL=1`, `farm` reported wrong bytes when the whole cluster was killed, although every returned byte was right.

**Cause.** A buffered read that fails partway returns a short count, and the next one gives the error. `verify_tiles` and `identify_version` made one read, and counted the rest as missing.

**Fix.** After a short count, both read once more. An end of file still counts as wrong bytes. Anything else is a failed call, so a run without faults still fails on a short count,
which [an earlier entry](bug-short-buffered-read.md) did not want hidden.

**Test.** The case `bench_counts_short_read_as_wrong_bytes`, which was expected to fail.
