# `close` gives EIO on a saturated or very slow array

Found by independent tests of the limits and of the core, by models.

**Symptom.** With no fault, `close` timed out while the mount's other uploads advanced.

**Cause.** After four failed uploads, a file's wait ignores all progress, because a LUN can take writes and fail every flush. Only a commit reset that count, and a commit needs up to 16 stripes. A closed connection fails all stripes on it.

**Fix.** Each durable extent resets its file's count. And a durable extent of at least 1 MiB, of any file, extends the wait of a file that is failing.

| Case in `writes`, outside CI | Failed runs before | With the fix | With probes that suspend only silent servers |
|---|--:|--:|--:|
| `saturated_array_fails_close` | 4 of 4 | 1 of 2 | 0 of 2 |
| `evenly_slow_servers_fail_striped_close` | 3 of 3 | 1 of 2 | 1 of 3 |

The last column concerns the [probes of all servers](bug-paused-servers-double-write-timeout.md), which at first also suspended a LUN with a long disk call. These are too few runs to show that either case is fixed.

**Cost.** A file whose uploads always fail gets its error only once the mount's other large uploads have ended.

## Open

N432. In the failed run, all 64 LUNs were suspended after 3 s and returned 18 s later. The mount then saw no progress for 30 s; whether it waited for grants or behind its abandoned writes is not known.
The first step is wrong already: a disk call that lasts 3 s counts as a stall. A limit that follows the server's recent calls was not tried.
