# The speed of 0.8.0 on one machine

**Question.** Is any of the four workloads slower than at `2860cac` (0.6.0), plain or with the library?

`dce3053b` ran alternately with `2860cac`, `d0085f1` and MooseFS 3 in its default mode, by the [method](../docs/performance.md#method) of the manual: 32 otherwise idle cores, Linux 6.18, the array on tmpfs and the log on disk.
All systems ran the `arenafs-bench` of `dce3053b`. The order of the two versions was reversed in round 2. Each cell has rounds 1 to 3.

| Workload | Figure | Plain mount | 0.6.0, plain | With the library | 0.6.0, library | MooseFS | `d0085f1` |
|---|---|--:|--:|--:|--:|--:|--:|
| `farm` | frames/s | 141; 145; 136 | 150; 146; 131 | 158; 159; 165 | 186; 167; 177 | 92.9; 99.3; 107 | 85.8; 82.1; 78.3 |
|  | p99 ms | 335; 341; 345 | 309; 322; 348 | 325; 335; 318 | 288; 322; 306 | 534; 513; 460 | 460; 488; 498 |
|  | GB/s | 7.70; 7.88; 7.38 | 8.12; 7.92; 7.17 | 8.61; 8.63; 8.97 | 9.96; 9.08; 9.56 | 5.03; 5.44; 5.87 | 4.65; 4.41; 4.19 |
| `job-start` | jobs/s | 231; 245; 220 | 137; 207; 197 | 1,679; 1,204; 1,823 | 1,074; 1,048; 973 | 55.0; 88.3; 98.9 | 42.5; 36.9; 40.2 |
|  | p99 ms | 214; 196; 220 | 534; 218; 256 | 71; 86; 59 | 76; 92; 81 | 828; 425; 362 | 790; 923; 849 |
| `studio-farm` | frames/s | 20.0; 21.5; 21.0 | 7.0; 14.1; 13.9 | 63.6; 52.8; 57.8 | 63.6; 60.5; 63.7 | 20.3; 31.2; 31.6 |  |
|  | p99 ms | 1,950; 1,878; 1,828 | 4,579; 2,568; 2,781 | 665; 870; 706 | 633; 692; 633 | 2,027; 1,431; 1,365 |  |
| `studio-job-start` | jobs/s | 35.5; 36.7; 37.1 | 12.9; 17.9; 18.5 | 206; 176; 210 | 180; 180; 169 | 53.1; 88.0; 95.9 |  |
|  | p99 ms | 1,224; 1,173; 1,161 | 2,683; 2,127; 2,100 | 370; 352; 322 | 341; 341; 345 | 692; 429; 396 |  |

| Workload | Figure | Plain mount | 0.6.0, plain |
|---|---|--:|--:|
| `hot-directory` | creates/s | 3,030; 2,770; 2,935 | 3,121; 2,993; 3,199 |
|  | p99 ms | 19; 20; 19 | 22; 21; 20 |
| `stream` | GB/s: write | 7.05; 6.80; 7.07 | 7.26; 6.79; 7.20 |
|  | GB/s: cold read | 12.1; 11.6; 11.5 | 12.0; 10.8; 11.3 |
|  | GB/s: one stream, write | 1.63; 1.72; 1.44 | 1.58; 1.72; 1.92 |
|  | GB/s: one stream, cold read | 2.45; 2.35; 1.97 | 2.31; 2.11; 2.57 |

arenafs had no error, wrong byte or stale result. MooseFS had one error, in the first round of `job-start`.
Of about 4,750 CPU-seconds per run, the virtual CPUs waited for the host for 251, 11 and 8 s in the runs of the plain mounts and MooseFS, and for 17, 86 and 32 s in those of all the rest.

| Median, relative to 0.6.0 | Plain mount | With the library |
|---|--:|--:|
| `farm` | 0.97 | **0.90** |
| `job-start` | 1.17 | 1.60 |
| `studio-farm` | 1.51 | **0.91** |
| `studio-job-start` | 2.05 | 1.15 |

## What is still slower

- **`farm` with the library**, and the ranges do not overlap. It writes with `pwrite`, and sends 231 requests per frame instead of 166. The write log of 0.6.0 saved those requests and gained 6 to 13% here.
  It [cannot return](bug-library-splits-calls.md), because only the kernel can update its size and raise `IN_MODIFY` with the write.
- **`studio-farm` with the library**, where the ranges overlap. It sends 2,295 requests per frame instead of 1,986, because the kernel transfers all bytes of [a stream](preload-streams.md). 0.7.0 made 37 frames/s in [another series](cost-of-0.7.0.md).
- The plain `farm` is 3% lower, inside the old range. `hot-directory` is 6% lower, and lower in each round, with the same counts. The cause was not isolated. [Reply threads for all callers](reply-threads-for-all-callers.md) are a candidate:
  an earlier form of them cost that workload 10%.

### How much the forwarded calls explain

A later series built 0.6.0 a second time, with a library that forwards every write and every read at the file's offset, as correctness requires. It alternated with `e7dff18f`, which is 0.8.0 with new version numbers,
by the same method with runs of 4 s. No run had an error, a wrong byte or a stale result.

| Frames/s with the library | 0.6.0 | 0.6.0, forwarding | 0.8.0 |
|---|--:|--:|--:|
| `farm` | 168; 187; 182; 181 | 175; 175; 179; 176 | 166; 170; 161; 171 |
| `farm`, an earlier series | 182; 176; 176; 172 | | 159; 172; 171; 163 |
| `studio-farm` | 61.5; 62.9; 63.3; 63.8 | 37.6; 40.7; 41.3; 40.3 | 59.8; 60.5; 61.1; 63.0 |
| `studio-farm`, an earlier series | 62.4; 59.7; 62.2; 61.1 | | 57.4; 61.1; 58.8; 59.5 |

Forwarding costs `studio-farm` 36%, and the larger stdio calls regain all but 4%. In `farm` it explains 3 of 7%, and the rest is **not explained**.
It is not the reply threads: `5ea109be` made 168 (157 to 174) frames/s in seven rounds, and its parent 169 (164 to 175). `hot-directory` made 2,655 and 2,728 creates/s there, in overlapping ranges.

The plain studio workloads owe much of their gain to 0.7.0, which was not in this series. `d0085f1` did not run the studio workloads.
An earlier attempt at this comparison is not reported: the host withheld up to 36% of the CPU time, and the rates of both versions were 3 to 20 times lower.
