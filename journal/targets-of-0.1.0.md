# The targets of 0.1.0, and which were met

The workloads ran at `faac979`, the disk array and the scrubber at `90d3f27`. The figures of 0.3.2 are of `9074057`, against `fbe121d`.

## Goals

Ratios are of medians. The best peer is MooseFS with its default settings in each row.

| Workload | Goal | Measured | Result |
|---|---|---|---|
| `farm` | 5 times the best peer's frames/s, and at least twice | 1.51 times; 1.44 to 1.53 by round | Missed |
| | Half of its p99 | 0.63 | Missed |
| `stream`, all mounts | Write at 80% of the relay | 82%; 81% to 86% by round | Met |
| | Cold read at 80% of the relay | 77% | Missed |
| | 25 GB/s | 8.5 written and 12.7 read | Missed |
| The relay | 20 to 28 GB/s | 10.3 written and 16.6 read | Missed |
| `stream`, one stream | Write at 80% of the relay | 92% | Met |
| | Cold read at 80% of the relay | 109% | Met |
| `stream`, array on a disk | 80% of the disk | Writes at 158% of four `O_DIRECT` streams. Reads came from the page cache | Met for writes |
| `job-start` | 10 times the best peer | 2.1 times | Missed |
| `hot-directory` | Twice the best peer, with every create durable | 0.81 times | Missed |
| `playback` beside `farm` | No dropped frame | 0 of 576 | Met |
| `farm` with a mount paused or the leader killed | After 5 s, a p99 within twice the fault-free one | The slowest frame takes at most 0.98 times that p99 | Met |
| | No frame over 3 s | 0.83 s at most | Met |
| Repeated `stat` | From the kernel's cache, within 3 times a local file system | [Kernel cache](past-measurements.md#kernel-cache) | Missed by default; met with `kernel_cache = "all"` |
| Cold lookups | 300,000/s | [Metadata rates](../docs/metadata-rates.md) | Met |
| Durable mutations | 100,000/s | [Metadata rates](../docs/metadata-rates.md) | Missed |
| Ordinary programs | None slower than on the fastest strict peer | [Programs](../docs/programs.md) | Missed |

[The journal](speed-results.md#missed-targets) has the profile, the attempts and the limit for each miss.

## The first version, `d0085f1`, in the same run

| Workload | System | Rate | p99 ms | CPU s/GB |
|---|---|--:|--:|--:|
| `farm` | baseline | 74.2 (71.2) | 518 (567) | 5.66 (5.67) |
| `job-start` | baseline | 38.2 (36.5) | 861 (924) | |
| `hot-directory` | baseline | 995 (983) | 50.5 (51.0) | |

| `stream`, GB/s | Write | Cold read | One stream, write | One stream, cold read | CPU s/GB |
|---|--:|--:|--:|--:|--:|
| baseline | 5.10 (5.00) | 7.33 (7.32) | 1.34 (1.29) | 1.76 (1.73) | 3.55 (3.63) |

## Metadata rates

```sh
scripts/build.sh arenafs arenafs-bench arenafs-member-bench
sudo tests/member_bench/measure_rates.py --files 100000 --duration 2
```

Commit `da0d221` with the change of `8ef16c5`, against `0bfa638`, alternately, three runs of 2 s each over 100,000
files: median (range). One 32-core EPYC (Zen 3) virtual machine with Linux 6.18 ran the three replicas, the block
servers, a scrubber and all members, over loopback TCP. The three logs share one ext4 disk, with fsync on. **The array is a
tmpfs.** The host withheld CPU time in five of the six runs, up to 16%, which widens the ranges. No run had an error,
a wrong result or a fence.

| Load | Members × calls in flight | Target per second | Per second | Mutations | Cache hits/s, apart | Before |
|---|---|--:|--:|--:|--:|--:|
| Cold lookups | 64 × 32 | 300,000 | 378,000 (311,000 to 500,000) | 0% | 59,000 | 272,000 (271,000 to 371,000) |
| Durable mutations | 64 × 32 | 100,000 | 88,000 (71,000 to 108,000) | 100% | 0 | 60,000 (60,000 to 81,000) |
| Mix | 120 × 16 | 200,000 | 231,000 (152,000 to 234,000) | 22% | 26,000 | 100,000 (86,000 to 132,000) |
| Mix | 1,000 × 8 | 330,000 | 214,000 (163,000 to 224,000) | 21 to 23% | 23,000 | 69,000 (68,000 to 95,000) |

The medians of the lookups and of 120 members meet their targets. The mutations meet theirs only in the undisturbed
run, and 1,000 members miss theirs.

**Open loop.** At 40,000 operations/s of the mix from 120 members, the p99 is 4.0 ms against a target of 5, and the
median 0.43 ms. That is one run of 4 s of `da0d221` over 500,000 files, on the same machine type.

### Over 9 million files

```sh
sudo tests/member_bench/measure_rates.py --files 9000000 --extents unwritten --runs 3 --duration 2 --cases studio mix-120 mix-1000
```

Commit `1844365` on another such machine, with the scrubber paused: median (range) of three runs. 22% of the operations
are mutations. All three targets are missed at this size, where a random lookup [costs more](../docs/sizing.md#the-state-machine-alone).

| Load | Target | Measured | Cache hits/s, apart |
|---|--:|--:|--:|
| Mix, 120 members, per second | 200,000 | 122,000 (115,000 to 156,000) | 13,000 |
| Mix, 1,000 members, per second | 330,000 | 141,000 (138,000 to 149,000) | 16,000 |
| Open loop at 40,000/s, p99 in ms | 5 | 8.6 (6.4 to 38) | 4,500 |

## Scale

| Target | Result |
|---|---|
| 120 mounts run `farm` and `job-start` for 10 minutes over 9 million files, without an error or a fence | Met |
| 40,000 operations/s at a p99 of 5 ms, and a peak of 200,000/s | Missed with those mounts and files. Library members on one machine also miss both over 9 million files, and meet them over fewer |
| Frames/s of 120 mounts within 30% of 8 mounts | Met |
| An idle mount takes under 30 MiB and no measurable CPU | Met |
| A replica's memory, restart, catch-up and failover, and the scrubber's metadata comparison | Met |
| Snapshots add no stall above 100 ms | Met for a probe; the load's slowest call was 4 ms above it |
| The better of two state stores; memory and time at 1, 9 and 100 million files | Measured |
| A volume of 400 TB costs the same as a small one | Met |
| 1,000 members at 330,000 operations/s | Missed |
| 1,000 members through a stall, polling and overload | Met |
| 80% of linear bandwidth up to 8 block servers | Met |
| 25 GB/s and 40,000 operations/s together | Missed in bandwidth |
| 120 mounts survive faults at peak load, and pass the fault harness | Met |
