# A failed truncation left its pages in the kernel

**Found by** two independent tests, of the core and of the client, by models.

**How it showed.** `ftruncate` gave EIO, or its caller was killed, while the replicas' disks stalled. The store applied it afterwards. Once a write or a second truncation had restored the size,
that mount's mappings kept the erased bytes indefinitely, and a store of one byte wrote 4,095 of them back to the file.

**Cause.** The daemon left the pages of a truncation to the kernel, which drops them only after a successful reply. A mount's own mutation does not recall its page lease.
Before 0.9.0 that took a stall of `operation_timeout`. Since a kill ends a truncation's wait, 6 s were enough.

**Fix.** `PageCache::record_hidden_resize` drops the pages above the requested size after every failure, and then refreshes the size. A later load follows the failed mutation, because each request of the mount waits for its barrier.
Writes, resizes, opens and replies with attributes wait for the drop, because a writeback is clipped only to the size that the file has at that moment.
The same mistake was in a `CREATE` with `O_TRUNC` that loses its race and truncates an existing file (from the code; no test). A failed `fallocate` now refreshes the size too.

| Option | Why not |
|---|---|
| Drop the pages before the error reply | `fuse_do_setattr` blocks writeback until the reply, so a page that was dirtied meanwhile would deadlock |
| Drop them in the `GETXATTR` that precedes the next truncation | `do_truncate` sends it before it takes the inode's lock, so it can precede the failure |
| Let the next truncation wait without a limit | It blocks writeback too. It gives EIO after 3 s instead, before it has changed anything. In the tests the writeback always started first, and the kernel waited for it |

**Tests.** `mappings/failed_truncation_keeps_pages`, `failed_truncation_keeps_dirty_page` and `killed_truncation_leaves_old_pages`.
