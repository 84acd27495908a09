# A fenced `sync` left an empty temporary file

**Found by** a run of CI on nine CPUs, in which `test_fenced_run_removes_its_incomplete_file` failed once.

**Cause.** The run was paused after the store had created the temporary name, and before the reply arrived. The call then failed with a lapsed lease, so the run had no inode id, and it removed only copies whose id it knew.
The creation of a hard link under a temporary name had the same gap. The next run removed such names, and no data was affected.

**Fix.** After a membership error, the run removes its temporary name without an id. The name is random, so no other run can use it. In an outage of the store, that adds up to 10 s to the run's end.

A new file is created under its final name, which another run can have taken. It therefore stays, empty and with mode 0, until the next run replaces it.

**Test.** The variant `pause_creation` of that test delays the reply with a paused mount's cache lease. It fails without the fix, with the output of the CI run. The link has no test.
