# A saturated array prevented elections and degraded commits (N97)

Found by an independent test of the store, by a model.

**Symptom.** With 24 writers on a slow array, a killed leader was not replaced for 15 s, and a dead follower stopped all
commits.

**Cause.** A watermark write queued behind 32 data writes. Each raise timed out after 1 s, and its late success was discarded.

**Fix.** A block server answers a slow raise as pending, and reports what is durable with each answer. An election stays open
meanwhile. Each read or write that takes over 400 ms halves its LUN's concurrent calls, and each second without one doubles
them, which keeps the device queue short.

**Rejected.** Electing on a claim that is only in a block server's memory: a restart of that server and a rollback of one
replica could then lose entries.

**Test.** `consensus/no_election_on_saturated_array`, `CoreTest.PendingRaiseNeitherElectsNorCommitsForMajority`.

**Cost.** A device that needs over 400 ms for a call at any queue depth gets one call per LUN at a time.

**A regression.** An independent test of the store, by a model, found that one slow region then serialized its whole LUN. Beside
reads of 0.5 s, those of another file took 1.19 s instead of 4 ms, and beside reads of 3 s they gave EIO. Fast calls did not
count, although they show that the device has no queue. Now a slow call keeps the limit if a later call has completed fast, a fast
call doubles it, and the seconds that pass during a slow call count. `concurrency_limit_test.cc` is the test. The limit does not
distinguish reads from writes, so cache hits on a saturated array also raise it.

That still gave EIO in 1 of 20 runs of `reads/slow_region_fails_reads`, in which one file's blocks take 3 s per read. Reads therefore no
longer change the limit at all. An array that only reads saturate can again delay the watermark.

**Reads alone.** `consensus/reads_delay_election` reproduced that: behind 32 reads of 125 ms, a leader answered 6.4 s after the kill, and leases lapsed. The watermark already bypasses the server's own queue, and
waited in the device's. The read of the owner record, twice a second, now serves as a probe of that queue and sets a second limit. A slow region of data does not affect it. A leader then answered after 1.5 s.
The limit follows one probe late, so an election in the first seconds of a sudden saturation still waits for the queue that has formed.

An independent review, by a model, found that a device with a constant read latency of 0.8 s then got one call per LUN: 300 parallel reads took 30 s instead of 13 s. The latency of probes on an idle
server is now subtracted (`ConcurrencyLimitTest.ConstantLatencyKeepsLimit`). A latency that rises while the server is never idle still lowers the limit.

## No election while all writes stall (N299, open)

Found by an independent test of the store, by a model.

**Symptom.** If the leader dies while the writes of every block server stall, none is elected until the stall ends, and reads give EIO, also with 0.3.0 and 0.3.1.

**Cause.** `Election::advance_vote` needs a durable claim unless every replica has voted.

**Why it stays open.** An election without that claim is the option rejected above, which can lose entries. No other fix was attempted.

**Test.** `consensus/dead_leader_on_stalled_array_fails_reads`.
