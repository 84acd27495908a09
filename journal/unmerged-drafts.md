# Drafts that are in the history, but not in the tree

Each is one commit, which a merge recorded without its changes. Continue one with `git cherry-pick`, because `git merge` would add nothing.
Applying them was rejected, because none has passed all tests.

| Commit | Draft |
|---|---|
| `c2ba949` | Page leases in place of the page copies and merges |
| `6e0daed` | Witnesses that are LUNs, commits without the array, and their Spin model |
| `4c518e1` | Standby block servers and automatic moves. No role calls `src/lun_fence` without it |
| `15c54d9` | Work on the host's storage and name resolution |
| `1d0731d` | The beginning of the mount's check of its namespace and capabilities |

## What fails with LUN witnesses

- Simulation seed 65 meets a stale write lease, and the run never counts `metadata.sequence_aborted`. The cause is unknown.
- `new_device_with_replica_down`: copied witnesses do not count while a replica is down. The design requires that, and the case forbids it.
- `restore_gives_moved_lun_to_former_server`: `lun move` hangs, probably because `cluster up` returns while all witnesses are on one server.
- `partitioned_store_keeps_mapped_pages` and `test_all_replicas_accept_copies_of_the_witnesses` have untested fixes.
- Two choices weaken a promise and must change: a restore takes a refused connection as proof that a replica has stopped, and a new leader inherits no epoch lease.
