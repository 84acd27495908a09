# A slow link fenced a live mount and kept it out (N104)

Found by an independent history test, by a model.

**Symptom.** Replies that took 2.2 s, or 1.2 s during a leader change, led to a fence and to EIO until the delay ended.

**Cause.** A renewal timed out after 2 s, which closed its connection, and a probe for the leader after 1 s.

**Fix.** A renewal waits for half a lease, and for a whole one after a failure. Once a probe has timed out, a second one with a
timeout of 10 s runs beside the short ones.

**Rejected.** Doubling the probe's timeout: a long probe on a lost connection would delay the recovery from every partition.

The first attempt still fenced the mount at 2.2 s: the long poll shares the renewals' connection, and timed out after 4 s. It now has 6 s.

**Test.** `history/slow_link_fences_live_mount`.

**Cost.** A dead connection to a live leader is replaced after 3 s instead of 2 s.
