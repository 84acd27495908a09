# What the fixes up to 0.9.1 cost

All runs used 32 otherwise idle cores, the array on tmpfs and the log on disk, by the [method](../docs/performance.md#method) of the manual. No run had an error, a wrong byte or a stale result.

## 0.9.0 beside 0.8.0

[The earlier attempt](checks-of-0.9.0.md#speed) was too disturbed, and suggested that `job-start` had lost 4 to 14%. It has not. The virtual CPUs waited for the host for 1 to 24 of about 930 CPU-seconds per run.

| Per second, rounds 1 to 4 | 0.8.0, plain | 0.9.0, plain | 0.8.0, library | 0.9.0, library |
|---|---|---|---|---|
| `farm` | 132; 145; 141; 139 | 140; 142; 143; 137 | 152; 178; 175; 177 | 170; 172; 171; 175 |
| `job-start` | 184; 230; 215; 208 | 221; 217; 218; 203 | 1,493; 1,846; 1,676; 1,648 | 1,758; 1,756; 1,614; 1,647 |
| `studio-job-start` | 33.7; 35.3; 33.9; 35.5 | 35.4; 34.2; 36.3; 35.1 | 202; 225; 217; 198 | 213; 206; 204; 215 |

## 0.9.1 beside `2860cac` (0.6.0)

`7af0c106` has the source of 0.9.1. **Only round 3 is undisturbed:** of about 4,000 CPU-seconds per run, the virtual CPUs waited for 1,519, 221 and 20 s with 0.6.0, and for 855, 31 and 51 s with 0.9.1 and MooseFS.

| Per second, rounds 1 to 3 | 0.6.0, plain | 0.9.1, plain | 0.6.0, library | 0.9.1, library | MooseFS |
|---|---|---|---|---|---|
| `farm` | 130; 80; 148 | 62; 110; 141 | 161; 172; 159 | 118; 158; 166 | 70; 108; 106 |
| `job-start` | 57; 135; 205 | 115; 192; 231 | 910; 1,102; 1,023 | 1,320; 1,679; 1,811 | 70; 98; 102 |
| `studio-farm` | 13.0; 13.8; 13.1 | 15.0; 20.5; 21.3 | 16.6; 46.7; 54.7 | 47.8; 64.7; 62.2 | 14.8; 32.4; 31.7 |
| `studio-job-start` | 8.7; 15.7; 17.8 | 18.0; 29.5; 34.9 | 166; 160; 171 | 201; 245; 224 | 59; 101; 97 |
| `hot-directory` | 1,619; 2,840; 3,142 | 2,053; 2,965; 2,888 | | | |
| `stream`, GB/s written | 5.6; 6.1; 6.8 | 5.1; 7.5; 7.0 | | | |

Round 3 is within 8% of the manual's figures for 0.8.0, or above them. This series is too noisy to confirm or refute the [7% that `farm` lost with the library](speed-of-0.8.0.md#how-much-the-forwarded-calls-explain).
The plain `farm` made only 110 frames/s in the quiet second round. It was the first workload after a disturbed run, but I did not confirm that as the cause.

| Slowest frame in s, rounds 1 to 3 | 0.6.0 | 0.9.1 |
|---|---|---|
| No fault | 0.32; 0.26; 0.21 | 0.18; 0.17; 0.17 |
| A mount paused | 0.26; 0.19; 0.18 | 0.21; 0.18; 0.16 |
| The leader killed | 0.96; 0.84; 0.98 | 0.97; 1.09; 0.89 |
| A block server killed | 1.2; 3.1; 3.4 | 1.5; 1.7; 1.3 |
| A block server paused | 3.1; 3.7; 2.8 | 2.9; 2.7; 2.7 |

The first three rows are from `bench/fault_latency.py`, and the others from `bench/failover.py --mounts 16 --link-mbit 5000`. After the kill, the rate recovered in 12 to 19 s with 0.6.0, and at once with 0.9.1.

## Costs that these workloads do not show

| Fix | Cost |
|---|---|
| [The extended quarantine](bug-array-without-persistence.md) | A repeated `scsi` reset after an election (J52), and `nvme` arenas that stay withheld after two restarts (J46) |
| [No fence just after a replica's start](bug-slow-link-fence.md) | A dead mount keeps its locks for 12 s instead of 6 after a restart of all replicas |
| [Restricted namespaces](bug-restart-removes-namespace-restrictions.md) | Their services need a restart after a daemon's crash |
| [No inherited table](bug-fork-inherits-table.md) | With the library, `fork` can wait for 3 s while the daemon is paused |
