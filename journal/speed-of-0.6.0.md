# Speed of 0.6.0

Measured at 80fa043, before the last changes of 0.6.0 to the write path and the preload library.
8 mounts of 4 threads shared one machine with 32 cores and Linux 6.18, with the array on a tmpfs. Each of three rounds ran:

```sh
bench/compare.py --repeats 1 --warmup 2 --duration 3 \
  --workload farm --workload job-start --workload studio-job-start --workload studio-farm \
  --arenafs 'plain build/release/arenafs' --preload 'lib build/release/arenafs' \
  --peer 'mfs PEER_MODE=default ../launchers/moosefs.sh'
```

## Goals

Ratios of the median rates to MooseFS in its default mode, which is neither coherent nor durable. No goal is met.

| Workload | Plain mount | Goal | With the preload library | Goal |
|---|--:|--:|--:|--:|
| `farm` | 1.31 | 2.5 | 1.64 | 5 |
| `studio-job-start` | 0.19 | 2 | 1.82 | 20 |
| `job-start` | 2.15 | | 11.7 | |
| `studio-farm` | 0.46 | | 1.97 | |

## Rounds

No run had a dropped frame, an error, a wrong byte or a stale result. The virtual CPUs waited for the host for
59, 17 and 191 s in rounds 1, 2 and 3, of about 150 s on 32 cores each. Round 3 has the lowest rates of arenafs.

| Workload | System | Round | Operations/s | GB/s | p50 ms | p99 ms | Longest stall, ms | CPU s/GB |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `farm` | Plain mount | 1 | 139 | 7.6 | 225 | 328 | 81.8 | 2.8 |
| `farm` | Plain mount | 2 | 135 | 7.41 | 232 | 345 | 97.9 | 2.69 |
| `farm` | Plain mount | 3 | 135 | 7.36 | 229 | 335 | 101 | 2.73 |
| `farm` | With the preload library | 1 | 169 | 9.17 | 184 | 306 | 93.4 | 2.42 |
| `farm` | With the preload library | 2 | 169 | 9.17 | 184 | 300 | 130 | 2.48 |
| `farm` | With the preload library | 3 | 154 | 8.35 | 198 | 362 | 110 | 2.49 |
| `farm` | MooseFS, default mode | 1 | 86.5 | 4.66 | 355 | 573 | 133 | 4.57 |
| `farm` | MooseFS, default mode | 2 | 105 | 5.71 | 297 | 469 | 107 | 4.27 |
| `farm` | MooseFS, default mode | 3 | 103 | 5.62 | 297 | 508 | 98.8 | 4.14 |
| `job-start` | Plain mount | 1 | 205 | 0.0992 | 142 | 229 | 135 | 203 |
| `job-start` | Plain mount | 2 | 189 | 0.0913 | 156 | 248 | 155 | 217 |
| `job-start` | Plain mount | 3 | 176 | 0.0852 | 172 | 274 | 161 | 228 |
| `job-start` | With the preload library | 1 | 1,039 | 0.501 | 30.1 | 68.1 | 75.8 | 39.9 |
| `job-start` | With the preload library | 2 | 1,030 | 0.496 | 30.1 | 72.3 | 75.6 | 40 |
| `job-start` | With the preload library | 3 | 588 | 0.284 | 52.6 | 104 | 90.6 | 55.8 |
| `job-start` | MooseFS, default mode | 1 | 75.8 | 0.0366 | 404 | 519 | 343 | 318 |
| `job-start` | MooseFS, default mode | 2 | 94.5 | 0.0456 | 328 | 366 | 303 | 273 |
| `job-start` | MooseFS, default mode | 3 | 88.1 | 0.0425 | 355 | 420 | 324 | 290 |
| `studio-job-start` | Plain mount | 1 | 17.6 | 0.0396 | 1,694 | 2,353 | 1,665 | 410 |
| `studio-job-start` | Plain mount | 2 | 18.4 | 0.0415 | 1,645 | 2,096 | 1,605 | 395 |
| `studio-job-start` | Plain mount | 3 | 12.4 | 0.028 | 2,498 | 2,848 | 2,392 | 506 |
| `studio-job-start` | With the preload library | 1 | 166 | 0.376 | 175 | 373 | 319 | 53.2 |
| `studio-job-start` | With the preload library | 2 | 176 | 0.398 | 165 | 355 | 297 | 50.8 |
| `studio-job-start` | With the preload library | 3 | 131 | 0.297 | 225 | 469 | 404 | 64 |
| `studio-job-start` | MooseFS, default mode | 1 | 79.8 | 0.18 | 389 | 511 | 407 | 73.4 |
| `studio-job-start` | MooseFS, default mode | 2 | 91.2 | 0.206 | 345 | 417 | 345 | 66.6 |
| `studio-job-start` | MooseFS, default mode | 3 | 91.5 | 0.207 | 338 | 429 | 354 | 65.7 |
| `studio-farm` | Plain mount | 1 | 13.1 | 0.865 | 2,217 | 3,305 | 2,071 | 20.6 |
| `studio-farm` | Plain mount | 2 | 13.8 | 0.908 | 2,088 | 2,670 | 1,952 | 19.3 |
| `studio-farm` | Plain mount | 3 | 11.1 | 0.751 | 2,473 | 3,480 | 2,308 | 21.6 |
| `studio-farm` | With the preload library | 1 | 55.9 | 3.69 | 529 | 720 | 578 | 5.83 |
| `studio-farm` | With the preload library | 2 | 62.4 | 4.16 | 484 | 639 | 416 | 5.52 |
| `studio-farm` | With the preload library | 3 | 46.6 | 3.11 | 665 | 795 | 627 | 6.46 |
| `studio-farm` | MooseFS, default mode | 1 | 27.1 | 1.75 | 1,010 | 1,678 | 639 | 10.5 |
| `studio-farm` | MooseFS, default mode | 2 | 28.4 | 1.84 | 1,020 | 1,504 | 533 | 10.4 |
| `studio-farm` | MooseFS, default mode | 3 | 29 | 1.88 | 980 | 1,519 | 561 | 10 |

