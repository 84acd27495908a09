# `close` gives EIO beside stalled disks although a server works

Found by independent tests of the client, by models (N452, N454). **Both are open:** the fix below caused a regression without any fault, and was reverted.

**Symptom.** With the disks of 7 of 8 servers stalled, the `close` of a small file gives EIO after 60 s. With 3 of 4, it does in some runs, more often after an earlier stall.

**Cause.** A server with a stalled disk answers probes, and shows no backlog before it has had a write. So a write tries them in turn, for 3, 6, 12, 24 and 48 s, or for 30 s each if an ended stall counts as a [long disk call](bug-slow-array-fails-close.md#long-disk-calls).

A timeout suspends all LUNs of a server, but those without a backlog return after 0.1 s, so a write can try one server several times. With three stalled
servers of six LUNs each and a working one, 3 of 8 runs failed: one mount's log shows six timeouts, the last of 24 s.

## The attempt

Commit 3e1a41ce, "Divide a write's time among the LUNs that remain after a stall", has the source and the tests.
After a timeout in a backlog, the doubled timeout was only an upper bound. The LUNs that were not suspended divided what remained of half of `operation_timeout`, with at least 3 s each.
A write waited longer only for the last LUN, or for three times the longest call that had ended since the abandoned write was sent. On a slow array the abandoned calls end, so the timeout was meant to grow still. On stalled disks none does.

Simulated seconds until every `close` has returned, with one working server and files of 64 KiB:

| Servers × LUNs, direct disks | Without | With | After an ended stall: without | With |
|---|--:|--:|--:|--:|
| 4 × 1 | 9 | 9 | EIO | 36 |
| 4 × 4 | 21 | 9 | 21 | 9 |
| 8 × 1 | 45 | 16 | EIO | 30 |
| 16 × 1 | EIO | 36 | EIO | 34 |

On a real cluster with 7 of 8 servers stalled, none of 288 files failed, and the slowest took 36 s. The attempt did not help with over 15 stalled LUNs, or if one stall ended during the search. A first attempt still waited for up to 30 s (N454).

**Options.** Each ran on the same 114 simulated slow arrays: 2 to 16 servers of 70 to 400 KB/s, 1 or 8 writers, one seed, some with a stalled server too.

| Rule | Runs with EIO | Of those, new | MiB abandoned |
|---|--:|--:|--:|
| A doubling timeout (the current rule) | 13 | | 1,795 |
| Only calls count that ended after the last timeout | 15 | 3 | 2,121 |
| Calls count since the first abandoned write | 11 | 0 | 1,853 |
| Calls count since the last abandoned write (the attempt, because it forgets an ended stall) | 11 | 0 | 1,879 |

A constant 3 s in place of the share repeated more writes on two and four servers, and failed one more run. Discarding all measured calls after a long wait changed no result.
Not built: a probe that reads misses a disk that stalls only writes, and a second copy beside a pending write still needs the decision when to send it.

## Why it was reverted

An independent test of that commit, by a model, wrote three files of 3 MiB to 8 real servers of 100 KB/s, with no fault:

| Code | Runs | Seconds until the last `close` |
|---|--:|--:|
| 0.9.0 | 6 | 56 to 58 |
| With the commit | 9 | 101 to 159 |
| With the commit reverted | 3 | 57 to 69 |

With the commit, about 25% more bytes were written. Over all slow arrays of that test, `close` gave EIO in 2 of 16 runs against 0 of 13, which is not significant.
The likely cause is that a share among many LUNs is the minimum of 3 s, so abandoned writes queue on every server before the first long call has ended.
The simulation had shown that, as three times the abandoned bytes for one writer on 16 servers of 70 KB/s, but the options were judged by errors and by the total, which grew by only 5%.

A slow array needs no fault, while N452 and N454 need most disks to stall and no standby to take over. So the doubling timeout stays.
`writes/short_resends_overload_slow_array` shows the regression. It measures time, so it runs outside CI.

## Open

- N452. The case is `writes/stalled_disks_double_write_timeout`.
- N454. The case is `writes/ended_stall_delays_resend`.

The commit's two cases were removed with it. Without the commit, one only repeats the case of N452, and the control of the other meets N452 in 3 of 8 runs.
