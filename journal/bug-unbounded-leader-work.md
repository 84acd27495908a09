# One step of the leader could lapse every lease (N106)

Found by an independent test of the store, by a model, and one of the limits.

**Symptom.** A burst of copies, 1,000 waiters for a file with 9,000 locks, or one write over 16 million slices caused elections
and EIO on every mount.

**Cause.** An apply batch was bounded by its entry count. Each unlock woke all waiters in one pass, and each listed every
conflicting lock twice. `copy_file_range` could multiply slices of one byte, which one commit then erased.

**Fix.** A batch ends after 10 ms. Woken waiters take one pass of the event loop each, and the search for conflicts seeks by
owner and offset. The store refuses to share a range that would leave more than one slice per 256 bytes, and the kernel then
copies the bytes.

**What remains.** A commit is atomic, so it still erases every slice under its data. Millions of separate tiny writes into one
range can create as many.

**Second fix.** `store/copy_burst_lapses_all_leases` still failed, also at a load average of 30. After each batch the applier only yielded, and the event loop
runs 64 tasks between two polls of the network. So each hop of a heartbeat or a renewal could wait for 64 batches of 10 ms. After a batch of over 1 ms, the applier now
waits for a timer, which fires only in a poll. The script then passed 5 of 5 runs at a load average above 100. Another mount's mutation waited for up to 13 s in the first of them.

**Test.** `store/copy_burst_lapses_all_leases`, `store/lock_waiters_depose_leader`, `limits/overwrite_blocks_store`.

**Cost.** A copy of a file with tiny slices moves its data.
