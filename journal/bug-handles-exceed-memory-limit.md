# N119: the pages of open handles are outside `memory_limit`

Found by an independent test of limits, by a model.

**Symptom.** 4,000 open directory streams grew a mount by 468 MiB with a limit of 32 MiB.

**Cause.** Each handle kept its last directory page, or its last page of the extent map.

**Fix.** Each kind of page is in an LRU cache of 1/32 of the limit. The same test now grows the mount by 7 MiB.

**Test.** `handles_exceed_memory_limit`.

**Cost.** A handle whose page was evicted fetches it again.
