# N81, N85: `munmap` publishes nothing, and writeback replaces a set time

**Found by** an independent test of the client, by a model.

**Cause.** `munmap` sends only its page writes, which were committed only after a `close` (N81). A page that was dirty at
`futimens` was written later, with the current time (N85).

**Fix.** Every page write is committed before its reply. A change of the modification time writes the dirty pages back first. It
holds the inode's lock, so the daemon uses `sync_file_range`, and closes its descriptor afterwards.

An invalidation writes single pages one after another, and no request tells it from `munmap`. These writes are committed 10 ms later:

| Single page writes | Why |
|---|---|
| During an invalidation by the daemon | The first version guessed these too. Page faults reset the guess, and a tester's `stat` took 6 to 19 s |
| From the 8th on, to a page that direct writes keep touching | With a commit for each, `mapped_page_undoes_local_write` took over 300 s on a loaded machine, against 64 s |
| From the 128th on, in ascending order | A resize or a second `mmap` drops all pages. The first threshold, 8, also matched a tester's series of 64 `munmap` calls |

**Tests.** The cases `munmap_does_not_commit`, `munmap_series_is_not_committed` and
`mapped_store_overwrites_set_time`.

**Cost.** Writeback waits for commits. On a loaded machine, a tester's 500 pairs of a store and a `pread` took 1.4 s instead of 0.1 s.

## Second fix

A `munmap` that matched a row of the table returned before its commit: a crash kept 128 of 200 stores. No rule can be right, because `munmap` sends nothing for a page
that an invalidation has cleaned. The table is gone, and every page write is committed. After 8 single pages in ascending order, the daemon calls `syncfs` on its
mount, so that concurrent writes overtake the invalidation. A wrong guess now only writes pages early.

**Test.** `long_munmap_series_is_not_committed`.

**Cost.** One run each, on Linux 7.3 with the array on disk, at a load average of 26:

| Seconds | Before | After |
|---|--:|--:|
| A second `mmap` over 32 MiB of dirty pages | 0.9 | 0.14 |
| 300 pairs of a store and a `pwrite` to one page | 0.2 | 0.98 |
| `mapped_page_undoes_local_write` | 14 | 77 |

**What remains.** The case fails on Linux 6.1. There and on 6.12, `fuse_writepages_send` ends the writeback once it has queued a copy of the page, so `fuse_vma_close`
(both in `fs/fuse/file.c`) waits for no reply. It cannot return an error either.

Its only synchronous request is the SETATTR of `fuse_write_inode` for a dirty inode, and `fuse_iget` (`fs/fuse/inode.c`) lets a store dirty the inode only with `FUSE_WRITEBACK_CACHE`. A prototype enabled that,
and answered the SETATTR after the page writes. In one run on Linux 6.1 the case passed, but `stale_size_never_expires` and `mapped_store_lost_under_lock` failed: with that flag, `fuse_change_attributes` ignores
every size that another mount has set. So it was not adopted.
