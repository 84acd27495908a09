# Speed of 0.1.0

On `farm`, the main job, version 0.1.0 delivers 144 frames/s, or 7.8 GB/s. That is 1.5 times the fastest peer, MooseFS in a
mode that is neither coherent nor durable, and 3.4 times the fastest peer that is durable at `close`.
arenafs streams and starts jobs faster than MooseFS, and is slower on
creates in one directory.

## Method

- Default settings, so with the scrubber running. The chart's baseline is the [first version](baseline.md).
- A KVM virtual machine with 32 AMD EPYC cores, 125 GiB and Linux 6.18.44, with nothing else running. All processes
  share it, and all data crosses loopback TCP. 75 GiB of its memory were touched once beforehand.
- **The array is a tmpfs.** The metadata is on an ext4 virtual disk.
- 8 mounts of 4 threads. The systems alternate, each on a new cluster, for three rounds of 4 s after 1 s of warm-up.
  Every file gets an `fsync`, and every byte is verified. See [Benchmarks](../docs/benchmark.md).
- The host has other tenants, which took up to 1.4% of the CPU time. Compare rates only within this page.
  [The journal](speed-results.md) has every round.

```sh
sudo bench/compare.py --limits --warmup 1 --duration 4 --json result.json \
  --workload farm --workload job-start --workload hot-directory --workload stream \
  --arenafs 'arenafs build/release/arenafs' --arenafs 'baseline ../baseline/build/release/arenafs' \
  --peer 'MooseFS PEER_MODE=default ../launchers/moosefs.sh'   # And one --peer for each other
bench/plot_comparison.py result.json --output chart.png
sudo bench/compare.py --warmup 1 --duration 4 --workload 'playback --with-farm' --arenafs 'arenafs build/release/arenafs'
sudo bench/fault_latency.py --repeats 1
```

| Limit | Median (worst run) |
|---|---|
| The relay: FUSE, checksums, TCP and a file, with no metadata | 10.3 (9.86) GB/s written, 16.6 (15.9) GB/s read |
| The log's disk: serial 4 KiB writes with `fdatasync` | 6,887 (6,556) per second |

## Results

Median (worst run). CPU s/GB covers all phases of a workload, and includes the benchmark's own time.

| Workload | System | Rate | p99 ms | CPU s/GB |
|---|---|--:|--:|--:|
| `farm`, frames/s | arenafs | 144 (139) | 322 (328) | 2.74 (2.78) |
| | MooseFS | 95.2 (94.3) | 508 (513) | 4.59 (4.64) |
| | MooseFS, direct | 79.0 (76.6) | 811 (844) | 4.98 (5.04) |
| | MooseFS, strict | 42.6 (34.6) | 914 (1,083) | 7.36 (7.90) |
| `job-start`, jobs/s | arenafs | 214 (209) | 218 (239) | |
| | MooseFS | 103 (88.8) | 348 (421) | |
| `hot-directory`, creates/s | arenafs | 3,365 (3,355) | 16.6 (16.8) | |
| | MooseFS | 4,170 (3,909) | 13.3 (14.1) | |

`farm` and `job-start` reread their inputs, so their rates include cache hits. `stream` reads only new data. These are
the medians per operation on arenafs, from the mounts' metrics. They include the publications, listings and cleanup.

| | Calls with a path | FUSE requests | Hits in the mount's metadata cache | Queries that reach the store | Mutations | MB read | MB fetched from the array |
|---|--:|--:|--:|--:|--:|--:|--:|
| A frame | 120 | 564 | 438 | 15.5 | 4.4 | 34.5 | 30.1 |
| A job | 541 | 1,442 | 1,359 | 46.8 | 0.59 | 0.48 | 0.14 |
| A create | 2.7 | 27 | 11.9 | 2.0 | 3.0 | 0.004 | 0.008 |

