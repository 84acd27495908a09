# Timed-out requests overtook the queue of a write lease

Found by an independent history test, by a model.

**Symptom.** With 120 mounts appending to one file, and 40 ms between the replicas, one `write` waited for 90 s while 551 others ended.

**Cause.** The leader proposes a request whose wait of 2 s has ended, because only the state machine can refuse a sequence. Behind a release in the log, that request acquired the lease.

**Fix.** Such a request waits for up to 1 s more, while the lease is free or a commit that releases it is pending. In one run of that load, 119 appends ended during the slowest one, which took 29 s.

**Test.** `FileRequestTest.TimedOutLeaseRequestDoesNotOvertakeTheQueue`.

**Cost.** A refusal can take 3 s instead of 2 s. A request can still overtake behind a revocation or a fence, or if a release and the next acquisition together take over 1 s.
