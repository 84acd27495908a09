# A lock that is granted during a local truncation keeps old pages

**Found by** an independent test of mounts, by a model: 10 of 20 increments under an exclusive lock were lost.

**Cause.** The daemon took the pages for current when it answered a truncation, because the kernel then drops them all. It does so only later, in the truncating thread.

**Fix.** The next lock after such a truncation drops the pages itself. At first the next open or `fstat` did too. An independent test, by a model, showed that this lost later reads into the mapping (the case
`stat_after_truncation_loses_read`). Those two calls can therefore still return before the kernel has dropped the pages.

**Test.** The case `truncation_hides_remote_write_from_lock`.

**Cost.** One more invalidation at the first lock after a truncation of a file that has pages.
