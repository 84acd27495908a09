# `close` gives EIO beside stalled disks although a server works

Found by independent tests of the client, by models (N452, N454).

**Symptom.** With the disks of 7 of 8 servers stalled, the `close` of a small file gave EIO after 60 s. After an earlier stall, 3 of 4 were enough.

**Cause.** A server with a stalled disk answers probes, and shows no backlog before it has had a write. So a write tried them in turn, for 3, 6, 12, 24 and 48 s, or for 30 s each if an ended stall counted as a [long disk call](bug-slow-array-fails-close.md#long-disk-calls).

A timeout suspends all LUNs of a server, but those without a backlog return after 0.1 s, so a write can try one server several times. That is why the control of `writes/ended_stall_fails_close`, with three stalled
servers of six LUNs each, failed in 3 of 8 runs: one mount's log shows six timeouts, the last of 24 s. With the fix, it passed 5 of 5.

**Fix.** After a timeout in a backlog, the old timeout is only an upper bound. The LUNs that are not suspended divide what remains of half of `operation_timeout`, with at least 3 s each.
A write waits longer only for the last LUN, or for three times the longest call that has ended since the abandoned write was sent. On a slow array the abandoned calls end, so the timeout still grows. On stalled disks none does.
No write waits longer than before, a first attempt is unchanged, and a resend still uses new space.

Simulated seconds until every `close` has returned, with one working server and files of 64 KiB:

| Servers × LUNs, direct disks | Before | After | After an ended stall: before | After |
|---|--:|--:|--:|--:|
| 4 × 1 | 9 | 9 | EIO | 36 |
| 4 × 4 | 21 | 9 | 21 | 9 |
| 8 × 1 | 45 | 16 | EIO | 30 |
| 16 × 1 | EIO | 36 | EIO | 34 |

On a real cluster with 7 of 8 servers stalled, none of 288 files failed, and the slowest took 36 s.

**Options.** Each ran on the same 114 simulated slow arrays: 2 to 16 servers of 70 to 400 KB/s, 1 or 8 writers, one seed, some with a stalled server too.

| Rule | Runs with EIO | Of those, new | MiB abandoned |
|---|--:|--:|--:|
| Before | 13 | | 1,795 |
| Only calls count that ended after the last timeout | 15 | 3 | 2,121 |
| Calls count since the first abandoned write | 11 | 0 | 1,853 |
| Calls count since the last abandoned write (chosen, because it forgets an ended stall) | 11 | 0 | 1,879 |

A constant 3 s in place of the share repeated more writes on two and four servers, and failed one more run. Discarding all measured calls after a long wait was part of those runs, changed no result where it was switched off, and was dropped.
Not built: a probe that reads misses a disk that stalls only writes, and a second copy beside a pending write still needs the decision when to send it.

**Cost.** On those arrays, 5% more bytes are abandoned, mostly before the first long call has ended. One writer on 16 servers of 70 KB/s abandoned three times as much.

**Tests.** `WritesReachOnlyWorkingServer`, `WritesReachOnlyWorkingServerAfterEndedStall`, `writes/stalled_disks_double_write_timeout` and `writes/ended_stall_fails_close`.

## Open

- N452. A stall that ends during the search counts as a long call, so the next two servers get the old timeouts. With 8 servers and a recovery after 20 s, `close` gives EIO as before. The case is `writes/partly_ended_stall_fails_close`.
  Counting that call only once is the second row above. And at 3 s each, a write reaches fewer than 20 LUNs.
- N454. A first attempt still waits for up to 30 s. The case is `writes/ended_stall_delays_resend`.
