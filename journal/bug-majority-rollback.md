# Two rolled-back replicas lost closed files (N8)

A documented limit, which an independent test of suspected bugs reproduced, by a model.

**Symptom.** Two replica directories returned to an earlier copy, and a closed file was gone without any report: one closed within
100 ms of the last refresh of the watermark, or much earlier if one block server was down at the election.

**Cause.** An entry that every replica held committed before the watermark reached it. A read of the watermark that missed one
block server discarded the answers of the others. A unanimous election stored no claim.

**Fix.**

- Every commit and every election goes through the watermark. The 3 ms grace period is gone.
- Any answer is a lower bound, which the vote of every replica does not override.
- An election of restarted replicas that no block server answers marks the log as unverified. Its leader serves no mount and raises
  no position, and the first answer verifies or refutes it. That also covers a rolled-back founder that elects itself.

The Spin model is now safe with any rollback while the witnesses answer (`-DWITNESSES_ANSWER`).

| Option | Why not |
|---|---|
| Always wait for a durable watermark | A saturated array would delay every `mkdir` by its queue, and `lun move` could not replace the only block server |
| Let a restarted majority wait for the last replica | A power loss that one replica does not survive looks the same, and the group would wait for ever |
| Wait some seconds for the last replica | It hides the reproducer and depends on a clock |
| Write every LUN for each raise | Synchronous writes would grow with the LUN count. Two LUNs take each raise, and the others follow every 100 ms |

**Second fix.** The reply to a commit of file data waits for the durable watermark, also if the entry has committed without it. So no
acknowledged `fsync` or `close` of data, and nothing before it in the log, depends on the replicas alone. Its sender needs the array in any case.
`consensus/rollback_loses_file_closed_without_watermark` lost the file before, and keeps it now. Cost: a close on a slow array waits for the watermark's write,
and fails after 60 s if the mount reaches a block server and the leader none.

**Why names cannot have the same guarantee for free.** Take replicas A, B and C, and two runs. In the first, the array goes silent, all three commit a `mkdir`, A dies, and B and C
roll back. In the second, nothing is committed, and all three lose power, which A does not survive. B, C and the array are then in the same state in both. The first run must wait for A, and
the second must not, or three replicas do not tolerate the loss of one. So either that, or metadata calls during an outage of the whole array, or this
guarantee has to go. Dropping the condition on slices in `WatermarkWaits::extend_barrier` would choose the second. That was not tried, because it would break the promise that
metadata works without the array, in an ordinary fault, to cover three simultaneous ones. `consensus/rollback_loses_name_created_without_watermark` shows the remainder.
The same two runs, with one rollback, show why a commit needs a block server while a replica is down, and why an election of restarted replicas reads all of them.

**What remains.** With no block server answering, the store can either stop or commit on its replicas alone. It commits, and a
later rollback of a majority, with the other replica absent, loses those entries. If every replica has lost an entry and only a
block server that lacks its position answers, the loss is reported only by LUNs that have seen a later index, until the log is as long.

**Tests.** `consensus/two_replicas_roll_back`, `consensus/rollback_with_block_server_down`, and five of `CoreTest`, from
`RollbackOfMajorityRightAfterCommitWaitsForTheThirdCopy` on.

**Cost.** Each commit waits for one watermark write and one heartbeat round, as it did with a replica down. When all block servers
go silent, commits pause once for 500 ms.
An independent test measured 32 sequential `mkdir` calls per second instead of about 200 on a busy array whose queue stayed below 100 ms.

An independent test of that fix, by a model, found that hole punching then hung while no block server answered. Only a commit with an
extent waits now (`writes/hole_punch_waits_for_block_servers`), so a hole counts as a change of attributes in N8.

## Third fix: names and attributes

The choice above is reversed, because a wait is better than a lost `rename`. Every mutation that an application can observe now waits for the durable watermark, and so
does every reply that would reveal it: the wait is part of the barrier of the changed keys. Membership, grants and administration still commit without the array, so
no lease lapses and `lun move` can replace the only block server. The other way out, that restarted replicas wait for the last one, would need an administrator after a
power loss, and would not cover [a restore](bug-store-commits-after-restore.md).

**Test.** `consensus/rollback_loses_name_created_without_watermark` lost the name before, and keeps it now. It also fails if another mount sees the name early.

**Cost.** While no block server answers the leader or can write, mutations wait, and give EIO after 60 s. On a saturated array, a mutation and the readers of its keys wait for
the whole write of the watermark instead of at most 100 ms. A mount that alone is cut off from the array still has its metadata. Five tests had paused every block server to
delay one mount's data, and now hold that mount's connections to the array instead.

An independent history test, by a model, found that a synced `copy_file_range` was lost in the same way. This fix covers it (`consensus/rollback_loses_copy_closed_without_watermark`).

