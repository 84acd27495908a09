# A create adopted an outdated size

**Found by** the random simulation, after a change of its timing.

**Symptom.** An append was committed at offset 0 of a file of 4,008 bytes.

**Cause.** The reply to a create brings the write lease with a size of zero. Another thread of the same member had found the file and truncated it,
and that reply overtook the create's. `create_file` skipped the lease only if the inode still had a writer, but the truncation's writer had ended.
A writer that had already committed and released the lease left the create with a stale lease in the same way.

On a mount, the kernel holds the directory's lock during the create, so the second thread needs another name for the file. That was not reproduced.

**Fix.** `OpenInodeTable` remembers the writers that end during a create. The create then adopts nothing, and the first write acquires the lease.
The existing table of ended writers would not do: inodes share its slots, and a false match would leave an unused lease in the store.

**Test.** `WriteRegressionTest.AppendFollowsATruncationThatOvertookTheCreateReply` failed for all ten seeds before.
