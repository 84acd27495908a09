# A lease is reported as intact before its file's dropped stores

Found by an independent test of [the fix of J8](bug-dead-mounts-file-replaces-good-one.md), by a model.

**Symptom.** A mount had a file's write lease and dirty mapped pages, and was paused until its fence. Just after its return, another mount's repeated `rename` replaced a good frame with that file.

**Cause.** The lease had no uncommitted data, so the mount reported it as intact at once. The kernel sent the dirty pages 2 to 20 ms later, and only their refusal marked the file again.

**Fix.** If the file has a handle that can be mapped for stores, the mount first drops its pages and waits for their writebacks. The report then follows those of the dropped stores in the file's queue.
So does the report for [a commit that was applied before a fence](bug-lost-reply-blocks-publication.md).

**Test.** `dropped_data/intact_report_precedes_dropped_stores`.

**Cost.** After a fence, a complete file that is open with `O_RDWR` can replace another one only once its pages are dropped.

A mount that never learned of its write lease does not wait for the pages. Its stores are as unprotected as those without any lease (J8).
