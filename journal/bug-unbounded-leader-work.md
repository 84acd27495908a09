# One step of the leader could lapse every lease (N106)

Found by an independent test of the store, by a model, and one of the limits.

**Symptom.** A burst of copies, 1,000 waiters for a file with 9,000 locks, or one write over 16 million slices caused elections
and EIO on every mount.

**Cause.** An apply batch was bounded by its entry count. Each unlock woke all waiters in one pass, and each listed every
conflicting lock twice. `copy_file_range` could multiply slices of one byte, which one commit then erased.

**Fix.** A batch ends after 10 ms. Woken waiters take one pass of the event loop each, and the search for conflicts seeks by
owner and offset. The store refuses to share a range that would leave more than one slice per 256 bytes, and the kernel then
copies the bytes.

**Second fix.** `leases/copy_burst_lapses_all_leases` still failed, also at a load average of 30. After each batch the applier only yielded, and the event loop
runs 64 tasks between two polls of the network. So each hop of a heartbeat or a renewal could wait for 64 batches of 10 ms. After a batch of over 1 ms, the applier now
waits for a timer, which fires only in a poll. The script then passed 5 of 5 runs at a load average above 100. Another mount's mutation waited for up to 13 s in the first of them.

**Test.** `leases/copy_burst_lapses_all_leases`, `locks/lock_waiters_depose_leader`, `writes/overwrite_blocks_store`.

**Cost.** A copy of a file with tiny slices moves its data.

## A commit over slices from separate writes

Tiny writes can leave as many slices as copies did, and a commit erased all of those under its data.

**Fix.** From rules version 2, a command applies only the prefix of a commit that covers 32,768 slices, and the mount repeats the commit. The write
lease's row holds the applied length. A crash leaves a prefix of the writes, as it does between two extents. The extent in which a step ends must
survive until the next one, so compactions skip the file meanwhile, and the next step holds a reference while it overwrites.

**Rejected on paper.** Hiding the old slices like a pending hole needs old and new rows under the same keys. Punching the range first would show zeros after a crash.

**Tests.** `writes/overwrite_erases_unbounded_slices` and `CommitStepTest`. They count the slices per command. A file with millions of slices was not run.

**Cost.** 8 bytes per write lease in snapshot 5, and one more search of the slice table for each slice below the file's size.

## Independent test of the fix

A test by a model, with one run, ran a copy of a hole, `info` and a hole punch over 4 million slices. Another mount's longest call took 0.1
s.
