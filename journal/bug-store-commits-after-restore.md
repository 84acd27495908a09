# The old store committed after a restore (N68, N27)

Found by an independent test of the operator's tools, by a model.

**Symptom.** A restore went to new replica machines while one block server stayed off. The old replicas booted later, elected a
leader and acknowledged a `rename` that the volume never saw. Old replicas that had never stopped did the same.

**Cause.** The vote of every replica overrode a failed watermark read, and the failed read discarded the answer of the block
server that did report the new epoch. Entries that every replica held committed without the watermark, and the leader ignored the
refusal of its refresh.

**Fix.** Every answer of a witness counts as a lower bound, also one to a failed call. A refused raise is followed by a read. A
replica that learns of a later epoch steps down and stores that epoch's first term, so it never campaigns again. Each commit goes
through the watermark ([rollback](bug-majority-rollback.md)), and an idle leader repeats its raise every 100 ms. Replicas that
restart and reach no block server cannot tell whether they were superseded, so they serve no mount until one answers.

**Rejected.** Ending the store's service whenever no block server has answered for a lease. The death of the only block server
would then lapse every lease, although the store has its majority. So all replicas that keep running behind a partition from every
block server still serve the mounts on their side.

They no longer acknowledge file data, whose commit waits for the watermark. For names, the old replicas cannot tell a dead array from a partition with a restore behind it, and `restore` cannot tell
them from stopped ones. So they would have to stop serving after some time without the array, and each restore would have to wait that long. That was not built: the time
must exceed an ordinary restart of the array, and it would still not cover a block server on their side. `backup/partitioned_store_outlives_restore` shows the remainder.

**Tests.** `backup/old_store_commits_after_restore`, `CoreTest.RestoreEndsIdleGroupForGood`.

**Cost.** After a restart of all replicas, mounts wait for the first block server.

## Replicas behind a partition

They acknowledge no change now, because [every mutation waits for the watermark](bug-majority-rollback.md). For reads, the rejected option was built without its worst cost:
membership leases are still renewed, and only queries and cache leases end, one membership lease after the start of the last raise that found a block server in the leader's epoch.
`restore` already waited that long after its reservation. A block server that cannot write its LUNs confirms the epoch through a read.
A block server that the restore leaves out must be off, as the procedure says.

**Test.** In `backup/partitioned_store_outlives_restore`, the old store answered a `mkdir` and two `stat` calls after the restore, and now answers none.

**Cost.** Once no block server has answered the leader for 6 s, `stat` and listings wait for one, and give EIO after 60 s.

## Mapped pages behind a partition

An independent test of the core, by a model, found that a mount of the old replicas kept a stale mapping without a bound. It dropped pages only when its membership lease lapsed.

**Fix.** Each renewal states how long no restored store can start. One second after that time, the mount drops its pages, and a page fault waits for the store's answer.

**Test.** `mappings/partitioned_store_keeps_mapped_pages`, in which the process and its dirty page also survive the partition.

**Cost.** Once no block server has answered the leader for 7 s, a program that runs from the volume stalls, and gets SIGBUS after a further `operation_timeout`.
From the code, a dirty page delays the drop of its file's later pages until its write succeeds or times out.

An independent test of that fix, by a model, paused every block server for 75 s. Readers of resident pages died, which they had not before (N208,
`mappings/array_outage_kills_mapped_readers`).

**Fix of N208.** The stall stays: a mount cannot tell that outage from a restore behind a partition. But during the lapse, a page fault no longer times out. Neither does a
system call with a pointer into the mapping. That holds for one `operation_timeout` after the lapse too, because the block servers can return one by one. `read` and `sendfile` still fail after `operation_timeout`, unless
they wait behind a fault, or the daemon cannot inspect their caller. The wait ends if `/proc` shows a fatal signal. FUSE reports every signal alike, so any signal ends it for a caller outside the daemon's PID namespace.
That stays open (`regressions/array_outage_kills_hidden_signal_handlers`): the alternative is a wait that not even SIGKILL ends, also for that caller's `read`.

A dirty page is written at the lapse, and that fails after `operation_timeout`. The kernel's periodic writeback has the same result in such an outage, also in 0.3.0.

A leader of 0.3.0 sends no `epoch_lease_ns`. After one of 0.3.1, a mount took that for a lapse and dropped its pages once. The field now has presence.

The first version kept that wait until the file's last close. An independent test of the fix, by a model, found that the later loss of one block server then blocked the file and its directory.

**Tests.** `mappings/array_outage_kills_mapped_readers` and `mappings/page_fault_outlasts_array_outage`.
