# A short lack of descriptors removed a replica until its restart (N110)

Found by an independent test of the store, by a model.

**Symptom.** The leader reported that its storage had failed with "Too many open files".

**Cause.** Only an append retried that error. Reads of the log and the snapshot, and syncs of the directory, treated it as
fatal.

**Fix.** The directory retries opens and its own syncs every second, and the replica retries the `complete` marker.

**Test.** `consensus/descriptor_shortage_stops_leader`.

**Cost.** None.

## Independent test of the fix

A test by a model, with one run, left no free descriptors on all replicas, on all block servers, or on a mount during an election. The fix
held.
