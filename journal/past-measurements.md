# Past measurements from the manual

These runs stood in the manual until 0.9.0. They are of earlier versions, or of a machine that ran other jobs, and were not repeated.

## Recovery times

`scripts/test-long.sh -k tests/faults`. The figures are the range over two or three runs, on one 32-core EPYC virtual machine with other
work running (load average 50 to 110), loopback TCP, and the logs and LUN files on ext4. The load is at most
24 frames/s of 20 to 200 KB, except for the two rows marked "peak": a closed loop of 1 to 40 MB frames. A stall is the
longest time without a completed frame. A limit is enforced by the test.

| Fault | Mounts | Measure | Seconds | Limit |
|---|---|---|---|---|
| One mount paused for 10 s | 8 | Fence confirmed | 5.9 to 6.2 | 7 |
| | | Slowest frame of the other mounts | 0.88 to 1.12 | 1.25 |
| | | Rejoined after waking | 0.02 to 0.21 | |
| One mount cut off from the store, both ways or one way | 3 | Waiting call fails | 5.5 to 6.0 | 6.1 |
| | | Fence confirmed | 5.7 to 6.6 | |
| | | Recovered after the partition | 0.03 to 0.11 | |
| One mount cut off from the array | 3 | `fsync` fails; `read` fails (two runs) | 60.00; 60.00 to 60.05 | 60.1 |
| Leader killed five times, peak | 8 | Stall of any one mount | 1.3 to 1.6 | 2 |
| Block servers killed and restarted, peak | 8 | Stall of any one mount | 0.8 to 1.2 | |
| Leader paused for 1, 5, 10 or 30 s | 120 | Stall | 1.2 to 2.0 | |
| Leader's disk stalled for those times | 120 | Stall | 0.2 to 0.8 | |
| All replicas paused for those times | 120 | First mutation afterwards | 0.02 to 1.0 | |
| All replicas' disks stalled for those times | 120 | First mutation afterwards | 0.01 to 0.09 | |
| Requests of 60 mounts to the store delayed by 10 or 30 s | 120 | All 60 have made a mutation afterwards | 1.4 to 4.7 | |
| | | Slowest frame of the other mounts | 0.5 to 2.0 | |
| 40 mounts killed together | 120 | All fences confirmed | 65.7 | |
| | | Slowest frame of the other mounts | 0.3 | |
| A replica restarts with a damaged directory and a log of a few seconds (two runs) | 3 | Recovered | 0.09 to 0.24 | |

Only the mounts that lost their lease or the array, or were killed, returned errors. That includes every mount when
all replicas were paused for 5 s or longer. None of these runs fenced a mount that was not paused, cut off or killed.

The audit runs `farm` and the history recorder on nine virtual machines: three metadata servers, two block servers,
and four clients with two mounts each. Its faults are power losses of all machines, which drop unsynced writes, power
losses of each kind of server, full and one-way partitions, slow disks, packet loss and pauses.
[The journal](audit.md) has the results and limits of such runs, and the version that each tested.

## Backup and restore

2.1 million files of one extent each, from `arenafs-member-bench populate --extents unwritten`, with all servers and the
backup on one disk. The build was `-O1` and other jobs kept the 32-core machine at a load average near 100, so the times
are upper bounds. `create` ran three times, and the others once.

| | Time | Peak memory |
|---|---|---|
| `backup create`, 347 MB | 4.4 to 4.7 s | 15 MiB |
| `backup verify` | 11.3 s | 716 MiB |
| `backup restore`, of which 6.2 s wait for leases | 9.7 s | 733 MiB |
| From there until `cluster up` returns, with two empty replicas | 8.6 s | |

Every replica encodes the state for its digest, as in a scrub pass. At 2,000 mutations per second, that raised their
median latency during a backup from 5 or 6 ms to 10 or 11 ms. The longest took 61 ms with a backup and 87 ms without.

## Consensus

`raft_benchmark` runs three replicas on loopback with 200-byte commands and no state machine. These are
ranges of three runs on a 32-core virtual machine, with all logs on its one local disk and fsync on.
Other jobs kept its load average near 100.

| Load | All replicas up | One replica down |
|---|---|---|
| 1 command in flight, median latency | 0.64 to 0.75 ms | 1.4 to 2.4 ms |
| 1,024 commands in flight, per second | 129,000 to 141,000 | 154,000 to 190,000 |
| 256 reads in flight, per second | 1.3 to 1.6 million | not measured |

## Quotas

```sh
build/release/metadata_benchmark --files 1000000 --no-restore --depth 7 [--quota]
sudo bench/compare.py --size 8G --duration 6 --warmup 2 --workload farm --arenafs 'arenafs build/release/arenafs'
```

Median and range of three alternating runs on a 32-core virtual machine that ran nothing else. Files lie 7 levels
deep in `metadata_benchmark`. `farm` has 8 mounts and its array on a tmpfs, and its quota was set after `cluster up`.

| | A build without totals | With totals | With a quota on the root |
|---|---|---|---|
| Create, µs | 2.37 (2.23 to 2.48) | 2.57 (2.51 to 2.59) | 3.71 (3.32 to 3.79) |
| Commit, µs | 2.75 (2.61 to 2.87) | 2.99 (2.94 to 3.03) | 3.28 (2.96 to 3.37) |
| Memory per file, bytes | 393 | 393 | 393 |
| `farm`, frames/s | 110 (109 to 115) | | 115 (104 to 116) |
| `farm`, p99 in ms | 425 (366 to 484) | | 385 (373 to 417) |

