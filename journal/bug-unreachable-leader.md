# A leader that block servers or mounts did not reach kept leading (N103, N134)

Found by an independent test of the store, by a model, and one of the core.

**Symptom.** Every write failed while the block servers had no path to the leader. With one mount and one scrubber, a mount
without that path was fenced.

**Cause.** The isolation detector ignored block servers, and counted scrubbers among the members that renew.

**Fix.** It counts only mounts, and applies the same rule to block servers that have been silent for 3 s.

**Test.** `consensus/leader_cut_off_from_block_servers`, `consensus/scrubber_keeps_isolated_leader`.

**Cost.** While a block server is down, the leader probes its followers five times a second.

## Without members, and alternating leaders (N161, N162)

Found by an independent history test, by a model.

- A leader that no mount reached stayed for good if no mount was a member, because it compared only silent and live members. It now
  also asks its followers while no mount is a member and no join has arrived for 3 s (`consensus/isolated_leader_without_members_stays`).
  A cluster without mounts therefore sends two status requests every 200 ms.
- If a block server reached only one replica and the mounts only the others, the leadership alternated every 3 s. A replica that has
  handed over for the mounts' sake now reports no searching block servers for 60 s (`consensus/leadership_alternates`). The cycle remains, with
  one stall of about 4 s per minute, because only a new term shows whether the mounts reach that replica again.
  `consensus/leadership_alternates_each_minute` shows it, with 4 handovers in 75 s.
- A prototype kept the backoff until a mount had probed that replica. It had 2 handovers in 75 s. But mounts probe only while a call is overdue:
  45 s after their path had returned, the leader was still one that the block server did not reach. That turns a periodic stall into a lasting outage of its LUNs, so it was dropped.

## Lost replies (N163)

If only the leader's replies are lost, one more renewal of each mount arrives, so the handover takes up to 5 s, and an idle mount's
lease can end after 4 s (`leases/leader_without_replies_lapses_leases`). Handing over as soon as most mounts probe a follower would be
early enough. It was not built: they also probe while a healthy leader is overloaded, where a handover makes the load worse.

**Fix.** A mount's probe now states that the follower has answered three probes while its renewal was waiting and the leader has answered nothing. That is a count, so a slow network
does not meet it, and neither does an overloaded leader that still answers. The leader counts these mounts as silent once any mount has been silent for half a lease. Its cost: while one mount
is silent, the leader probes its followers five times a second. The test's phases follow the renewal interval of 1.5 s.
At that interval and without this fix, the calls stalled for 4.5 to 4.6 s and gave EIO in 2 of 5 runs. With it, one measured stall was 3.3 s, and 20 of 20 runs passed.

## Address overrides

A reading of the code, by a model, found that the detector ignored the configured addresses of the followers. It uses them now. No test covers that.

## Followers relay (N162, fixed)

No leader suits both sides if the block servers reach only one replica and the mounts only the others, so no rule for handovers can end the cycle.
A block server that has found no leader for 1 s now sends its requests through a follower, and the leader sends its raises of the watermark back the same way.
To both, that is only a slower network, so no safety argument changes.

| Option | Result |
|---|---|
| Relay only towards the leader | A partition cuts both directions. If it cuts off every witness, the store epoch's lease ends after 5 minutes, so a handover is still needed |
| The follower derives the block server's credentials | No change at the leader, which then cannot tell where to send its raises |
| **The request names its sender, and the leader records the relay** | Chosen. The relayed route is one more path to the same witnesses |

The handover for block servers stays, because those of 0.6.0 do not ask for a relay. It can still happen once, before the relay starts.
