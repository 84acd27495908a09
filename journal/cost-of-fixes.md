# What the fixes cost

## 0.2.0

`bench/compare.py --repeats 1 --warmup 1 --duration 4` ran alternately on `fbe121d` and `780d6aa`, three times each, on an idle
32-core EPYC virtual machine with Linux 6.18.44 and the array on a tmpfs. No run had an error, a wrong byte or a stale result.

| Workload | `fbe121d` | `780d6aa` | Ratio of medians |
|---|---|---|--:|
| `farm`, frames/s | 142, 150, 151 | 147, 145, 147 | 0.98 |
| `job-start`, jobs/s | 216, 211, 217 | 212, 211, 213 | 0.98 |
| `hot-directory`, creates/s | 3,407, 3,437, 3,543 | 2,962, 3,000, 3,108 | 0.87 |
| `stream`, GB/s written | 8.43, 8.76, 8.91 | 8.49, 8.75, 8.33 | 0.97 |
| `stream`, GB/s read | 13.1, 13.5, 14.0 | 13.5, 12.9, 12.9 | 0.96 |
| One stream, GB/s written | 2.02, 1.94, 2.05 | 1.80, 1.81, 1.87 | 0.90 |
| One stream, GB/s read | 2.33, 2.29, 2.13 | 2.21, 2.15, 2.00 | 0.94 |

The fixes were not timed one by one. `hot-directory` had already fallen to 0.91 at `385a169`, probably because each commit
[waits for the watermark](bug-majority-rollback.md). The [keyed checksum](../docs/formats.md#extents) is the likely cost of one stream.

On a block server that was limited to 50 MB/s and kept busy, an independent test by a model measured 31 to 34 sequential `mkdir` calls/s,
against 170 to 238 for `fbe121d`. The machine's load average was near 150. To try: answer a raise as pending after about 5 ms if
every replica holds its entries.

## 0.3.0

The same command on a machine of the same type, at `6f2291a`. No run had an error, a wrong byte or a stale result. There was no separate
warm-up run, so the first run of `fbe121d` met cold memory.

| Workload | `fbe121d` | `6f2291a` | Ratio of medians |
|---|---|---|--:|
| `farm`, frames/s | 115, 142, 135 | 139, 132, 136 | 1.01 |
| `job-start`, jobs/s | 208, 206, 208 | 198, 195, 202 | 0.95 |
| `hot-directory`, creates/s | 3,225, 3,264, 3,180 | 2,680, 2,583, 2,663 | 0.83 |
| `stream`, GB/s written | 3.77, 8.06, 8.17 | 7.80, 8.23, 8.41 | 1.02 |
| `stream`, GB/s read | 12.8, 11.2, 12.6 | 11.9, 12.0, 12.6 | 0.95 |
| One stream, GB/s written | 1.86, 1.78, 1.77 | 1.96, 1.81, 1.79 | 1.02 |
| One stream, GB/s read | 2.23, 1.96, 1.99 | 2.28, 1.99, 2.11 | 1.06 |

Only `job-start` and `hot-directory` differ by more than their spread.

The same at `878bcb1`, which still had the [lease on a size](bug-stale-kernel-size.md), after one warm-up run of each commit. No run had an error, a wrong byte or a stale result.

| Workload | `fbe121d` | `878bcb1` | Ratio of medians |
|---|---|---|--:|
| `farm`, frames/s | 146, 149, 151 | 143, 146, 141 | 0.96 |
| `job-start`, jobs/s | 214, 212, 216 | 197, 204, 197 | 0.92 |
| `hot-directory`, creates/s | 3,423, 3,505, 3,394 | 2,733, 2,827, 2,691 | 0.80 |
| `stream`, GB/s written | 8.44, 8.52, 8.34 | 8.40, 8.11, 8.05 | 0.96 |
| `stream`, GB/s read | 13.4, 12.9, 13.1 | 12.6, 12.8, 12.3 | 0.96 |
| One stream, GB/s written | 1.92, 1.96, 1.93 | 1.98, 1.97, 1.94 | 1.02 |
| One stream, GB/s read | 2.22, 2.20, 2.29 | 2.14, 2.18, 2.20 | 0.98 |

These workloads miss one cost, which an independent test by a model measured on a loaded machine: after a local `truncate` of a closed file (in that test a `chown`, which is now exempt), each `stat` that sees another
mount's append takes 4 ms instead of 0.6 ms, until the kernel forgets the inode ([the refresh of its size](bug-stat-beside-truncation.md)).

The same at `23eadd9` (0.3.1), without warm-up runs. The host was contended in the first pair: its virtual CPUs waited for 37 s and 17 s, against at most 5 s later.
That lowers the medians of `fbe121d` most. No run had an error, a wrong byte or a stale result.

| Workload | `fbe121d` | `23eadd9` | Ratio of medians |
|---|---|---|--:|
| `farm`, frames/s | 101, 142, 134 | 128, 142, 131 | 0.98 |
| `job-start`, jobs/s | 124, 192, 212 | 172, 193, 191 | 0.99 |
| `hot-directory`, creates/s | 2,795, 3,373, 3,418 | 2,182, 2,528, 2,641 | 0.75 |
| `stream`, GB/s written | 5.96, 8.31, 9.11 | 8.76, 7.88, 7.91 | 0.95 |
| `stream`, GB/s read | 13.5, 12.6, 13.6 | 13.1, 11.5, 10.8 | 0.85 |
| One stream, GB/s written | 1.91, 2.15, 1.91 | 1.94, 1.68, 1.68 | 0.88 |
| One stream, GB/s read | 2.11, 2.50, 2.05 | 2.31, 1.98, 2.08 | 0.99 |

An independent test, by a model, measured the cost of N206's extra log entry with log syncs of 10 ms: writing small files in turn takes 35% longer.

The same at `9074057` (0.3.2), without warm-up runs. No run had an error, a wrong byte or a stale result.

| Workload | `fbe121d` | `9074057` | Ratio of medians |
|---|---|---|--:|
| `farm`, frames/s | 114, 144, 141 | 128, 139, 136 | 0.96 |
| `farm`, GB/s | 6.18, 7.72, 7.58 | 6.94, 7.47, 7.34 | 0.97 |
| `farm`, p99 ms | 513, 306, 322 | 362, 318, 328 | 1.02 |
| `job-start`, jobs/s | 211, 203, 190 | 191, 195, 195 | 0.96 |
| `hot-directory`, creates/s | 3,318, 3,246, 2,882 | 2,590, 2,622, 2,686 | 0.81 |
| `stream`, all mounts, GB/s written | 5.7, 8.7, 7.99 | 7.89, 8.24, 7.57 | 0.99 |
| `stream`, all mounts, GB/s read | 12.6, 13.2, 12.3 | 12.3, 12.7, 12.0 | 0.98 |
| `stream`, one stream, GB/s written | 1.91, 1.96, 1.82 | 2.03, 1.98, 1.99 | 1.04 |
| `stream`, one stream, GB/s read | 2.38, 2.23, 2.08 | 2.37, 2.27, 2.33 | 1.04 |
