# A late link and a rename aborted the leader (N93)

Found by an independent test of the store, by a model.

**Symptom.** After a stall of all log disks, the leader failed the check "was reclaimed before its grace period ended".

**Cause.** A close report needs no log entry, so the leader proposed a reclaim behind a pending link and rename of that inode.
It then deleted an inode that had just started a new grace period.

**Fix.** The leader proposes no reclaim of an inode with a pending link, and builds the list again after a failed proposal. A
link that follows the reclaim fails.

**Test.** `names/reclaim_after_late_link_aborts_leader`.

**Cost.** None.

## Independent test of the fix

A test by a model, with one run, ran 16 late `linkat` calls beside another mount's unlink, rename and link while all log disks stalled. The
fix held, and `fsck` was clean.
