# N45: a partition of under 4 s lapses an idle mount's lease

Seen in a test on separate machines, by a model: partitions of 3.7 s lapsed the lease in 4 of 14 cases.

**Cause.** An idle mount renews every 2 s, so 4 s of its lease can remain when a partition starts. The reconnection then takes up to 1 s more, if a probe has just lost its SYN.

**Attempt.** A script dropped the packets to the store with routing rules, in a network namespace on Linux 7.3, with 6 to 16 mounts whose renewals were spread over the interval.
Partitions of 3.9 s lapsed no lease in 11 runs, whether they dropped the requests or the replies. One of 4.6 s lapsed 1 of 6, and one of 7 s all. So loopback does not show the bug, and the script was not kept.

**Reproduction.** A socket filter on a proxy drops the packets at the receiver, so the sender gets no error and TCP's timers apply. A partition of 3.9 s then gave EIO on one of three
mounts, whose lease was 1.7 s old (`leases/short_partition_lapses_lease`).

**Fix.** No reconnection can be instant, so a renewal starts after three quarters of `membership_renewal`. At least 4.5 s of the lease remain then. The renewal times out after 3 s
and the first probe after 1 s more, so the second probe is in time.

**Cost.** An idle mount renews every 1.5 s instead of every 2 s.

## A write lease in the same partition

An independent test of the core, by a model, dropped a writer's packets for 3.8 s while another mount appended to its file. The membership survived, but
the write lease was revoked at 6.2 s, and the accepted data dropped: only the connection of the renewals is reopened, and TCP resends a request at 3.0 and 6.2 s.

**Fix.** A renewal after half a lease of silence restarts the timeout of that member's handovers, within their limit of about 42 s. Reopening the other
connection would miss a renewal that succeeds on a retransmission, and the connections to the array.

**Test.** `dropped_data/short_partition_drops_write`. **Cost.** The waiter can wait 6 s longer for a holder that returns and then does not commit.

## One direction only

An independent test of that fix, by a model, dropped only the mount's packets for 3.8 s, and it was fenced. A timeout closes a connection only if nothing has arrived
on it, and the reply to a poll had. The next renewal then waited behind the first in TCP's backoff.

**Fix.** A renewal's timeout always closes the connection of the leases. **Test.** `leases/one_way_partition_fences_mount`. **Cost.** One more reconnection on a link with a round trip above 3 s.
