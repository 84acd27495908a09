# Before Linux 6.6, the bytes of a refused write stay readable

**Found by** an independent test of histories, by a model.

**Cause.** The kernel copies a buffered write into its pages before it sends the WRITE. Nothing dropped them after an error.

**Fix.** A failed buffered write starts a drop of the file's pages, for which reads, opens and locks wait.

**Test.** The case `refused_write_stays_readable`.

**Cost.** The file's pages are read again.
