# What the fixes of 0.7.0 cost

`2860cac` (0.6.0) and `c98eed2` ran alternately on one otherwise idle machine with 32 cores and Linux 6.18, by the [method](../docs/performance.md#method) of the manual, with the array on tmpfs.
`c98eed2` has the changes of the library, the failover, `sync` and the limits. The later fixes of space, restarts, overlays and dropped data are not in it. No run had an error, a wrong byte or a stale result.

| Per second, rounds 1 to 3 | 0.6.0, plain | `c98eed2`, plain | 0.6.0, library | `c98eed2`, library |
|---|---|---|---|---|
| `farm` frames | 79.8, 49.7, 117.6 | 124.9, 135.7, 143.2 | 118.3, 153.9, 180.1 | 151.8, 76.6, 165.2 |
| `job-start` jobs | 175.3, 50.6, 167.3 | 122.2, 197.4, 205.1 | 511.7, 727.9, 1,101 | 971.1, 839.4, 966.1 |
| `studio-farm` frames | 6.9, 13.0, 14.0 | 10.2, 8.4, 16.3 | 57.9, 55.4, 62.7 | 21.1, 38.1, 37.1 |
| `studio-job-start` jobs | 16.7, 18.2, 12.9 | 12.5, 24.2, 25.7 | 178.3, 100.4, 188.4 | 134.0, 149.6, 145.2 |

The virtual CPUs waited for the host for 160, 223 and 45 s in the rounds of 0.6.0, and for 224, 117 and 18 s in the others, of about 3,500 CPU-seconds each. That explains more of the spread than the code does.

- **`studio-farm` with the library lost about a third**, and the ranges do not overlap. It uses `fread` and `fwrite`, which the library [no longer serves](bug-library-splits-calls.md). The estimate was 20 to 30%.
- `studio-job-start` with the library probably lost a fifth. Its ranges overlap.
- The plain `farm` was faster in every round, but two rounds of 0.6.0 were disturbed, so no gain is claimed.

The library's column in [the earlier series](speed-of-0.7.0.md) predates these fixes. The commits that it and [the audit](audit-of-0.7.0.md) name were combined into one.