Neither `farm` nor `job-start` lists the directories of its inputs. Walks through listed directories
[cost more](../docs/kernel-cache.md#origins).

`stream`, in GB/s:

| System | Write | Cold read | One stream, write | One stream, cold read | CPU s/GB |
|---|--:|--:|--:|--:|--:|
| arenafs | 8.49 (8.44) | 12.7 (12.6) | 2.00 (1.89) | 2.24 (2.19) | 2.31 (2.31) |
| relay | 10.3 (9.86) | 16.6 (15.9) | 2.18 (2.08) | 2.05 (1.86) | 1.80 (1.90) |
| MooseFS, direct | 6.70 (6.47) | 8.21 (7.79) | 0.739 (0.694) | 1.02 (1.01) | 3.79 (3.91) |

- No system had an error, a wrong byte or a stale result.
- On this tmpfs, each small file of MooseFS takes a 2 MiB page, which may slow its `hot-directory`.

`playback --with-farm` plays two sequences at 24 frames/s. It dropped no frame in three runs, with a p99 of
37.5 (39.4) ms, while `farm` made 122 (117) frames/s.

### Array on a disk

A separate run on another machine of this type, with `--disk-dir /var/tmp --duration 3` and no peer.
Four `O_DIRECT` streams write that disk at 2.14 (1.81) GB/s. Both systems write through the page cache, and read from it.

| System | `farm`, frames/s | Its p99, ms | `stream` write, GB/s | Read, GB/s |
|---|--:|--:|--:|--:|
| arenafs | 97 (94) | 529 (545) | 3.38 (2.91) | 12.0 (11.3) |
| relay | | | 3.00 (2.88) | 16.1 (15.2) |

### Latency during faults

`farm` in an open loop at 60 frames/s, half of its peak in that run, with default timers. The figures are from one run, in ms, for the seven mounts
that are never paused. None had an error.

| Fault | Worst p99 of a mount | Slowest frame | Slowest frame from 5 s after the fault |
|---|--:|--:|--:|
| None | 208 | 225 | 219 |
| A mount paused for 10 s | 196 | 200 | 194 |
| The leader killed | 764 | 833 | 204 |

## Peers

The guarantees follow from each peer's configuration and design; no peer was crash-tested. Strict mode disables a peer's
unsafe caches and enables its synchronous writes. "Direct" is the default mode with `DIRECT_IO=1`, which bypasses the
client's page cache. arenafs writes its metadata to three replicas; each peer here keeps one copy.

| System | `farm` frames/s | Coherent metadata | Metadata durable when acknowledged | Data durable at `close` |
|---|--:|---|---|---|
| arenafs | 144 (139) | Yes | Yes | Yes |
| MooseFS 3 | 95.2 (94.3) | No | No | No |
| MooseFS 3, direct | 79.0 (76.6) | No | No | No |
| MooseFS 3, strict | 42.6 (34.6) | No: stale entries were seen under load | Yes | Yes |
| GlusterFS 10 | 54.0 (53.7) ‡ | No | No | No |
| GlusterFS 10, strict | 8.18 (8.17) † | Except for renames across bricks | No | Yes |
| CephFS 16 | 33.4 (31.4) ‡ | While no daemon crashes | No | No |
| CephFS 16, strict | 20.4 (8.86) † | Yes | Yes | Yes |

† From the [baseline's run](baseline.md), on another machine of this type, where strict MooseFS had 29.2.
‡ From an [earlier comparison](speed-results.md#the-first-comparison), where MooseFS had 82.6.

## Ordinary programs

Against the fastest peer in strict mode, MooseFS, arenafs is faster on `git clone`, a build, `rsync`, `tar`, `find` and
Python's imports. It is slower on `du` (1.3 times) and `rm -rf` (2.0).

```sh
sudo bench/compare_programs.py --size 2G --repeats 3 --arenafs 'arenafs build/release/arenafs' \
  --peer 'MooseFS PEER_MODE=strict ../launchers/moosefs.sh'   # And one --peer for each other
```

Version 0.1.0 with default settings, on a virtual machine with 32 AMD EPYC cores and Linux 6.18 that ran nothing else.
The array is a tmpfs, and the metadata is on a disk. The tree has 203 entries. See [Benchmarks](../docs/benchmark.md#ordinary-programs)
for the programs and their checks, and [Performance](../docs/performance.md) for the peers.

Milliseconds: median (worst) of three alternating runs. GlusterFS and CephFS have one run, on another machine of this type.

| Program | Local disk | arenafs | MooseFS 3 | GlusterFS 10 | CephFS 16 |
|---|--:|--:|--:|--:|--:|
| `git clone` | 161 (162) | 762 (818) | 1,453 (1,560) | 4,521 | 2,157 |
| C++ build, `-j8` | 93 (98) | 238 (247) | 429 (432) | 942 | 529 |
| `rsync -aAXH` | 72 (72) | 1,050 (1,170) | 1,411 (1,435) | 3,516 | 2,640 |
| `rsync` of ACLs | 29 (30) | 62 (63) | Loses the ACL | Fails | Fails |
| `tar -x` | 11 (13) | 721 (793) | 1,051 (1,107) | 1,613 | 1,419 |
| `find`, cold | 3 (4) | 7 (8) | 11 (11) | 47 | 14 |
| `du`, cold | 4 (5) | 21 (26) | 16 (21) | 300 | 66 |
| Python imports, cold | 24 (31) | 107 (108) | 333 (345) | 1,219 | 330 |
| `rm -rf` | 23 (28) | 230 (232) | 114 (117) | 398 | 1,028 |

The local disk's times are those of its page cache. The peers were mounted with no ACL option.

A serial program waits for each mutation to be durable on three replicas, and each peer keeps one copy. `rm -rf` makes
one mutation per entry, `tar` five per file and `rsync` six. `rm -rf` also recalls the entries from the mounts that
have read them. Programs that work in parallel share the syncs of the log. [The journal](mutation-latency.md)
has the profile.
