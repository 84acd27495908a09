# Earlier measurements of sizes and rates

The table of [Sizing](../docs/sizing.md) still rests on the figures for 100 million files, restarts, scrub passes and the sparse volume, which were not repeated.

## The machines of the measurements

Unless a section says otherwise: version 0.1.0, on KVM virtual machines with AMD EPYC cores and Linux 7.3, joined by tunnels that run on
their own cores. A link carries 0.2 to 0.6 GB/s and varies between machines and runs, and a round trip takes about 3 ms.
**The array is a tmpfs.** The metadata is on ext4 with fsync on, where a synchronous write takes 1 ms. Figures without a
range are from one run. *Library members* are those of [`arenafs-member-bench`](../docs/metadata-rates.md), without FUSE.

## The state machine alone

`metadata_benchmark --files N`: one thread, without log or network, and one extent per file. Single runs on a 32-core
machine that was also compiling. The last column is from an earlier version, in which a file took 30 bytes more.

| | 1 million files | 9 million files | 100 million files |
|---|--:|--:|--:|
| Memory | 346 MiB | 2,988 MiB | 35,858 MiB |
| Create; commit | 2.5; 3.0 µs | 2.9; 3.3 µs | 2.7; 2.8 µs |
| Lookup: uniformly random; absent; among 10,000 files | 4.5; 1.3; 1.6 µs | 6.5; 2.4; 1.3 µs | 13.3; 5.2; 1.4 µs |
| Snapshot: size; time to encode | 172 MiB; 0.4 s | 1,615 MiB; 2.8 s | 18,214 MiB; 42 s |
| Check of the invariants | 2 s | 17 s | 204 s |

RocksDB takes 11 to 15 times as long per operation ([journal](state-store.md)).

## Replicas at 9 million files

Three machines of 8 cores. Each file has its own extent of 1,000 bytes. The load is from library members. The restart times omit
the check of the loaded snapshot, which takes 17 s of CPU time and runs in up to 54 parallel parts.

| | Target | Measured |
|---|---|---|
| Memory | 4 GiB | At most 3.1 GiB on a follower, and 3.4 on the leader that created the files at its highest rate. The leader reached 3.7 after 10 minutes of 120 mounts, which added about 0.8 million inodes |
| Restart until caught up | 30 s | 6.3 to 9.8 s in 11 restarts after SIGKILL, most of them under load; 2 to 4.5 s until it listens. 9.7 s with the longest log and a cold cache, under 14,000 mutations/s. 22.7 s after a power loss at the studio's peak |
| An empty replica catches up, under 14,000 mutations/s | | 74 s, in 3.0 GiB |
| Longest mutation while snapshots are written, under that load for 130 s | 100 ms | 40 ms for a probe on a mount, with one call in flight. The open loop, which includes its own queueing, had a p99 of 29 ms and a maximum of 104 |
| Longest mutation when the leader is killed, under that load | 2 s | 0.93 s |
| Members that leave together | | No election when the 128 that created the files left. When 64 left and 64 joined, the probe took up to 135 ms |
| Metadata comparison of a scrub pass, beside a load on 120 mounts | 5 minutes | 113 s |

## A sparse volume of 400 TB

One machine of 8 cores, with one replica, 32 sparse LUN files on ext4 and one FUSE mount. `cluster up`, which formats, takes
0.8 s. Library members then allocated 90% of the volume to 1.8 million files with 21.6 million extents, without writing
their data. Each time is the median of three alternating runs of 15 calls.

| | 64 GiB, empty | 400 TB, 90% allocated |
|---|--:|--:|
| `statfs` | 1.1 ms | 1.2 ms |
| First write of a mount, which allocates an arena | 5.7 ms | 6.1 ms |
| `arenafs status` | 23 ms | 26 ms |
| `arenafs fence` | 23 ms | 23 ms |

## Bandwidth and block servers

8 block servers and 32 machines with a FUSE mount each form eight, four, two or one volumes, which run `stream` at the
same time in rounds of 512 MiB per mount. So every size uses the same links, and four mounts per server. Figures are GB/s per
volume in both directions together, at the servers' interfaces: the median and the range of three alternating runs of 14 s.
The limit is plain TCP in the same pattern to all eight servers, 3.79 (3.58 to 3.85), divided among the volumes.

| Block servers | arenafs | Of linear | Of the limit |
|--:|--:|--:|--:|
| 1 | 0.38 (0.35 to 0.39) | | 79% |
| 2 | 0.80 (0.75 to 0.83) | 106% | 84% |
| 4 | 1.61 (1.49 to 1.72) | 107% | 85% |
| 8 | 3.16 (3.01 to 3.17) | 105% | 83% |

The arenas had 64 MiB. [The journal](placement.md) has runs with larger arenas, and with one slow link.

## 120 mounts on one machine

One 32-core machine with Linux 6.18 and nothing else running, a scrubber, and only the workloads' own files. The array is
a tmpfs. The sizes alternate on one cluster after 30 s of warm-up: median (range) of three runs of 3 to 15 s.

| | 8 mounts of 4 threads | 120 mounts of one thread | Ratio |
|---|--:|--:|--:|
| `farm`, frames/s | 144 (141 to 145) | 176 (159 to 182) | 122% |
| `job-start`, jobs/s | 213 (209 to 231) | 284 (199 to 298) | 133% |

8 mounts of 15 threads make 152 frames/s. The 120 mounts start at 74 frames/s with cold caches, and take 36 GiB when those are warm.

## 120 mounts on separate machines

Version 0.7.0. 60 machines with two mounts each and 56 block servers, all of 4 cores, and three replicas of 8 cores with 9 million files.
The files share extents, the trash is off, and no scrubber runs. Plain TCP in the pattern of `stream` carries 34 GB/s. The host took 10 to 57% of
the leader's CPU time, and up to 61% of a block server's. Bandwidth is that of the block servers' interfaces, in both directions together.

| Load, beside library members | GB/s | Store operations/s | Median mutation of a mount |
|---|--:|--:|--:|
| `stream`, 22 s | 18.2 | 40,500 | 50 to 100 ms |
| `stream` alone, 20 s | 18.2 | 900 | 50 to 100 ms |
| `farm`, the last 16 s of 45 | 16.3, for 320 frames/s | 34,000 | 25 to 50 ms |

So these machines do not carry the studio's 25 GB/s. The library members make all but 900 of the operations beside `stream`, and all but 5,900 beside `farm`, whose mounts also have
137,000 cache hits/s. The cause of the gap to plain TCP is [not established](scale.md#the-third-cluster).

### Power loss

`farm` ran in an open loop at 180 frames/s, or 8.5 GB/s, beside library members: 14,500 store operations/s in all. One machine at a time was cut off and lost power,
and stayed off. The block server had its LUNs on a separate NBD server, with two standbys.

| Fault | The LUNs or the store are back within | Fewest frames in a second | Slowest frame |
|---|--:|--:|--:|
| None | | 152 | 6.3 s |
| A block server | 2.6 s | 169 | 7.9 s |
| Then the leader | 1.3 s | 28; the backlog ends within 15 s | 7.8 s |

No call failed, no mount was fenced, and every retained frame verified on another machine.
