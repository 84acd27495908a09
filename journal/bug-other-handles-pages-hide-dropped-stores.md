# Pages that another descriptor has loaded hide dropped stores

Found by an independent test of the cluster, by a model.

**Symptom.** A job kept a file mapped, and another mount wrote it. A viewer on the job's mount loaded the pages, the job stored to them, and a fence dropped those stores. The file could still replace a good one, on both mounts.

**Cause.** The report of dropped pages had the write version that the writeback's handle had seen. That was older than the pages, so the store took the other mount's earlier write for a repair.

**Fix.** The report has the highest version that a read through any handle of the inode has seen. A takeover passes it on in each handle's version.

**Test.** `dropped_data/pages_of_other_handle_hide_dropped_stores`.

**Cost.** If a read sees another mount's repair before the dirty pages are refused, that repair does not count. Reads wait for the pages that were kept during a lapse.
