# N64: a failed `open` with `O_TRUNC` empties the file

**Found by** an independent test of names, by a model: `open(O_RDONLY | O_TRUNC)` of a running program gave ETXTBSY and emptied it.

An independent test of mounts later found that page writes in flight undid such a truncation, and that it took effect inside a
large append (N121).

**Cause.** With `ATOMIC_O_TRUNC` the OPEN truncates, but the kernel checks ETXTBSY and its security modules afterwards.
It neither takes the inode's lock nor blocks writeback for that request.

**Fix.** The capability is off, so the kernel sends a SETATTR after its checks.

**Tests.** The cases `failed_open_truncates_program`, `open_truncation_undone_by_writeback` and `truncation_splits_append`.

**Cost.** Overwriting an existing file takes two more requests, and one more mutation for the write lease. New files are unaffected.
