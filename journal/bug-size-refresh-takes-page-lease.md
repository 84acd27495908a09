# An idle descriptor drops another mount's writes

**Found by** an independent test of the client, by a model. A mount that had once loaded a page, and kept an idle `O_RDWR` descriptor, made another
mount drop its accepted appends 6 s into a pause of the array. With 24 idle `O_RDONLY` descriptors, opens of unrelated files hung for over 20 s.

**Cause.** After a file's first load, only a load may change the kernel's size, so each refresh (the poll, `stat`, `open`) took the page lease.
It waited for the writer with one of 16 refresh permits. The leader treated each exclusive request as a writer's, and revoked after the handover timeout.

| Option | Verdict |
|---|---|
| Treat a file without a lease as never loaded | Each growth would reach the kernel in a GETATTR reply, whose thread truncates the last page. A `tail` through a mapping has locked just that page, and its READ would have to fail. Not built |
| Never lower the size without the lease | `lseek(SEEK_END)` would return a wrong size. Not built |
| Only stop the revocation | `stat` and unrelated opens would still hang |
| Raise without the lease. Ask for it briefly before a lowering or a `chmod` | Chosen |

**Fix.**
- A refresh raises the size with `FUSE_NOTIFY_STORE`, which truncates nothing. Loads wait until the size is set.
- A lowering, and an attribute change without a size, ask for the lease for 0.3 s. A healthy writer yields in that time, so the path without the lease runs only beside a stalled one.
  On that path, a load of a larger file waits for the thread that can truncate its page.
- The next such request comes 6 s later at the earliest. A continuous one would reach the age at which a reader revokes.
- An exclusive request carries `spares_holders` unless a truncation, `fallocate` or copy waits for it. The leader then treats it like a shared one.
- A lease without pages ends after 0.25 s, so that a pause of its mount delays no writer.
- An `O_RDWR` open ends a pending shared request, for which it had waited.

**Cost.** A refresh no longer recalls an appending mount. `ftruncate` on an `O_RDWR` descriptor without pages takes two more log entries if the previous one is over 0.25 s old.

**What remains (N323).** A real page load still waits for a stalled writer, and revokes its lease after 50 s. Serving the committed bytes instead needs a recall at each commit, which [was rejected](page-leases.md).

**Tests.** The cases `idle_descriptor_drops_remote_writes`, `idle_descriptors_block_unrelated_opens` and `metadata_calls_wait_for_remote_writer`.