`du` of a directory with 2.1 million inodes takes 10 to 20 ms, including the start of the program.

## Kernel cache

`bench/kernel_cache.py --duration 3`. Version 0.1.0, on a virtual machine with 32 AMD EPYC cores and Linux 6.18, 8 mounts of 4 threads, array on tmpfs, log on
disk, callers as root. Median (worst) of three alternating runs. The `stat` passes through six directories of the
mount, of which only the root is an origin, and is a hit in the daemon's cache or the kernel's. Each change follows 2.5 s
of that `stat` on another mount. [Performance](../docs/performance.md) has the workloads beside the peers.

| | Local disk | `"none"` | `"directories"` |
|---|--:|--:|--:|
| Repeated `stat`, present, µs | 1.90 (1.91) | 151 (165) | 45.7 (49.1) |
| Repeated `stat`, absent, µs | 1.36 (1.43) | 152 (172) | 20.3 (22.4) |
| `job-start`, jobs/s | | 45.2 (41.4) | 183 (170) |
| Publication in `job-start`, p99 ms | | 59 (65) | 47 (48) |
| `farm`, frames/s | | 86.3 (82.6) | 121 (97.0) |
| `chmod` of the file: the writer, ms | | 4.8 (5.6) | 5.1 (5.6) |
| Rename of its directory: the writer, ms | | 4.1 (4.2) | 3.4 (7.5) |
| Rename of its directory: the reader's slowest `stat`, ms | | 2.5 (4.2) | 12 (13) |

The last row depends on how much of the entry's timeout remains, and can reach all of it.

## Scrubbing

`bench/scrub_rates.py --disk-dir /var/tmp --stored-gib 2 --duration 6`. Version 0.1.0, on a machine of the type in [Performance](../docs/performance.md), with 4 mounts and the array on a disk. Each figure
is the median of three runs, with the range. The device rates are single runs.

| Measure | Result |
|---|---|
| Pass at the default cap, on an idle array | 1.44 GB/s (1.44 to 1.45), with 0.37 s of the cluster's CPU time per GB |
| Pass without a cap | 3.56 GB/s (3.42 to 3.59) |
| The device, with `O_DIRECT`: one stream; four | 2.98; 2.73 GB/s |
| p99 of `farm`: scrubbing paused; during a pass | 315 ms (300 to 385); 300 ms (300 to 319) |
| Frames/s of `farm`: paused; during a pass | 79.5 (72.7 to 80.2); 79.3 (77.3 to 79.7) |

Under `farm` this array is busy, so its pass slows to 32 MiB/s. On an idle tmpfs, an earlier commit reached 24 GB/s without
a cap. [The journal](scrubber.md#yielding-to-the-farm) has the variants.

## Metadata rates

"This version" is 0.7.0, by the [method](../docs/metadata-rates.md#results) of the manual. The baseline is `5520ea3`, and the two took
turns. Each cell lists every run. No run had an error, a wrong result or a fence. Cache hits, about a tenth more, are not counted.
22 to 26% of the operations are mutations.

| 500,000 files, uniform keys, runs of 5 s | This version | Baseline |
|---|--:|--:|
| 1,000 members with 8 calls in flight, operations/s | 184,000; 180,000; 160,000 | 154,000; 121,000; 141,000 |
| Their p99 in ms | 147; 131; 156 | 229; 309; 236 |
| 120 members, open loop at 40,000 calls/s: median in ms | 0.28; 0.32; 0.30 | 0.30; 0.28; 0.31 |
| Their p99 in ms | 3.1; 3.2; 2.8 | 3.6; 4.6; 5.9 |
| The leader's cores | 2.3; 2.3; 2.3 | 7.0; 6.9; 7.1 |

| 9 million files, runs of 10 to 16 s | This version | Baseline | Target |
|---|--:|--:|--:|
| 1,000 members, half of the lookups in 1% of the files, operations/s | 172,000; 153,000 | Not measured | 500,000, and at least 330,000 |
| 40,000 calls/s while checkpoints are written: p99 in ms | 10.9; 10.2 | 8.6; 8.8 | 2 |
| Their longest call in ms | 37; 131 | 36; 104 | 50 |
| The leader's cores | 2.7; 3.0 | 6.8; 6.6 | 3 |
| The leader is killed at 70% of the peak: longest call, with its queueing | 2.3 s | Not measured | 1 s |
| The p99 is back within twice its earlier value after | 7 s | | 3 s |
| The killed replica has restarted after | 24 s | | |

| With 1,000 members | Result |
|---|---|
| They poll one directory, 3,000 calls/s in total, beside 4 writers (three runs on the same machine type) | The writers make 1,050 to 1,390 creates/s and as many removes, with a p99 of 3.3 to 4.5 ms |
| All replicas are paused for 10 s at 10,000 calls/s (one run, shared machine) | Calls fail once the leases lapse. No fence, and the rate is back within 2 s |
| 64,000 lookups or 16,000 mutations in flight (one run each, shared machine) | No fence, error or election |