## An array that answers and cannot write (N205)

An independent test of the core, by a model, found two regressions of the third fix. On a write-protected array, one failed `mkdir` made its parent's
files unreadable on every mount, while `wait-healthy` passed. On a full Btrfs host, the overwrite of the watermark needs space, and the reclaim of a deleted
file waited for the watermark, so nothing could free any.

**Fix.** A command now has two barriers. Its acknowledgement always waits for the durable watermark. Its readers and its reclaim also proceed once no block server
can store a later raise, and one holds it in memory. A LUN reports the failed write as a health problem.

| Option | Why not |
|---|---|
| Propose no mutation while the array is unwritable | The first ones discover the fault and still block their directories, and no deletion could free the host |
| Do not commit the entry | Reads would work, but no mount could join or resume after its EIO |
| `FS_NOCOW_FL` on LUN files | It turns off Btrfs's checksums and with them its RAID repair, and covers neither existing files nor ZFS |

**What remains.** N8: a reader can see an unacknowledged change that only the replicas and a block server's memory hold. So can the mounts of a new leader, which does not
know the keys of earlier entries, and would have to hold every query. It is lost only if the block servers stop, a majority rolls back and the other replicas are
down (`consensus/rollback_loses_unacknowledged_name`). The two runs above show that waiting is the only alternative, which makes one ordinary fault hide intact files.

**Test.** `consensus/unwritable_array_blocks_reads`.

### A reserve for overwrites on Btrfs (N205)

After that fix, `mkdir` and `unlink` still gave EIO on the full host. Each synchronous descriptor of a LUN file on Btrfs now has an unnamed file of 1,024 preallocated
blocks, whose first write needs no space. A record write that gets ENOSPC goes into one of them, which is then cloned into the LUN. Releasing a reserve
was not built, because the writer that filled the host would compete for it. Each successful ordinary write refills the reserve.

**Test.** `space/full_btrfs_host_fails_deletion`.

**Cost.** 8 MiB per LUN. On the full host, a `mkdir` took 118 ms.

**What remains.** ZFS cannot preallocate. On Btrfs, the reserve is finite while another writer takes each freed block, although it lasted for 2,300 `mkdir` calls beside a writer that tried ten times a second. A server that starts on a full host has none, and cannot open its LUNs.

**A start on the full host.** The reserve is now a named file, which a lock assigns to one descriptor, so a restarted server has its predecessor's. It discards the last block, which can have been written.
`space/full_btrfs_host_fails_deletion` now restarts the cluster on the full host. Before, every LUN stayed closed. The 8 MiB per LUN stay allocated while the server is off.
`space/full_host_without_reserve_fails_deletion` shows the remainder on Btrfs with an immutable directory. ZFS itself was not tested.

## A new leader on a slow array (part of N8)

**Fix.** Each replica remembers the position of the last command that is visible to applications. A new leader answers no query and grants no cache lease until the durable watermark covers it,
or no block server can write. Without a pending change, the watermark already does, and nothing waits.

**Test.** `core/new_leader_reveals_unacknowledged_name`.

**Cost.** If the leader changes while a mutation waits for a stalled array, every lookup waits with it, for at most 60 s. So it can after a snapshot was loaded, which counts as such a command.

## That wait stopped all reads (N235)

Found by an independent test of that fix, by a model.

**Symptom.** After a leader change on an array whose writes stalled, one pending `mkdir` made reads of unrelated files wait, and give EIO.

**Cause.** The new leader did not know the keys of its predecessor's commands.

**Fix.** Every replica records the last 65,536 changed keys with their log positions. A new leader grants cache leases, and holds only the queries that read a key whose last change is above
the durable watermark. A lock has no key, so a test of a lock still waits for every inherited command. The reclaim of an inode now waits too: 0.3.1 freed its space while a rollback could still undo the unlink.

**Tests.** `consensus/leader_change_on_stalled_array_fails_lookups`, `InheritedCommandTest`, `RecentChangesTest`.

**Cost.** 2 MiB per replica, and one hash per changed name. The time was not measured.

**What remains.** N257: a snapshot lists no keys, so every query waits if the new leader has loaded one from above the durable watermark. So it does if more keys than that are pending.

## A pending name blocks the paths through its directory (N300, open)

Found by an independent test of the store, by a model.

**Symptom.** While the array's writes stall, one pending `mkdir` makes other mounts' reads of paths through its parent give EIO, also with 0.3.0 and 0.3.1. Open descriptors work.

**Cause.** From the code: a path walk reads the parent's attributes, which are behind the barrier of the `mkdir`.

**Why it stays open.** The parent's times and link count reveal the pending change, so an early reply would bring back N8. A fix needs a separate query and cache key for permissions. None was attempted.

**Test.** `consensus/pending_name_fails_reads_below_directory`.
