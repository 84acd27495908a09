# Consensus with untrusted disks

## The problem

Raft assumes that a replica remembers its votes and acknowledged entries. We promise no loss when one
returns with an old, empty or corrupt directory. The design's first version wrote a watermark every
100 ms, which loses an entry that is younger than that if one copy rolls back and the other is down.

## What the plain rule missed

The planned fix was "commit once all replicas hold the entry, or a majority and the watermark do".
Working through forgotten state gave four more rules. The first three each have a test in
`core_test.cc` that fails without it.

1. **A late raise.** A and B hold an entry and A's raise is delayed. B rolls back, and B and C read the
   old watermark and elect a leader. The raise lands and A acknowledges a lost entry. So the leader
   needs a heartbeat round after the raise. Raising in parallel with replication would hide the cost,
   but can leave a watermark that no surviving log reaches.
2. **A forgotten vote.** C wins term 8 with B's vote, appends its first entry and is cut off. B rolls
   back, and A and B commit in term 7, which is "above every term reported". When A dies, C's log is
   the most complete and overwrites them. Random or per-replica terms do not help, because the order is
   the problem. Raising the position to (8, 0) would stop recovery if C never returns. So the watermark
   has a second, independent maximum: the claimed term.
3. **A vote that outlives its voter.** A voter can restart, forget and recover from the old leader
   while its vote is in flight. So the candidate asks the same incarnations again after the claim.
4. **A truncation before the first entry is durable** could leave every log below a late watermark
   after a power loss. So a new leader replicates only after one sync. No test covers this rule.

We kept the 100 ms refresh, off the commit path. Without it the watermark of a healthy group is
arbitrarily old, and two replicas that are restored from backups would outvote an absent third.

## The cost of closing the gap

`raft_benchmark --duration 2`, alternating with a build that commits on a majority alone. One 32-core
virtual machine, all logs and the watermark on one local disk, fsync on, load average about 100 from
other jobs. The watermark is an RPC and one O_DSYNC write. Each cell lists three runs.

| Load | Replicas up | Majority alone | Gap closed |
|---|---|---|---|
| 1 in flight, p50 in µs | 3 | 635, 659, 635 | 750, 644, 723 |
| | 2 | 922, 599, 712 | 2,380, 1,430, 1,785 |
| 1,024 in flight, thousand commands/s | 3 | 165, 160, 143 | 129, 141, 140 |
| | 2 | 213, 208, 237 | 190, 154, 161 |

By the medians, waiting for the slowest replica costs 14% in latency and 12% in throughput. With a
replica down, the latency is 2.5 times as high and the throughput 24% lower. Raising the watermark for
every commit would close the remaining 100 ms window for a majority's rollback. We expect it to cost
the degraded latency all the time, and did not build it.

## What the tests found

- A snapshot's last chunk had a 30 s timeout, to cover the installation. After the follower lost power,
  the leader waited that long on a dead connection (2 of about 24,000 seeds). All chunks now have 5 s,
  and a new incarnation closes the old connection.
- A flipped bit in a frame's length made the heartbeat connection swallow replies while appends still
  succeeded, so the leader neither confirmed rounds nor stepped down (1 of about 30,000 seeds). Frame
  headers now have their own checksum, and only heartbeats count for check-quorum.
- We removed nine defences in turn. Scripted tests caught eight; the test of rule 3 passed for the wrong
  reason and was fixed. 1,200 random seeds caught seven, but not rules 1 and 3.

## Choices in the log store

- Segments are zero-filled ahead of the tail and not recycled. Zeros tell a torn write from a flipped
  bit even in the last record, which old contents would not. It doubles the bytes written.
- Only votes wait for a durable term. A follower that forgets any other term is no worse than one that
  rolled back, so heartbeats never wait for a disk.
