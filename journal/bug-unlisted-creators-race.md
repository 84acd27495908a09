# A query thread of the leader read a set that its loop was changing

**Found by** ThreadSanitizer, in `test_each_fault_twice`. No shorter test had shown it.

**How it showed.** Four reports in one leader: `serve_poll` erased from `SessionTable::unlisted_creators_`, and freed its node, while `prefetch_directory` searched it on a thread of a batch.
It needs a member that starts a session during a create, as after an election, and any member's query with a prefetch. A read of the freed node can crash the leader. A wrong result only changes what is prefetched.

**Cause.** The prefetch calls `is_revealed` without the lock. Its two indexes allow that, but it also searched that B-tree.

**Fix.** Each session has an atomic flag, which `is_revealed` reads. Only the holder of the lock uses the set.

**Test.** `ReaderThreadIgnoresUnlistedCreatesOfAnotherMember` got a wrong result in 5 of 5 runs before the fix, without a sanitizer.
