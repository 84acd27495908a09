# A slow link fenced a live mount and kept it out (N104)

Found by an independent history test, by a model.

**Symptom.** Replies that took 2.2 s, or 1.2 s during a leader change, led to a fence and to EIO until the delay ended.

**Cause.** A renewal timed out after 2 s, which closed its connection, and a probe for the leader after 1 s.

**Fix.** A renewal waits for half a lease, and for a whole one after a failure. Once a probe has timed out, a second one with a
timeout of 10 s runs beside the short ones.

**Rejected.** Doubling the probe's timeout: a long probe on a lost connection would delay the recovery from every partition.

The first attempt still fenced the mount at 2.2 s: the long poll shares the renewals' connection, and timed out after 4 s. It now has 6 s.

**Test.** `leases/slow_link_fences_live_mount`.

**Cost.** A dead connection to a live leader is replaced after 3 s instead of 2 s.

## N292: a leader change at a round trip of 2.2 s

Found by an independent test of that fix, by a model (`leases/leader_change_on_slow_link_fences_mount`). From the code, the mount needs the
short probe's timeout, a handshake and a reply for the slow probe, and another handshake before its renewal. That exceeds the lease of 6 s.

**Failed attempt.** A prototype gave each member two leases for its first renewal with a leader. The mount was still fenced (one run),
and a dead mount would block the others twice as long.

**Fix.** On such a link every renewal is overdue, so the slow probes to the followers already run. Each answer now also opens the renewals' connection to that
follower, and a cancellation or a new leader closes only the connections of the last leader. That alone still fenced the mount, 12 s after the election: the
search had used 4 of the renewal's 6 s, so the renewal arrived, timed out before its reply, and closed the connection. A search now postpones that timeout.

**Tests.** That case, and `LeaderChannelTest.RenewalOnSlowLinkReachesSuccessorWithinOneLease`, which has 24 leader changes at a round trip of 2.8 s.

**Cost.** One more connection to each follower whose probes take over 1 s. A link that becomes slow at the moment of the leader change has no such connection yet.
From half a lease on, no round trip sustains a lease, with or without a leader change.

## N292: a rolling restart

An independent test of the standby connections, by a model, restarted the replicas in turn, the leader last, at a round trip of 2.2 s. The mount was fenced in 3 of 3 runs, and in no run at 1.1 or 1.5 s.

**Cause.** A follower's restart closed the standby connection, and the refused probe erased the knowledge that the link is slow. The connection reopened only after the short probe's timeout
and the slow probe's handshake and reply.

**Fix.** It has two parts, because no mount can be fast enough alone. A refusal in flight, the TCP connection, the handshake, the probe and the renewal take up to four round trips.

- The mount remembers a slow link until a short probe is answered, and opens the slow probe's and the standby connection at once.
- A leader fences no member that has not renewed with it until two leases after its own process began to listen. That covers four round trips of half a lease. The member's lease ends as before.

| Round trip of 2.8 s, a successor that is elected at its start, 24 simulated runs | |
|---|--:|
| The first renewal arrives after | 7.0 to 8.1 s |
| The same with the round trips of a TCP connection and its refusal, which the simulation omits (computed) | Up to 11.5 s |
| The earliest fence | 12 s, before 6.2 s |

**Cost.** If a replica is elected within 6 s of its start, as after a restart of all machines, a dead mount keeps its locks and grants for up to 6 s longer. Calls on the slow mount still fail while its lease has lapsed.

**Tests.** `leases/rolling_restart_on_slow_link_fences_mount`, `LeaderChannelTest.RenewalOnSlowLinkReachesARestartedSuccessor` and `FenceControllerTest.DelayOfTheFirstFenceEndsWithARenewal`.
