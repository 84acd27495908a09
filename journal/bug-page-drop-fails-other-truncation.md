# The drop after a hidden resize failed or blocked another truncation

**Found by** an independent test of the fix for [a failed truncation](bug-failed-truncation-keeps-pages.md), by a model. No release had either bug, and neither needs a fault.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A valid `ftruncate` gave EIO after 3 s, beside stores and an extension that was refused with EDQUOT | The refusal dropped a dirty page, whose writeback the next truncation blocked | Nothing is dropped after ENOSPC or EDQUOT, unless the file has the requested size or its size is unknown | `quotas/refused_extension_fails_other_truncation` |
| A file hung for good in one of four runs of racing `open(O_CREAT \| O_TRUNC)`, `link`, stores and `ftruncate` | A `CREATE` does not have the inode's lock, so its drop could begin during a truncation. By the kernel's stacks, that waited for a raise of the size, the raise for the page, and the drop for the blocked writeback | Such a `CREATE` gives ESTALE if the file can have pages. The kernel then repeats the open, and truncates the file itself | `mappings/truncating_create_deadlocks_truncation` |

**Cost.** An open that loses that race twice gives ESTALE. A `CREATE` still drops pages that were first loaded during its own truncation, so the deadlock remains possible in that interval.
Without that drop, those pages would keep erased bytes, which is worse. The refused `ftruncate` of a fenced descriptor also still drops pages. Both remainders are N461.
