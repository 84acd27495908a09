# Speed of 0.7.0

Measured at `9b5fd7b`. [Performance](../docs/performance.md) has the method and the medians. [The previous entry](speed-of-0.6.0.md) has those of 0.6.0.

## Goals

Ratios of the median rates to MooseFS in its default mode.

| Workload | Plain mount | Goal | With the library | Goal | Plain mount against `5520ea3` |
|---|--:|--:|--:|--:|--:|
| `farm` | 1.23 | 2.5 | 1.62 | 5 | 0.98 |
| `job-start` | 1.94 |  | 11.93 |  | 1.00 |
| `studio-farm` | 0.57 | 2.5 | 2.15 | 5 |  |
| `studio-job-start` | 0.27 | 2 | 2.05 | 20 |  |
| `hot-directory` | 0.78 | 1.2 | 0.72 |  |  |

Every goal is missed. On both workloads that `5520ea3` ran, its range overlaps that of the plain mount.
No build without `0a01221` (reply threads on a busy machine) was run, so these rounds do not show the gain or loss of that change.

## Rounds

Operations/s and p99 in ms; for `stream`, GB/s of its four phases.

| Workload | System | Round 1 | Round 2 | Round 3 |
|---|---|--:|--:|--:|
| `farm` | Plain mount | 119; 385 | 119; 404 | 135; 348 |
| `farm` | With the library | 176; 309 | 152; 328 | 157; 328 |
| `farm` | MooseFS | 105; 488 | 92.9; 550 | 96.5; 503 |
| `farm` | `5520ea3` | 136; 328 | 118; 392 | 121; 381 |
| `farm` | `d0085f1` | 78.1; 524 | 74.7; 584 | 78.7; 508 |
| `farm` | Plain, no trash | 108; 442 | 140; 335 | 132; 355 |
| `job-start` | Plain mount | 170; 283 | 158; 306 | 192; 243 |
| `job-start` | With the library | 1,199; 71.6 | 1,004; 97.5 | 1,048; 73.8 |
| `job-start` | MooseFS | 89.4; 408 | 82.4; 451 | 87.8; 429 |
| `job-start` | `5520ea3` | 196; 239 | 153; 348 | 169; 291 |
| `job-start` | `d0085f1` | 39.2; 852 | 39.2; 879 | 39.2; 861 |
| `studio-farm` | Plain mount | 16.0; 2,293 | 9.91; 3,513 | 15.3; 2,423 |
| `studio-farm` | With the library | 59.8; 626 | 57.0; 672 | 58.1; 678 |
| `studio-farm` | MooseFS | 30.5; 1,445 | 21.4; 1,913 | 27.0; 1,564 |
| `studio-job-start` | Plain mount | 27.4; 1,686 | 16.3; 2,602 | 24.6; 2,452 |
| `studio-job-start` | With the library | 193; 303 | 184; 309 | 180; 331 |
| `studio-job-start` | MooseFS | 94.4; 429 | 72.9; 562 | 89.7; 442 |
| `hot-directory` | Plain mount | 2,585; 27.0 | 3,140; 18.9 | 3,127; 18.1 |
| `hot-directory` | With the library | 2,616; 24.2 | 3,127; 18.9 | 2,902; 21.9 |
| `hot-directory` | MooseFS | 3,304; 16.8 | 4,024; 13.9 | 4,089; 13.4 |
| `stream` | Plain mount | 5.96; 9.82; 1.59; 1.68 | 7.33; 11.7; 1.76; 2.12 | 6.91; 11.6; 1.72; 2.02 |
| `stream` | With the library | 6; 10.0; 2.63; 3.12 | 6.85; 11.3; 2.88; 3.59 | 6.44; 10.8; 2.65; 3.08 |
| `stream` | MooseFS | 4.83; 5.23; 0.66; 0.7 | 5.81; 6.68; 0.7; 0.75 | 5.74; 6.41; 0.72; 0.81 |

Each round had two parts. The table gives the seconds for which the 32 virtual CPUs waited for the host, in total, and the duration of the part.
Round 2 had the longest wait, 3.6% of the CPUs' time, and the lowest rates on both studio workloads for the plain mount and MooseFS.

| Part | Round 1 | Round 2 | Round 3 |
|---|--:|--:|--:|
| The farms and the job starts | 64.0 in 180 | 215 in 188 | 102 in 188 |
| `stream`, `hot-directory` and the programs | 42.3 in 85.7 | 0.94 in 80.5 | 2.80 in 81.5 |

## The later change of the allocator

`bc8aec0` followed those rounds. It ran alternately with `82f57e1` on another machine, with Linux 7.3, a tmpfs and a soak on 4 of its 32 cores. Median (worst) of three runs of 3 s:

| | Before | After |
|---|--:|--:|
| `farm`, frames/s | 77.6 (68.5) | 90.0 (77.4) |
| `stream`, write and cold read, GB/s | 5.98 (3.66), 9.93 (9.27) | 6.29 (5.14), 9.90 (9.09) |

The ranges overlap, so this shows no loss, and no gain either.
