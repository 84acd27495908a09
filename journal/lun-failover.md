# Moves between the paths of a LUN

A dead block server made its data unreadable until an administrator powered it off and moved its LUNs. On 27 machines, the farm stopped
within 13 s. The choices below are reasoned unless they give a number.

## Detection and the move

- **One heartbeat per server.** `WatchLun` waits 2 s, which is the whole timeout, and a standby has no incarnation to watch. `WatchPaths` returns every 250 ms.
- **`standby_luns` is its own key.** Repeated ids in `luns` would change `format`, restores and the capacity, and would not name a preferred server.
- **The move comes before the fence.** Waiting for an agent to power a host off takes tens of seconds. The quarantine of the granted arenas makes the move safe without it.
- **A destructive fence waits 30 s,** unless something needs it. An immediate one would end a server for a pause of 2 s and gain nothing.
- **The return is an ordinary move.** The responsive owner drains and reports it, so it needs no handshake.

## Reads through a standby

A standby confirms no fence, so it needs another way to refuse a fenced member.

| Option | Cost | Result |
|---|---|---|
| Follow the members, and stop 15 s after the last contact | None | The first draft. A cut-off standby served a fenced member for 15 s, so I4 depended on a clock |
| Standbys confirm fences too | Every dead standby blocks every member's fence. A Write Exclusive reservation does not stop its reads, so nothing could end that wait | Rejected |
| **A linearizable read of the members after each request arrives** | One round trip to the leader per batch of standby reads, and none without a leader | Chosen. Standbys serve only between a failure and the move, or beside a slow owner |

## `--reuse-space`

It was a statement that no old write is pending, checked by probes that cannot tell a paused host from one that is off. A false one destroyed
a file. It is now a fence of every server that never registered, and fails where no method can prove that. The price: without a fence method,
the arenas of a host that never returns stay in quarantine. `--attest-off` still unblocks members' fences, and no longer risks data.

## What remains of the old mechanisms

The plan was to delete host identities, the DNS watcher and the owner record's timers. A LUN with a fence method needs none of them for its data. They stay, because
existing configurations have no fence method, and the `process` method cannot serve as their default: it cannot fence another host, where
those mechanisms refuse the second server. The owner record also still selects the one server that writes the log progress.

## What failed

- A restore failed in 2 of 4 runs: the second server had read the first one's reservation of the store epoch from a shared LUN, and refused its own.
- Trials of the benchmark with 4 mounts, 400 Mbit/s links and 30 frames/s on a loaded machine reported recoveries of 13 and 20 s, although no frame took over 2 s. I blamed random arrivals and loosened the threshold, but `farm` starts frames at fixed intervals, so that was undone. The cause is open: the three survivors then run at 93% of their peak. With one link at a tenth, the slowest frame took 100 s before flow control, and 4.0 s with it, or 6.3 s if the leader died too.
- The first kill and pause tests failed because `fsck` asked the configured server instead of the owner.
- A shared `flock` let a second process with a running server's name open its LUNs and rewrite the log progress before its `listen` failed. An existing test found it. Each name now locks one byte.
- Two processes with one name on two hosts would have replaced each other's path for ever. The leader refuses the second while the first sends heartbeats.
- Standby paths were opened once, at the start. A rolling upgrade then left the first server without any, because the second still held exclusive locks.
- The simulation's checker reported 3 of 100 seeds for a grant in a quarantined arena. All were a scrubber's claims, which only discard, so the checker was too strict.

## 120 mounts

Version 0.5.0, three runs of `bench/failover.py` on 32 cores with a tmpfs array, at 70% of a peak that varied from 52 to 118 frames/s. A killed block server caused
no error, and the slowest frame of all runs took 475 ms. The first attempts used a volume of 16 GiB, which is below the working set: they gave about 500 ENOSPC
with no fault at all. The default is now 48 GiB. A dead leader at that size was not measured.
