# The studio's size on separate machines

[Sizing](../docs/sizing.md) has the set-up and the figures. The first large cluster ran commit `249071b` with the fix below,
the second `0bfa638` with the change of `4dbab9e`, and the sparse volume `0e1a0cd` with paced snapshots.
[The state store](state-store.md) and [placement](placement.md) have their own entries.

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

## Limits of the first cluster

- **The slowest link sets the bandwidth.** Extents alternate between a member's grants whatever their speed. With 8 servers,
  whose links ranged from 0.36 to 0.91 GB/s, each carried 0.28 to 0.39. With 100, the median carried 0.194 and the slowest link
  had 0.192. Choosing the grant with the shortest queue has [since been built](placement.md).
- **`farm` stays near 7 GB/s where `stream` reaches 19.** By calculation, the most popular plate gets 23% of the plate reads
  and is one extent on one server, whose link of 0.35 GB/s allows about 120 frames/s. 111 and 128 were measured. The traffic of
  that server was not checked. Striping or caching popular files would remove the limit.
- **The leader was deposed once**, when 128 library members left together after creating 9 million files. Nothing failed. A
  sweep of the holder index was the suspect, and has since been paced; on the second cluster the leader stayed.
- **`hot-directory` gives 905 creates/s on 120 mounts**, with a p99 of 1.5 s. A scrubber was reading a checkpoint at the time.
  The cause was not found.
- **A restart has no margin**: 29 s against 30. Loading takes 11 s, and the rest replays about 2 million commands. More
  frequent snapshots would shorten it, at the cost of more disk writes.
- **A saturated leader writes snapshots slowly**, because the pause after a chunk grows with the time that the chunk waited
  for the thread. While it created the files, it completed 7 against its followers' 10, so its log was longer.

The last two have [since been fixed](state-store.md#margins-at-9-million-files).

## 120 mounts against 8

An 8-core machine without free memory had given 41 frames/s against 63, or 65%. On 32 cores and 125 GiB the same code gave
120 against 108 to 117, so nothing was changed. The rate rose from 76 to 146 over 40 s, because each mount has its own cache
and fills it 15 times more slowly. After 30 s the profiles differed mainly in `clear_page_erms`, 11.9% against 1.7%: the
caches were still growing, to 37 GiB. The old machine had 32 GiB.

## The studio's peak on the second cluster

| Attempt | GB/s at the servers' interfaces | Slowest, median and fastest server |
|---|--:|---|
| First cluster, even placement; `iperf3` gave 36 | 19.2 | Median 0.194 |
| Plain TCP on the second | 30.5 | Median 0.31, fastest 0.51 |
| Placement by load, while `job-start` still removed its files | 15.2 | Median 0.15, fastest 0.21 |
| The same afterwards, twice | 19.5, 19.5 | 0.06, 0.20, 0.27 |
| With the leader of `268bd36`. The library members' reports were not collected | 20.6 | 0.07, 0.21, 0.28 |

The slowest server no longer sets the rate, and the share of the network's limit rose from 53% to 64%, but these links were
slower. Eight servers with an idle store reach 83%, which would be 25.3 GB/s here. The probable cause of the difference is the
store's latency; a run of 120 mounts with an idle store would show that, and was not made.

- The mounts' median mutation took 50 to 100 ms, and 25 to 50 with the newer leader. A round of `stream` took 6.8 s. It has
  four creates and four unlinks that the kernel serializes, and eight grants of 64 MiB that are acquired one at a time.
- The leader's main thread used 100% of a core and its tunnel 82%. Apart from spinning helpers (24%), the profile was flat: the
  largest function was the search of the inode table, at 2.4%.
- In the 10 minutes of `farm` and `job-start` it was as slow at 35,000 operations/s, 10,000 of them mutations. The first
  cluster's leader had reached 48,000. Whether the machine, the mix or the code made the difference is unknown.
- `job-start` then needed minutes to remove its files, and ran with `--timeout 300`. Each of the 120 instances publishes its own packages.

## Mistakes

- A replica was restarted with a newer build in which a row had gained a field, under the same snapshot version. It reported
  a damaged snapshot and stopped, so nothing was wrong but the message. No test ties `kSnapshotVersion` to the field lists.
- The first run at peak load started late, so its window overlapped `iperf3`. Its figures were discarded.
- On the second cluster, the recorders of the first fault run had a wrong output directory. The repeat began 8 s late, inside
  a restart of all replicas, and one of its two load generators exited there. So it had half of the metadata load.

## Not covered

- No single run with a checked history had every fault. The first cluster's had a partition, the leader's power loss and slow
  replica disks (373,253 operations, no violation, and at most 1.3 s for a mutation across the power loss). The second's had the slow array disks.
- The store's rate came mostly from library members. FUSE mounts answer 97% of their queries from their caches.
- A replica that holds 9 million files was not made to install a snapshot, so only the simulation shows that it frees its
  state first.
- Each machine had one mount, so `farm` and `stream` read back through the mount that wrote. The history and the manifests
  were checked across machines.
