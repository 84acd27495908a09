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

**What remains.** A `munmap` that matches a row of the table returns about 10 ms before its commit.
