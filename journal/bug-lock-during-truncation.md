# A lock that is granted during a local truncation keeps old pages

**Found by** an independent test of mounts, by a model: 10 of 20 increments under an exclusive lock were lost.

**Cause.** The daemon took the pages for current when it answered a truncation, because the kernel then drops them all. It does so only later, in the truncating thread.

**Fix.** The next lock waits until a thread of the daemon has passed the inode's lock, which the truncation holds during that drop. A daemon that cannot open the inode drops the pages itself.

**Failed attempts.** At first the next lock, open or `fstat` always dropped the pages again. An independent test, by a model, showed that this lost later reads into the mapping (the cases
`stat_after_truncation_loses_read` and `lock_loses_direct_read_into_mapping`).

**What remains.** An open or `fstat` during the truncation can return before the kernel has dropped the pages (N272).

**Test.** The case `truncation_hides_remote_write_from_lock`.

**Cost.** One thread at the first lock after a truncation of a file that has pages.
