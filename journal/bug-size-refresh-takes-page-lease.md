# An idle descriptor drops another mount's writes

**Found by** an independent test of the client, by a model. A mount that had once loaded a page, and kept an idle `O_RDWR` descriptor, made another
mount drop its accepted appends 6 s into a pause of the array. With 24 idle `O_RDONLY` descriptors, opens of unrelated files hung for over 20 s.

**Cause.** After a file's first load, only a load may change the kernel's size, so each refresh (the poll, `stat`, `open`) took the page lease.
It waited for the writer with one of 16 refresh permits. The leader treated each exclusive request as a writer's, and revoked after the handover timeout.

| Option | Verdict |
|---|---|
| Treat a file without a lease as never loaded | Each growth would reach the kernel in a GETATTR reply, whose thread truncates the last page. A `tail` through a mapping has locked just that page, and its READ would have to fail. Not built |
| Only stop the revocation | `stat` and unrelated opens would still hang |
| Raise without the lease. Ask for it for 0.3 s before a lowering or a `chmod`, and then do those without it | The first fix, and wrong. The thread that lowers the size waits for the page of a pending READ. Once the stalled writer has extended the file, that READ can only fail. I had expected the kernel's retries to hide that, but a tester got SIGBUS in 9 of 9 files |
| Raise without the lease, and never lower without it | Chosen |

**Fix.**
- A refresh raises the size with `FUSE_NOTIFY_STORE`, which truncates nothing. Loads wait until the size is set.
- Before a lowering, it asks for the lease for 0.3 s. Without it, the refresh gets the kernel's own size, so the mode and owner still arrive. `stat` returns the size in its discarded reply. Only `lseek(SEEK_END)` waits.
- The next such request comes 6 s later at the earliest, also after a close. A continuous one would reach the age at which a reader revokes.
- A SETATTR without a size asks in the same way. Without the lease it is answered with the kernel's own size, so its caller touches no page.
  Using that reply always exposed a race: a raise waited for one `chmod`, and the next one undid it. `append_after_remote_truncation_is_zeroed` hung in 3 of 5 runs, and a tester got SIGBUS (`chmod_undoes_remote_extension`).
  I first blamed the recall's wait for the `chmod`; the threads' stacks showed the truncation. A raise now excludes such replies from before its wait, and both cases then passed on that path alone. It still runs only beside a stalled writer.
- An exclusive request carries `spares_holders` unless a truncation, `fallocate` or copy waits for it. The leader then treats it like a shared one.
- A lease without pages ends after 0.25 s, so that a pause of its mount delays no writer.
- An `O_RDWR` open ends a pending shared request, for which it had waited.

**Cost.** A refresh no longer recalls an appending mount. `ftruncate` on an `O_RDWR` descriptor without pages takes two more log entries if the previous one is over 0.25 s old.

**What remains (N323).** A page load, or `lseek(SEEK_END)` after a remote truncation, still waits for a stalled writer, and revokes its lease after 50 s. Serving the committed bytes instead needs a recall at each commit, which [was rejected](page-leases.md).

**Tests.** The cases `idle_descriptor_drops_remote_writes`, `idle_descriptors_block_unrelated_opens` and `metadata_calls_wait_for_remote_writer`.
For the first fix: `chmod_beside_page_fault_gives_sigbus`, `size_poll_beside_page_fault_gives_sigbus`, `reopening_chmod_drops_remote_writes` and `stalled_resizes_beside_mapped_stores`.
