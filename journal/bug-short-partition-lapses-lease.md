# N45 (open): a partition of under 4 s lapses an idle mount's lease

Seen in a test on separate machines, by a model: partitions of 3.7 s lapsed the lease in 4 of 14 cases.

**Cause.** An idle mount renews every 2 s, so 4 s of its lease can remain when a partition starts. The reconnection then takes up to 1 s more, if a probe has just lost its SYN.

**Attempt.** A script dropped the packets to the store with routing rules, in a network namespace on Linux 7.3, with 6 to 16 mounts whose renewals were spread over the interval.
Partitions of 3.9 s lapsed no lease in 11 runs, whether they dropped the requests or the replies. One of 4.6 s lapsed 1 of 6, and one of 7 s all. So loopback does not show the bug, and the script was not kept.

**Why it stays.** No reconnection can be instant, so only a shorter default `membership_renewal` covers a full 4 s. The design sets 2 s, and the tests of mass expiry
run at that interval. The documented bound is 2.5 s.
