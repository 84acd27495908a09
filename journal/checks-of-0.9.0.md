# Checks and costs of 0.9.0

## On `7892e1e5`

One run each, on one machine, beside a run of CI.

| Check | Result |
|---|---|
| An independent recorder and checker, 120 s under two concurrent faults | No violation in 82,063 calls |
| The same with the library on half of the mounts, and block servers that lose power | No violation in 121,233 calls |
| 10,000 new simulation seeds, from 900,001 | Passed |
| `test_failed_path` with 120 mounts and the array on a disk: failed storage, stalled storage, a server cut off from the mounts | No failed call. The slowest frames took 0.61, 2.50 and 2.00 s |

[The sanitizers and outside suites](address-sanitizer-0.9.0.md) and [the soak](relaxed-tests.md#the-soak) ran on earlier commits.

## Speed

**The cost of this version's fixes is not established.** `e7dff18f`, which behaves as 0.8.0, alternated with later commits on 32 cores, with the array on tmpfs. The host withheld CPU time from most runs.

| Plain mount, `e7dff18f` against | `farm`, frames/s | `job-start`, jobs/s | Waits for the host per run |
|---|---|---|---|
| `db874ab6`, three rounds | 115, 134, 147 against 119, 119, 149 | 241, 231, 266 against 166, 193, 230 | 14, 7, 1 s against 34, 15, 1 s |
| `2c20a332`, medians of six | 65 against 62 | 71 against 66 | 125 to 212 s, so these show nothing |

The one undisturbed pair lost 14% in `job-start`. A profile then found two more system calls per GETATTR, which `64e1a3f0` removed. Another undisturbed pair, before that commit, had lost only 4%.

## Not independently tested

The fix of [a fenced `sync`](bug-fenced-sync-leaves-temporary-name.md), the raised [limit of name lookups](bug-thread-per-name-lookup.md), and the partial fix of [the ended stall](bug-slow-array-fails-close.md#long-disk-calls).
`ffe005c5`, which keeps a truncation behind its file's loss reports, was found by reading and has no test.

## A lead

In a run of CI on nine CPUs, the set-up of `preload/cache_mappings_stall_daemon` took over 14 minutes instead of under one, and the case then passed. Its programs waited in `vma_link` while `kcompactd` used a whole CPU,
probably to migrate pages of the shared cache, which have two million mappings there. The daemon copies blocks into those pages, so it might wait for such a migration too. That was not tested.