## Profile

`farm` with the preload library at a369465: one run, at 192 frames/s. Shares of 32 cores:

- By process: idle 29%, mounts 37%, block servers 17%, benchmark 12%, metadata servers 4%.
- By symbol: `memmove` 11.5%, socket copies 8.6%, wake-ups and context switches 9.7%, checksums 5.3%.

## The figures of 0.5.0

Median (worst) of three alternating runs on plain mounts. They come from a separate measurement with a longer warm-up,
so they do not show whether the lower plain rates of 0.6.0 are a regression.

| Workload | 0.5.0 | 0.3.2 |
|---|--:|--:|
| `farm`, frames/s | 145 (142) | 142 (135) |
| `farm`, GB/s | 7.78 (7.63) | 7.62 (7.26) |
| `farm`, p99 ms | 322 (328) | 318 (348) |
| `job-start`, jobs/s | 208 (203) | 198 (182) |

These runs had 6 s of warm-up, so that the trash was full. Without a trash, `farm` made 145 (139) frames/s.
Job starts of users who do not own their inputs are far slower: `studio-job-start` makes about 20 jobs/s, against
46 to 94 on MooseFS ([journal](studio-workloads.md)).

## Two later series

Both have the same machine type and layout, and runs of 3 s. The cells are the three rounds. In the first round of the first table and the last of the second,
the virtual CPUs waited for the host for over 100 s.

| Plain mount, alternating | 0.5.0 | `eddf977` |
|---|--:|--:|
| `farm`, frames/s | 77.5, 100, 131 | 80.3, 108, 137 |
| `job-start`, jobs/s | 86.4, 145, 184 | 92.8, 178, 197 |

They show no regression, and are too noisy to show a gain.

| `613c9b8`, after 4 s of warm-up | Plain mount | With the library | MooseFS, default mode |
|---|--:|--:|--:|
| `farm`, frames/s | 145, 145, 106 | 195, 193, 131 | 105, 112, 84.2 |
| `hot-directory`, creates/s | 2,868, 3,002, 2,075 | 2,935, 3,055, 2,049 | 2,571, 76 with 32 errors, 2,799 |
