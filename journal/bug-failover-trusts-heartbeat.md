# Failover judged a server by its heartbeat alone

Found by an independent test of the core, by a model.

**Symptom.** A block server lost its storage or its mounts, and kept sending heartbeats. Reads and writes gave EIO beside a healthy standby,
members' fences stayed unconfirmed, and the failback moved LUNs to a server that could not write them.

| Cause | Fix |
|---|---|
| "Usable" meant one successful read in the last 10 s | It also needs working writes and syncs, and the heartbeat carries the age of a stalled test read |
| Nothing told the leader what the mounts reach | They report a server that is silent while its standby answers |
| A mount took the owner's I/O error as final | It tries the other paths. A server whose whole path has failed answers `kUnavailable` |
| A mount reloaded a route only if its cached copy had two paths, and the copy of a process that started early has one | Every LUN with a fence method reloads, and a slow read uses a path that appears meanwhile |
| One failed `fdatasync` ended the drain, and left the LUN read-only | The drain is repeated. A closed LUN forgets the error, together with its incarnation |
| `process` and `agent` never ended a server that answers | They do after 30 s without storage, if every LUN that it owns has a usable standby |
| After a checksum mismatch, only the owner could repeat the read | A standby does if the owner is unreachable |

## Options

- **A shorter limit for the age of the last read.** The 10 s existed for saturated disks. The test read now advances with every earlier call, as in [saturated-array.md](saturated-array.md).
- **2 s for every hung call.** A sync on a busy disk can show no progress for longer, and each wrong move under `scsi` resets the logical unit. Calls other than the test read get 10 s.
- **The same 2 s as for a heartbeat.** The test read starts up to 500 ms after the fault, which leaves no room below 3 s. A responsive owner gets 1.5 s, and its standby must have
  worked for 1 s more, because a stall of the whole array reaches the paths at different times.
- **Let the server notice that no request arrives.** It cannot tell that from an idle farm, and hears the requests if only its replies are lost.
- **Move at one mount's report, or at a majority's.** One bad cable would idle a server for good. A majority of 120 mounts takes seconds to touch one server. The threshold is a tenth of the active mounts.
- **Clear the sync error as soon as a sync succeeds.** A sync without dirty pages succeeds on a path that fails every write, so the LUN would never move. The owner waits 4 s first.

## What the first fix broke

Found by an independent test, by a model.

| Effect | Wrong assumption | Fix |
|---|---|---|
| A sector that took 13 s to fail moved its LUN for ever, because the scrubber repeated the read on each new owner | Any call without progress shows a failed path | Only writes, syncs and the test read count |
| A latency of 2 s on every path caused 28 moves a minute | A standby whose current test read is young is fast | The owner's read must take four times as long as the standby's slowest recent one |
| One mount's bad link excluded the last path with storage | An unreachable path is as useless as a failed one | It ranks last |

## Result

The slowest frame in the simulation, with 120 mounts, four servers, 50 frames/s and a fault of 6 s. No call failed.

| Fault | Slowest frame |
|---|--:|
| Every disk call fails | 43 ms |
| Writes and syncs fail | 36 ms |
| Every disk call hangs | 2,025 ms |
| No mount reaches the server | 1,741 ms |
| Its replies to mounts are lost | 1,442 ms |

On real processes, with 120 mounts, two servers on a disk, 24 small frames/s and other jobs on the machine, one run each had no failed call and a slowest frame of
0.59 s (failed storage), 2.58 s (hung storage) and 2.18 s (no mount reaches the server).

The recoveries of 13 and 20 s in [lun-failover.md](lun-failover.md) need no fault. With 4 mounts at 3 frames/s on a busy machine, `bench/failover.py` reported 19 to 21 s in three runs
without one, and 20 to 22 s with a killed server. Frames of varying duration complete unevenly, so some window of 3 s always falls below 90%. The earlier rate of 30 frames/s was not repeated.

## Cost

- One failed write moves a LUN until the failback.
- If no path can read a LUN with a fence method, a read gives EIO after `operation_timeout` instead of at once.
- A read of a bad sector is repeated through each path. Each request costs its server one lookup of the mount's name.

## Open: a very slow disk raises no alert

`test_slow_disk_activates_the_load_alerts` failed with this fix. At 0.5 MiB/s one write takes longer than the limit of the test read, so the LUNs move within seconds, before a mount avoids the server.
The writes then run at the standby's rate, but the slow server is an idle, healthy standby, and gets its LUNs back for 2 s about every 80 s (N374).
Reporting it as slow for 30 s after a stalled read would not reach the alert's 2 minutes. It needs a verdict that lasts until a failback succeeds, which was not built.
The test now has one path per LUN, with the same limits and assertions, and the case `slow_disk_with_standby_is_not_reported` keeps the layout with standbys as an expected failure.
A second reader's verdict: the old test was right and had caught a regression, so this is no equal replacement. Restore its layout with the fix. The failover stays, because the EIO that it ends was worse.

## Tests

The cases of `tests/cases/failover`, `test_failed_path_causes_no_error_and_returns`, `PathFaultTest`, `FailoverTest`, `UnreachableServerTest`, and the fault `fail_path` of the random runs with shared LUNs.
