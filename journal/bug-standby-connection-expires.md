# An expired standby connection fenced a mount at a leader change

Found by an independent test of [the fix for N292](bug-slow-link-fence.md), by a model. No release had it.

**Symptom.** A mount's link was slow for 8 s. Later a firewall expired its idle connections to the followers. When the leader's host died, the mount's lease lapsed in 6 of 6 runs,
and it was fenced in 3.

**Cause.** The slow period opened a renewal connection to each follower, which nothing used or closed. The first renewal with the new leader waited on it for a whole lease.

**Fix.** An answer to a short probe closes that connection, because the link is then fast enough for a handshake. While the link is slow, each answer to a slow probe is followed
by a probe on that connection, so it is not idle, and a dead one is closed after 10 s.

**Tests.** `leases/stale_standby_connection_fences_mount` and `LeaderChannelTest.StandbyConnectionOnSlowLinkIsNeverIdle`.

**Cost.** On a slow link, one more status request to each follower per round trip.
