# N54: bytes that `read` puts into a shared mapping become zeros

**Found by** an independent test of the client, by a model: 25 to 62 of 100 frames, while another process called `stat` or `open`.

**Cause.** A direct read pins its target pages, and the kernel copies the reply into them. `invalidate_inode_pages2` detaches
pinned pages too. It ran at each open, at each unlock, and whenever the mount's own writeback had changed the modification time.

**Fix.** The pages of a file with an `O_RDWR` handle are dropped only for a change.

- An open revalidates them and sets `keep_cache`. If the mount has cached the file before, that waits until an `O_RDWR` handle has used
  a page: the first open can still be dropping older pages, which a tester's `sendfile` then returned.
- `AUTO_INVAL_DATA` is off, except before Linux 6.6, where buffered reads need it. There the daemon makes the kernel discard the
  attribute replies of a file whose pages it has written.
- An unlock writes the pages back with `sync_file_range` and a close, on a thread of the daemon.
- The mount's own truncation no longer counts as another mount's change.

**Test.** The case `read_into_mapping_is_lost`, in both kernel modes.

**What remains.** The kernel still drops the pages during such a read if the target file is mapped again on the same mount
(`fuse_file_mmap` sends no request), is resized, is changed by another mount or by compaction, or before Linux 6.6 is read with `read`.
So can an open that just precedes the first page fault of a file that was cached before.
The daemon cannot see which pages are pinned.
