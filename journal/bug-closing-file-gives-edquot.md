# EDQUOT for a deleted file whose last commit is in flight

Found by a reading of the code, by a model, during [an earlier fix](bug-lost-close-report-gives-edquot.md).

**Symptom.** A job was killed while the array was slow for its mount. After another mount had deleted the job's file, a write into the empty directory gave EDQUOT.
A mapped store does not cause it: in that variant of the case, the write succeeded.

**Cause.** The killed job's `close` returns early, and the mount continues the commit. It answered the leader's question at once, without reporting the file as closed, so the file counted as open.

**Fix.** The mount delays its answer while only the last commit keeps a deleted file open, for up to a third of `operation_timeout` per file. The leader makes writers wait for that answer.
Waiting on the leader for every deleted file with a write lease was rejected on paper: each open temporary file would delay a correct EDQUOT.

**Test.** `closing_deleted_file_gives_edquot`.

**Cost.** Meanwhile, every EDQUOT and ENOSPC waits. After a longer delay of the commit, the file counts as open again.
