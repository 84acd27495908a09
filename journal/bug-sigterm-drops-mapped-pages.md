# N74: SIGTERM during a store outage drops mapped pages

Found by an independent test of the client, by a model.

**Symptom.** The daemon exited at once, the mapping's stores were lost, and `events` did not list the file.

**Cause.** The shutdown wrote the dirty pages back without a lease, so every WRITE failed.

**Fix.** A mount with a mappable handle first waits until the store answers a query. One deadline covers that wait and the commits. A page
that is dropped during the shutdown makes the exit code nonzero.

**Second fix.** After `operation_timeout` the pages were still dropped, and the store, which knows nothing of them, could list no file. A mount that
holds dirty pages then waits for the store without a deadline, and logs that.

**Test.** `sigterm_drops_mapped_pages` and `sigterm_in_long_outage_drops_pages`.

**Cost.** Such a shutdown lasts as long as the outage. SIGKILL ends it, and drops the pages.
