# `tar --sparse` archives zeros for a file whose data is in dirty pages

**Found by** an independent test of mounts, by a model. Also in 0.3.0.

**Cause.** No request reports a store, so `st_blocks` stayed 0 until the writeback. GNU tar takes such a file for one hole, and does not call `SEEK_DATA`.

**Fix.** A nonempty file has at least one block while it has an `O_RDWR` handle and loaded pages.

**Test.** The case `sparse_tar_omits_mapped_stores`.

**Cost.** Such a file also shows that block if it is one hole.
