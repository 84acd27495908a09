# N62: the close of one descriptor releases the next descriptor's lock

Found by an independent test of the client, by a model.

**Symptom.** Two mounts held one exclusive `flock` or open file description lock, with no fault.

**Cause.** The owner of such a lock is the address of the kernel's `struct file`, which the next `open` reuses. The new lock request
checked for pending unlocks and then waited for a commit. The RELEASE of the old file waited for the same commit and then started its
unlock, which was applied after the new lock.

**Fix.** The request waits for pending unlocks last, and records its handle as the owner with no wait in between. A RELEASE starts its
unlocks before it waits for anything. So a RELEASE either precedes the lock in the store, or finds that the owner belongs to another handle.
Deriving the owner from the handle would cover only `flock`: FUSE does not distinguish the two kinds of record lock.

**Test.** `lock_released_by_earlier_close`.

**Cost.** None.
