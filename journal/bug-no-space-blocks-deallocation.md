# N108: a lack of space prevents the calls that free space

Found by independent tests of the array and of the client, by models.

**Symptom.** On a full array or quota, truncation and hole punching failed, and deleting the file that had filled the storage under
sparse LUNs freed nothing.

**Cause and fix.**

| Cause | Fix |
|---|---|
| A truncation first committed the pending writes, and failed with them | It proceeds if it erases every dropped byte. If a LUN lacks backing storage, it drops such writes at once |
| A handle refused every change after ENOSPC or EDQUOT | `begin_deallocation` admits shrinking and punching. The handle still accepts no writes, and its `close` fails |
| Pending writes kept a deleted file open for ever | They are dropped once the file has no handle and has been stalled for `operation_timeout` |

**Tests.** `truncate_fails_on_full_array`, `ftruncate_refused_after_quota_error` and `full_host_pins_deleted_file`.

**Cost.** None.
