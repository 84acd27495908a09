# Before Linux 6.6, the bytes of a refused write stay readable

**Found by** an independent test of histories, by a model.

**Cause.** The kernel copies a buffered write into its pages before it sends the WRITE. Nothing dropped them after an error.

**Fix.** A failed buffered write starts a drop of the file's pages, for which reads, opens and locks wait.

**Test.** The case `refused_write_stays_readable`.

**Cost.** The file's pages are read again.

## The refused bytes are committed if their page is dirty

**Found by** an independent test of the mounts, by a model.

**Cause.** That drop writes a dirty page back, and the refused bytes counted as stores of its mapping.

**Fix.** `drop_refused_data` puts them into the page's base, so the writeback keeps the file's bytes there. It drops the range before the reply, because a later store of the same bytes would otherwise be lost.

**Test.** The case `refused_buffered_write_is_committed`.

**Cost.** A refused write that has locked its last page waits 100 ms. Unwritten stores in its range stay lost, because the kernel has overwritten them.

**Still open (N221)** for a writeback during the write (`refused_buffered_write_beside_writeback`, 12 of 20 runs). In Linux 6.12.124, `fuse_fill_write_pages` (fs/fuse/file.c) copies the bytes and unlocks
the page before `fuse_send_write_pages` sends the request. So the daemon can commit them as stores before it knows of the write.
