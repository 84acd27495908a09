# N64: a failed `open` with `O_TRUNC` empties the file

**Found by** an independent test of names, by a model: `open(O_RDONLY | O_TRUNC)` of a running program gave ETXTBSY and emptied it.

**Cause.** With `ATOMIC_O_TRUNC` the OPEN truncates, but the kernel checks ETXTBSY and its security modules afterwards.

**Fix.** The capability is off, so the kernel sends a SETATTR after its checks.

**Test.** The case `failed_open_truncates_program`.

**Cost.** Overwriting an existing file takes two more requests, and one more mutation for the write lease. New files are unaffected.
