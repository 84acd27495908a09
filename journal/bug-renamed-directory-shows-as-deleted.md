# A renamed directory showed as deleted (N453, open)

**Found by** a run of CI on nine CPUs, at `743ff9b8`. In `test_file_handle_of_an_alias_outlasts_its_eviction`, B renamed `done/job` to `archive/job`. A had that directory open by its path, and by the file handle of an alias.
`..` of the handle was right, but the other descriptor's link in `/proc/self/fd` stayed `done/job (deleted)` for 20 s.

**Cause.** Unknown. The kernel had dropped the entry, and no lookup of the new name followed. `DirectoryMover` gives a node up after three lookups that it cannot make, which it logs only at the debug level.
A race with the move of the secondary node is another candidate. The code of both has not changed since 0.8.0.

**Attempt.** 1,112 runs of that test passed, with up to 12 at a time on three CPUs. The test is unchanged.
