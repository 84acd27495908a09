# G28 and J67: `arenafs-bench` counted a short read as wrong bytes

**Found by** a review of the project's history, by a model.

**How it showed.** With `ARENAFS_BASELINE_KERNEL=1`, `farm` reported wrong bytes when the whole cluster was killed, although every returned byte was right.

**Cause.** A buffered read that fails partway returns a short count, and the next one gives the error. `verify_tiles` and `identify_version` made one read, and counted the rest as missing.

**Fix.** Both read again, as `verify_file` does. An early end of file is still a count of wrong bytes, and an error is still an error.
[An earlier entry](bug-short-buffered-read.md) rejected this change because it hides the short count. POSIX allows that count, and the cases
`buffered_read_is_short_at_damage` and `_at_fence` test it directly.

**Test.** The case `bench_counts_short_read_as_wrong_bytes`, which was expected to fail.
