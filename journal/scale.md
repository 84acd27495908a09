# The studio's size on separate machines

[Sizing](../docs/sizing.md) has the set-up and the figures of the third cluster. The first large cluster ran commit `249071b` with the fix below,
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

## The figures of the first two clusters

120 machines with a FUSE mount each, and block servers, nearly all of 2 cores, over the 9 million files, with a scrubber.
The links of two block servers were broken for most of the runs at peak.

| Load | Block servers | Result |
|---|--:|---|
| None | | 16 MiB per mount, and 0.05% of a core |
| `farm` and `job-start` for 10 minutes, with library members | 24 | 75 frames/s at 4.2 GB/s, and 129 jobs/s. The mounts send 11,300 operations/s to the store and have 257,000 cache hits/s. The library members add 24,000, at a p99 of 0.3 s. 29% are mutations. No fence, election, wrong byte or failed call in the 240 reports |
| Plain TCP in the pattern of `stream` | 98 | 30.5 GB/s in both directions together |
| The studio's peak: `stream` and library members, two runs of 20 s | 100 | **19.0 GB/s** with 43,600 operations/s that reach the store, in both runs. 1,500 are from the mounts, and 22% are mutations. The p99 is 0.2 to 0.4 s |

- 25 GB/s is missed. It is 82% of what these links carry, and a saturated leader delays each grant and commit by 50 ms or more.
- The leader's main thread is saturated in both loads, and its tunnel takes another 80% of a core. So the targets of
  40,000/s at a p99 of 5 ms and of 200,000/s are missed here. These runs precede the leader that
  [Metadata rates](../docs/metadata-rates.md) measures. [The journal](scale.md) has the profile.

### Faults

`stream`, library members and `farm --manifest` ran on all 120 mounts, at 19 GB/s. Four block servers had their LUN on
ext4, and their disks were limited to 20 operations/s and 5 MiB/s for about 35 s. Meanwhile eight mounts and a replica were
partitioned for 12 s.

| Run | Further faults | Result |
|---|---|---|
| 1 | The leader's machine then lost power | At least 14.8 GB/s in every 10 s. Only the eight mounts were fenced or returned errors |
| 2, with `arenafs-history` | All replicas restarted as it began. The partitioned replica was the leader, and its successor was killed | Every mount returned EIO, because the store twice had no majority. The eight were fenced, and one whose link to the leader had failed. The history of 325,362 operations has no violation, with a clock uncertainty of 25 ms |

All 4,071 retained frames of both runs verified on other machines, and the scrubber found nothing. On one machine, the
[fault harness](../docs/history-checking.md) passes with 120 mounts.

## The third cluster

**Question.** Do 120 mounts over 9 million files carry 25 GB/s and 40,000 store operations/s together, and what does the power loss of a
block server or of the leader cost at 70% of that? One machine cannot answer it: its 32 cores copy about 10 GB/s of frames, and a killed
process closes its connections, which a machine without power does not.

**Size.** The links of these machines run on their own cores, and the second cluster's 440 cores carried 30.5 GB/s of plain TCP. So the
test needs about 550. The replicas and the load generator start first, and create the files before the other machines are borrowed.

**The array.** The machines' kernel has no iSCSI, NVMe or NBD initiator, and loads no modules. So one more machine exports the LUNs of one
block server with `nbdkit`, and that server and its standbys open them through `nbdfuse`. There is no reservation and no power switch: the fence agent always fails, and the old
owner stays unfenced until it restarts.

**What ran.** Commit `29de1b2`, on 121 machines with 500 cores, for 14 minutes after 12 minutes on 8 machines: 140 core-hours. A first probe showed that a tunnel has one thread and carries
up to 0.95 GB/s, so machines of 4 cores replaced twice as many of 2. That also gave each benchmark two mounts, so it read back through another one. The 9 million files took 10 minutes,
at 14,750 files/s. A replica that had lost power caught up in 47 s, of which 19 s were its start.

| Run | Leader's stolen CPU time | Result |
|---|--:|---|
| `farm`, 4 threads per mount, members at 28,000/s | 21% | 13 GB/s with cold caches, then 16.3. 223 frames/s with the drain, 320 in the last 16 s. Members' p50 24 ms, p99 312 ms |
| Plain TCP | | 33.9 GB/s; 0.10, 0.65 and 1.03 at the slowest, median and fastest server |
| `stream`, members at 39,000/s | 12% | 18.2 GB/s. Members' p50 272 ms, p99 3.2 s |
| `farm`, 6 threads per mount, members at 33,000/s | 43% | 13.3 GB/s and 280 frames/s; 8 GB/s for 6 s, in which the store made 20,000 operations/s |
| `stream` without members, under another leader | 57% | 18.2 GB/s. A mutation still took 50 to 100 ms, at 900 operations/s |
| Power losses at 216 frames/s, members at 24,000/s | 49% | Overloaded before the first fault: 150 frames/s, and frames waited up to 55 s. No error or fence in the 59 reports that were complete at the fetch |
| Power losses at 180 frames/s, members at 10,000/s | 10% | The table in the manual. All 11,520 retained frames and 56,160 deletions of both runs verified on other machines |

**Answer.** No: 18.2 GB/s with 40,500 operations/s, which is 54% of the links, against 62 to 64% on the second cluster. A power loss costs no error. That of a block server does not show in the
rate, and that of the leader costs about 2 s of work. The run that shows this was at 56% of the peak of `farm` and 36% of the operations, not at 70%.

**Wrong guesses.**

- The run without members was meant to show whether the store's load limits `stream`. It cannot, because I had moved the leadership to the machine with the most stolen time, without measuring that first. The same mistake spoiled the first fault run.
- I expected the links to be the limit. The tunnels of two sampled clients used 56% of a core, and those of two servers 32 and 41%. With mutations of 50 to 100 ms, a mount that acquires its grants of 64 MiB one at a time can write at most 0.6 to 1.3 GB/s, which is not the limit either. So the cause of the gap is not established.
- The first verification read no manifest, because my script named a mount that only one machine had. It was repeated.
