# N119: the pages of open handles are outside `memory_limit`

Found by an independent test of limits, by a model.

**Symptom.** 4,000 open directory streams grew a mount by 468 MiB with a limit of 32 MiB.

**Cause.** Each handle kept its last directory page, or its last page of the extent map.

**Fix.** Each kind of page is in an LRU cache of 1/32 of the limit. The same test now grows the mount by 7 MiB.

**Test.** `handles_exceed_memory_limit`.

**Cost.** A handle whose page was evicted fetches it again.

## The state of open files

A handle takes about 1 KiB, and a writer with its lease about 8 KiB more. Nothing bounded their number.

**Fix.** The buffers and caches share what the open files leave of the limit, in steps of 1/32. At 7/8, an open or a create gives ENFILE before it has any effect. So it does at 1,000,000 open
inodes: above 1,048,576, a new leader would refuse the mount's session, which stops every reclaim. That second limit has no test.

**Rejected on paper.** Releasing the leases of idle files. A fence lists only leased files.

**Test.** `test_open_files_displace_caches_and_then_give_enfile`.

**Cost.** The default limit allows about 45,000 files that are open for writing, or 300,000 handles for reading.
