# N81, N85: `munmap` publishes nothing, and writeback replaces a set time

**Found by** an independent test of the client, by a model.

**Cause.** `munmap` sends only its page writes, which were committed only after a `close` (N81). A page that was dirty at
`futimens` was written later, with the current time (N85).

**Fix.** Every page write is committed before its reply. An invalidation writes single pages one after another, which would take
a commit each, so from the eighth such write on they wait for the usual timer. A change of the modification time writes the dirty
pages back first. It holds the inode's lock, so the daemon uses `sync_file_range`, and closes its descriptor afterwards.

**Tests.** The cases `munmap_does_not_commit` and `mapped_store_overwrites_set_time`.

**Cost.** Writeback waits for commits, of which up to 128 overlap. It was not measured.
