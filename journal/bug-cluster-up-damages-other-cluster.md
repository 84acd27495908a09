# N72: `cluster up` deletes another cluster's LUNs, or mounts the original of a copy

**Found by** an independent test of the operator's tools, by a model. Both took only `cluster up`, Ctrl-C and `cp -a`.

**Cause.** The clean-up after an interrupted first start removed every path of the pending file. A running server was recognized by
its port, name and key, all of which a copy shares.

**Fix.** A LUN file is removed only if it is unlocked and has the pending volume's label, or holds no data. Before any server
starts, each address in use must belong to a process that holds the lock of this directory's storage.

**Tests.** `commands/cluster_up_deletes_other_clusters_luns` and `commands/cluster_up_of_copy_mounts_original`.

**Cost.** The refusal of an address in use takes 3 s, because a killed server can release its lock before its port.

## A copy of a stopped cluster with `--data-dir`

An independent test of that fix, by a model, started a `cp -a` copy of such a cluster. The copy wrote to the original's LUNs, after which the original elected no leader.
No port or lock shows a stopped original.

Each start now records its directory in `.last-directory`. If the recorded directory is another one that still has a cluster with the same storage, the start is refused.
A moved directory starts as before. A copy of a cluster that last started under 0.3.1 or earlier has no record. The test is `commands/cluster_up_of_copy_takes_original_luns`,
and the cost is one synced file at the first start.

**Open: N312**, found by a further independent test, by a model. If the original is renamed after the copy, the recorded directory is missing, so the copy counts as moved
and starts. A record beside the LUNs could identify the original; that was not attempted. The test is `commands/cluster_up_of_copy_after_rename`.
