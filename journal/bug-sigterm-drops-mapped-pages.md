# N74: SIGTERM during a store outage drops mapped pages

Found by an independent test of the client, by a model.

**Symptom.** The daemon exited at once, the mapping's stores were lost, and `events` did not list the file.

**Cause.** The shutdown wrote the dirty pages back without a lease, so every WRITE failed.

**Fix.** A mount with a mappable handle first waits until the store answers a query. One deadline covers that wait and the commits. A page
that is dropped during the shutdown makes the exit code nonzero.

**Limit.** If the store does not return within `operation_timeout`, it learns nothing of the dirty pages, and only the exit code and the
mount's log show the loss.

**Test.** `sigterm_drops_mapped_pages`.

**Cost.** Such a shutdown can take `operation_timeout`.
