# G19: idle open files keep the leader busy

Found by an independent test of the limits, by a model.

**Symptom.** An idle mount with 48,000 open files kept a third of a core of the leader busy, and as much of its own.

**Cause.** Each second, the mount read the attributes of every open file, to correct the kernel's size after a missed notice. Once they no longer fitted the metadata cache, each read was a query.

**Fix.** The leader recalls a leased key even after the mount has evicted it. `OpenFileTable` is a `CacheMirror` that remembers this for each open file. A file is read again only after a recall, a notice of growth, a new session or a failed refresh,
while the cache lease has lapsed, or if the kernel may have another size. A deleted file gets no lease, but its growth is notified under a cache lease, so it is read again after each lapse.

Pinning the attributes in the cache would take over 512 bytes per file, and a slower poll would lengthen N17.

**Test.** `idle_open_files_query_leader`, which was an expected failure. The mount and the leader now use 0.02 cores each (one run, on a busy machine).

**Cost.** 16 more bytes per open file. A new leader still gets one query per open file.
