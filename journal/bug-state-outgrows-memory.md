# All replicas aborted when the state outgrew their memory (N39)

Found by a reading of the code, by a model.

**Symptom.** Any user could add extended attributes until an allocation failed. Every replica applies the same commands, so all abort, and again
in the replay.

**Fix.** Each table estimates its memory from its rows. The leader derives a limit from its own memory and writes it into each command, and the state
machine answers growth with ENOSPC from there. Old commands have no limit, so they replay as before. A retry returns its first result.

| Option | Why not |
|---|---|
| The resident size of the process | The pools keep freed pages, so a deletion would not end the refusal |
| A check before the proposal | Thousands of pending copies would overshoot it, and it cannot tell a retry |

**Limits.** A follower with less memory than the leader can still abort by itself. A table keeps its freed pages until a restart, so the
resident size can exceed the estimate after one kind of row was deleted and another has grown.

**Tests.** `consensus/state_outgrows_memory`, `SizeLimitTest`.

**Cost.** The estimate takes pages as two thirds full, so a volume can be refused before its memory is used up.

## Followers with less memory

**Symptom.** With two followers of 256 MiB, both aborted with `std::bad_alloc` under a larger leader, and the mount gave EIO.

**Fix.** A replica states its limit in an optional field of its replies. The leader writes into each command the highest limit that it and a majority of the voters reach. A replica of an earlier version states none, and counts as large enough.

**Tests.** `consensus/smaller_followers_stop_store`, which fails with 0.3.1.

**What remains.** A minority with less memory aborts (`consensus/single_smaller_follower_aborts`). The least limit of all replicas would prevent that. It was not chosen, because one small replica would then make every write give ENOSPC,
where the group now only loses that replica. The freed pages of a table have had no attempt, and have no test.

## Independent test of the fix

A test by a model, with one run, reached the limit on three replicas with one paused, and catch-up, backup, `fsck`, a scrub and a leadership
transfer worked. At the limit, shrinking an extended attribute gives ENOSPC, and its removal works.

## A dead replica with less memory (N302)

Found by an independent test of the group's limit, by a model.

**Symptom.** Of two replicas with 256 MiB, one died as the leader. Under the larger replica, the other aborted, and the mount gave EIO.

**Cause.** A leader learns the limits from heartbeat responses, and counted a voter that had never answered as large enough.

**Test.** `consensus/dead_smaller_replica_raises_limit`.

**Fix.** Only the voters that have answered their last heartbeat or vote count, because only they can form the majority. Sending all limits to the followers was rejected
without a trial: a restart of every replica would lose them, and a dead large replica would still count. The case passes.

## The freed pages of a table

**Cause.** Each table had its own pool, which kept its pages until a restart. After the deletion of one kind of row, another kind could take the whole limit again.

**Fix.** All tables take their pages from one set of 2 MiB chunks, and an empty chunk returns to the kernel. Returning chunks alone would not suffice, because a few surviving rows keep each one.

**Test.** `ReusesThePagesThatAnotherMapHasFreed`.

**Cost.** One uncontended mutex per page of rows.

**What remains.** Long names and attribute values come from the allocator of the process. A table cannot use what they have freed, and they cannot use a chunk that still has a page.
