# `stat` in a snapshot was six to eight times slower

**Found by** an independent test of the client, by a model, before a release had it.

**Cause.** For the sake of [`access(W_OK)`](bug-snapshot-is-reported-writable.md), no directory of a snapshot got an attribute timeout. Each component of a path cost a GETATTR and an inspection.

**Fix.** They get timeouts again. Each walk that can reach cached attributes is already [inspected at its origin](walk-origins.md). If it is an `access` with `W_OK`, the daemon invalidates the cached
directories of snapshots, and grants them no timeout until that call has returned. Live directories keep getting timeouts.

Median `stat` of a file six directories below a snapshot's root, in one run each at a load average near 100:

| | Without the check of `access` | No timeouts | Now |
|---|---|---|---|
| By path | 101 µs | 621 µs | 101 µs |
| After a listing of each directory, which makes it an origin | 899 µs | 532 µs | 579 µs |

The second row has a request per component in every version, and the noise hides the cost of its inspection.

**Test.** `test_cached_snapshot_directory_is_not_writable` counts the requests, and then calls `access`.
