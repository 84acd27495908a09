# N73: a retry repeats a stale `first_pending_sequence`

Found by an independent test of limits, by a model.

**Symptom.** After a pause of 1.9 s of another mount, every mutation of a busy mount waited 60 s and gave EIO. SIGTERM with 20,000
written files left hundreds of them empty.

**Cause.** The store keeps 16,384 results after a member's oldest pending mutation, and refuses more. The refused requests were resent
unchanged, so none told the store that the oldest mutation had ended.

**Fix.** `MetadataClient::call` sets the field before each attempt.

**Tests.** `retry_window_stalls_mount` and `sigterm_with_many_open_files`.

**Cost.** None.

## Independent test of the fix

A test by a model, with one run, sent SIGTERM to a mount with 20,000 written files, and killed the leader 50 ms later. The mount exited in 8
s, and no file was empty.
