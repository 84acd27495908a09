# A renamed directory showed as deleted (N453)

**Found by** a run of CI on nine CPUs, at `743ff9b8`. In `test_file_handle_of_an_alias_outlasts_its_eviction`, B renamed `done/job` to `archive/job`. A had that directory open by its path, and by the file handle of an alias.
`..` of the handle was right, but the other descriptor's link in `/proc/self/fd` stayed `done/job (deleted)` for 20 s. 1,112 plain repeats passed.

**Cause.** The kernel moves an entry in the thread of `DirectoryMover`, and the daemon learns of that only when the thread has ended.

1. A local `rename` blocked the move to `done/job` for over 500 ms, so lookups of that name got an alias.
2. The `rename` ended, and the kernel moved the entry. The mover's thread then waited for a CPU.
3. An `open` revalidated `done/job`, and still got an alias. `fuse_dentry_revalidate` takes another node for another inode, so the kernel dropped the entry that it had just moved, with any mounts below it.
4. The descriptor had an untracked node. The next move of the tracked one took the name from it for good.

A library that holds the mover's thread after its `statx` gave the same message in the original test, in one of two runs with a pause of 0.3 s before the handle was opened.

The earlier suspects were wrong. A mover that gives up leaves the old name in place, and does not mark it as deleted.

**Fix.** A revalidation gets the tracked node, without a timeout, if the last reply for that name had it. Such a reply moves nothing, so the kernel cannot refuse it.
If the kernel has an alias there, it drops that and looks the name up anew, as it did before, and that lookup gets an alias while the move is blocked. No request or query was added.

A daemon that cannot read the caller's stack cannot recognize a revalidation, and still gives an alias until the move has ended (N18).

**Test.** `test_lookup_keeps_the_entry_of_a_move_whose_end_is_delayed` holds that thread, and fails without the fix.
