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

## Long disk calls

**Cause.** The simulation showed the rest. A disk call of 3 s counted as a stall, so every write timed out and was sent again while its first copy stayed in the server's queue. A suspended LUN returned only after a read within 4 s,
which waited behind those copies. With all LUNs suspended, the mount had no write in flight, and so saw no progress.

**Fix.** `DiskCallMeter` takes each server's call duration from the probes, and the stall timeout is three times the shortest duration among the other servers, but at least 3 s. An unknown server counts as fast.
In that state, the mount also abandons no pending writes for a low rate. A LUN returns if its backlog advances, even if the read has timed out. See [flow control](../docs/flow-control.md#a-slow-array).

| 16 simulated servers of 200 KB/s, 8 writers, one seed | MiB abandoned | MiB accepted | Error |
|---|--:|--:|---|
| Direct disks, before | 190 | 128 | None |
| Direct disks, after | 0 | 672 | None |
| Buffered disks, before | 76 | 128 | EIO |
| Buffered disks, after | 5 | 640 | None |

The runs before had 60 s of load, and those after 200 s.

**Not chosen.** Counting only completed calls loses the first round of writes, and some runs still failed. A later refusal in a slow block server cut the abandoned bytes of 12 mounts by 27 to 64%, but changed no outcome.

**Cost.** If every server has a stalled LUN at once, writes reach the other LUNs after 12 s instead of 3 s.

**A regression.** An independent test of that fix, by a model, let disks stall and recover. The mount took the ended stall for a long call for 120 s, so it left the next stalled server after 30 s instead of 3,
and with three of four stalled, `close` gave EIO. A call now counts only if the backlog outlasts it, so a server that recovers under other mounts' load can still be misjudged.
`writes/ended_stall_delays_resend` shows the bug. The script with four servers passed 5 of 5 runs with the fix, but is no test: its control failed once, as in [N452](bug-stalled-disks-fail-close.md).

That case passed nine runs, and then failed in CI with 30 s, so **the regression remains (N454)**, and the case is expected to fail. A second attempt required two long calls in sequence on one LUN.
It failed `EvenlySlowServersFailNoClose/BufferedDisk` in 12 of 20 seeds, and was dropped. The fix of the slow array stays, because that bug failed `close` with no fault, and this one needs two stalls and no standby.

**Tests.** `EvenlySlowServersFailNoClose`. `WritesLeaveStalledServerOfSlowArray` and `StalledArrayTest` check that stalls are still detected.

## Open

N432. A caller waits for half of `operation_timeout` after the last progress, and a probe shows none during one disk call. Four simulated buffered servers of 100 KB/s still gave EIO; direct ones did not.
A later test found that four buffered ones of 200 KB/s give EIO for a file of 8 MiB, and real servers of 80 KB/s did so in one run.
Two further changes did not help there: an earlier return of suspended LUNs, and counting a queue's progress before a write's own timeout. Shorter disk calls on a slow disk were not tried. The case is `writes/very_long_disk_calls_fail_close`.
