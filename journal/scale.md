# The studio's size on separate machines

[Sizing](../docs/sizing.md) has the set-up and the figures. The large cluster ran commit `249071b` with the fix below, and
the sparse volume `0e1a0cd` with paced snapshots. [The state store](state-store.md) has its own entry.

## Writes timed out in their own queue

**Problem.** 24 mounts each wrote 192 MiB to two block servers. The servers received 0.59 GB/s, but the writes took 21 s,
which is 0.23 GB/s. With one server no mount finished. A mount queues up to hundreds of MiB, and each request's timeout of 3 s
ran from the moment it was queued. A timeout resends the extent and all later ones. At the studio's peak a mount has 0.2 GB/s,
so its queue is already near that limit. Loopback TCP had hidden this.

| Option | |
|---|---|
| A longer timeout | Every paused block server would stall writers for longer |
| A bound on the requests in flight | The right bound depends on the number of mounts and on the round trip |
| Restart the timeout on any reply | One stalled LUN of a working server would never time out |
| **Restart it on the reply to an earlier payload** | The timeout then measures the time at the head of the queue |

The last was built. With one server, the writes then took 16 s, which is the link's rate. The cost: a disk that answers a
write every 2 s keeps its writers for up to 24 s, eight timeouts, instead of 3 s.

## Limits that were found and left

- **The slowest link sets the bandwidth.** Extents alternate between a member's grants whatever their speed. With 8 servers,
  whose links ranged from 0.36 to 0.91 GB/s, each carried 0.28 to 0.39. With 100, the median carried 0.194 and the slowest link
  had 0.192. Choosing the grant with the shortest queue would help writes, and is not built.
- **`farm` stays near 7 GB/s where `stream` reaches 19.** By calculation, the most popular plate gets 23% of the plate reads
  and is one extent on one server, whose link of 0.35 GB/s allows about 120 frames/s. 111 and 128 were measured. The traffic of
  that server was not checked. Striping or caching popular files would remove the limit.
- **The leader was deposed once**, when 128 library members left together after creating 9 million files. Nothing failed. A
  sweep of the holder index was the suspect, and has since been paced; the run was not repeated.
- **`hot-directory` gives 905 creates/s on 120 mounts**, with a p99 of 1.5 s. A scrubber was reading a checkpoint at the time.
  The cause was not found.
- **A restart has no margin**: 29 s against 30. Loading takes 11 s, and the rest replays about 2 million commands. More
  frequent snapshots would shorten it, at the cost of more disk writes.
- **A saturated leader writes snapshots slowly**, because the pause after a chunk grows with the time that the chunk waited
  for the thread. While it created the files, it completed 7 against its followers' 10, so its log was longer.

## Mistakes

- A replica was restarted with a newer build in which a row had gained a field, under the same snapshot version. It reported
  a damaged snapshot and stopped, so nothing was wrong but the message. No test ties `kSnapshotVersion` to the field lists.
- The first run at peak load started late, so its window overlapped `iperf3`. Its figures were discarded.

## Not covered

- The slow disks were those of replicas. The array was a tmpfs.
- The store's rate came mostly from library members. FUSE mounts answer 97% of their queries from their caches.
- A replica that holds 9 million files was not made to install a snapshot, so only the simulation shows that it frees its
  state first.
- Each machine had one mount, so `farm` and `stream` read back through the mount that wrote. The history and the manifests
  were checked across machines.
