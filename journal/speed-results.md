# The comparisons with the peers

## The second comparison

The raw figures behind `docs/performance.md`, which gives the machine and the commands. arenafs is `faac979`, and the
baseline is `d0085f1`. A script called `compare.py`'s `measure_system` once per system and round, in the order arenafs, the
relay, MooseFS, direct MooseFS, the baseline and strict MooseFS. For lack of time, MooseFS ran the workloads other than `farm`
only in the mode that was faster in the first comparison, and GlusterFS and CephFS did not run. The array is a tmpfs.

| Workload | System | Rate in rounds 1, 2 and 3 | p99 ms | CPU s/GB |
|---|---|--:|--:|--:|
| `farm`, frames/s | arenafs | 147; 144; 139 | 312; 328; 322 | 2.74; 2.74; 2.78 |
| | baseline | 76.0; 74.2; 71.2 | 518; 518; 567 | 5.62; 5.66; 5.67 |
| | MooseFS | 102; 94.3; 95.2 | 488; 513; 508 | 4.48; 4.59; 4.64 |
| | MooseFS, direct | 79.0; 80.2; 76.6 | 811; 672; 844 | 4.98; 4.91; 5.04 |
| | MooseFS, strict | 45.6; 42.6; 34.6 | 861; 914; 1,083 | 7.13; 7.36; 7.90 |
| `job-start`, jobs/s | arenafs | 214; 214; 209 | 218; 218; 239 | |
| | baseline | 36.5; 38.5; 38.2 | 861; 861; 924 | |
| | MooseFS | 104; 88.8; 103 | 331; 421; 348 | |
| `hot-directory`, creates/s | arenafs | 3,365; 3,355; 3,441 | 16.6; 16.6; 16.8 | |
| | baseline | 983; 1,045; 995 | 50.0; 51.0; 50.5 | |
| | MooseFS | 4,170; 3,909; 4,201 | 13.3; 14.1; 13.1 | |
| `stream` `write`, GB/s | arenafs | 8.49; 8.49; 8.44 | 384; 385; 390 | 2.31; 2.31; 2.25 |
| | relay | 10.3; 10.4; 9.86 | 315; 318; 335 | 1.79; 1.80; 1.90 |
| | baseline | 5.19; 5.00; 5.10 | 632; 646; 632 | 3.54; 3.63; 3.55 |
| | MooseFS, direct | 6.70; 6.75; 6.47 | 496; 485; 503 | 3.79; 3.73; 3.91 |
| `stream` `read`, GB/s | arenafs | 12.6; 12.7; 12.8 | 263; 284; 269 | |
| | relay | 16.9; 16.6; 15.9 | 194; 199; 208 | |
| | baseline | 7.47; 7.33; 7.32 | 435; 446; 441 | |
| | MooseFS, direct | 8.21; 8.22; 7.79 | 398; 400; 415 | |
| `stream` `single_write`, GB/s | arenafs | 2.00; 1.89; 2.05 | 564; 570; 549 | |
| | relay | 2.18; 2.23; 2.08 | 519; 510; 526 | |
| | baseline | 1.35; 1.34; 1.29 | 811; 810; 833 | |
| | MooseFS, direct | 0.778; 0.739; 0.694 | 1,380; 1,452; 1,546 | |
| `stream` `single_read`, GB/s | arenafs | 2.19; 2.24; 2.31 | 501; 485; 471 | |
| | relay | 2.05; 1.86; 2.13 | 553; 596; 531 | |
| | baseline | 1.76; 1.73; 1.76 | 612; 630; 632 | |
| | MooseFS, direct | 1.04; 1.02; 1.01 | 1,028; 1,054; 1,066 | |

| Other figure | Rounds 1, 2 and 3 |
|---|---|
| CPU time that the host took | 0.3%; 0.7%; 1.4% |
| Serial syncs of the log's disk per second | 6,887; 8,586; 6,556 |
| `farm` on arenafs: GB/s, and busy cores | 7.92; 7.77; 7.58, and 22; 21; 21 |
| `playback --with-farm`: p99 in ms, and the frames/s of its `farm` | 37.5; 39.4; 29.8, and 124; 117; 122 |
| p99 of a publication in `job-start`, ms: arenafs, and MooseFS | 53.9; 49.3; 54.1, and 21.8; 24.4; 22.5 |

## Missed targets

**`farm`: 144 frames/s, against a minimum of 190 and a goal of 476.**

- Profile: a frame makes 564 requests and takes about 150 ms of CPU time. A woken thread waits 73 to 280 µs for its core,
  while a third of the cores are idle or waking (`farm-profile.md`).
- Attempts: cached directories gave 17% (`walk-origins.md`), and caching everything, which is unsafe, gives 17% more. None
  of the threading and data path variants in `farm-profile.md` and `threading.md` was both a clear gain and usable.
- Limit: a frame writes 20 MB and reads 34 MB. At the relay's rates that takes the machine 4.0 ms, which allows 250 frames/s
  with no small request at all. The goal is beyond that limit. The minimum is not: it is 76% of it, and arenafs has 58%.
- In a closed loop of 32 threads the p99 follows from the rate: the mean frame takes 222 ms, and the target is 254 ms.

**`job-start`: 214 jobs/s, against 1,028.**

- Profile, at 136 jobs/s under `perf`: 51% of the machine is idle, 37% runs the daemons and 12% the callers. Releasing
  the locks of wake-ups, where the inter-processor interrupts are charged, takes 15%. Spinning takes about 10%, and
  reading `/proc/PID/syscall` 2%.
- Attempts: `kernel-cache.md` and `walk-origins.md` cut a job from about 4,200 requests to 1,442.
- Limit: the machine served 220,000 to 370,000 requests/s in every mode. P2 through any pause needs one request in each of a job's 541
  path calls, and its files need 161 more. That allows about 440 jobs/s at the present 308,000 requests/s. Even `"all"`
  made only 413 to 671.

**Repeated `stat`: 20 to 46 µs, against 4 to 6.** One round trip on the caller's own core takes 10 to 13 µs (`threading.md`), and
`walk-origins.md` shows why a safe default needs one.

**`stream`: reads at 77% of the relay, and 25 GB/s.** The relay itself reaches 10.3 and 16.6 GB/s here. `data-copies.md` has the
profile and the attempts.

**`hot-directory`, durable mutations, `du` and `rm -rf`.** One operation of `hot-directory` makes three mutations, each
durable on two of three replicas that share one disk, and 27 requests. MooseFS syncs no metadata in its default mode.
`mutation-latency.md` and `leader-throughput.md` have the profiles and the attempts.

## The first comparison

arenafs is `c85f9a9`, and the
baseline is `d0085f1`. Three later commits (`cf943ee`, `7be151c`, `9c77c09`) fix the kernel's cache of directory entries
and two races, and were not measured.

A script called `compare.py`'s `measure_system` once per system and round, with the round as the seed. The order was
arenafs, the relay, the baseline, MooseFS, MooseFS with `DIRECT_IO=1` ("direct"), GlusterFS, CephFS and strict MooseFS.
The volume had 16 GiB, and 110 GiB were written to a tmpfs and freed beforehand. The array is a tmpfs throughout.

### Each round

Each cell has rounds 1, 2 and 3. CPU s/GB covers all phases of a workload; `job-start` and `hot-directory` move few bytes.

| Workload | System | Rate | p99 ms | CPU s/GB |
|---|---|--:|--:|--:|
| `farm`, frames/s | arenafs | 120; 103; 87.5 | 335; 412; 479 | 3.16; 3.31; 3.48 |
| | baseline | 76.3; 59.1; 65.5 | 513; 672; 620 | 5.50; 6.09; 5.75 |
| | MooseFS | 100; 82.6; 82.1 | 503; 573; 578 | 4.52; 4.91; 4.88 |
| | MooseFS, direct | 76.9; 75.3; 70.6 | 861; 713; 772 | 4.94; 4.93; 4.95 |
| | GlusterFS | 55.8; 53.7; 54.0 | 952; 990; 990 | 6.75; 6.98; 6.95 |
| | CephFS | 41.8; 31.4; 33.4 | 1,116; 1,417; 1,417 | 8.50; 9.88; 9.41 |
| | MooseFS, strict | 37.3; 33.2; 36.4 | 1,127; 1,232; 1,065 | 7.70; 8.40; 7.81 |
| `job-start`, jobs/s | arenafs | 84.3; 71.2; 66.2 | 503; 550; 567 | 388; 414; 426 |
| | baseline | 36.8; 21.1; 28.0 | 848; 1,445; 1,245 | 996; 1,440; 1,260 |
| | MooseFS | 97.2; 80.3; 85.6 | 381; 460; 421 | 277; 318; 299 |
| | MooseFS, direct | 82.2; 75.7; 77.8 | 429; 493; 474 | 327; 345; 339 |
| | GlusterFS | 60.0; 64.1; 66.2 | 573; 556; 545 | 621; 612; 593 |
| | CephFS | 30.1; 5.87; 27.6 | 1,161; 13,410; 1,253 | 1,280; 1,470; 1,320 |
| `hot-directory`, creates/s | arenafs | 1,779; 1,705; 1,616 | 34.6; 36.4; 40.2 | 733; 782; 804 |
| | baseline | 1,036; 785; 792 | 49.5; 62.3; 64.2 | 1,020; 1,310; 1,280 |
| | MooseFS | 4,206; 3,305; 3,514 | 12.8; 16.8; 15.3 | 384; 477; 450 |
| | MooseFS, direct | 3,404; 3,657; 3,469 | 30.4; 15.8; 15.9 | 495; 430; 443 |
| | GlusterFS | 2,136; 2,132; 2,241 | 32.9; 32.6; 32.6 | 614; 620; 576 |
| | CephFS | 468; 440; 445 | 131; 137; 129 | 2,080; 2,170; 2,140 |
| `stream` `write`, GB/s | arenafs | 8.40; 6.92; 7.40 | 392; 484; 441 | 2.33; 2.47; 2.29 |
| | relay | 10.4; 9.27; 8.64 | 315; 355; 381 | 1.81; 1.90; 1.83 |
| | baseline | 4.94; 4.62; 4.40 | 652; 700; 750 | 3.69; 3.71; 3.62 |
| | MooseFS | -; 4.83; 1.93 | -; 663; 1,663 | -; 5.95; 5.53 |
| | MooseFS, direct | 4.31; 5.72; 6.12 | 965; 564; 533 | 4.26; 4.30; 4.03 |
| `stream` `read`, GB/s | arenafs | 12.5; 10.7; 10.6 | 277; 310; 314 | |
| | relay | 16.8; 14.2; 13.2 | 190; 227; 247 | |
| | baseline | 7.00; 6.70; 6.61 | 459; 481; 489 | |
| | MooseFS | -; 1.65; 5.72 | -; 1,956; 563 | |
| | MooseFS, direct | 6.95; 6.65; 6.80 | 490; 483; 488 | |
| `stream` `single_write`, GB/s | arenafs | 1.63; 1.65; 1.49 | 662; 681; 729 | |
| | relay | 1.99; 1.99; 1.66 | 593; 549; 686 | |
| | baseline | 1.37; 1.23; 1.25 | 783; 876; 861 | |
| | MooseFS | -; 0.605; 0.638 | -; 1,775; 1,681 | |
| | MooseFS, direct | 0.675; 0.635; 0.696 | 1,591; 1,690; 1,542 | |
| `stream` `single_read`, GB/s | arenafs | 2.29; 2.09; 1.89 | 484; 530; 572 | |
| | relay | 1.74; 1.85; 1.63 | 656; 585; 670 | |
| | baseline | 1.84; 1.64; 1.60 | 596; 668; 690 | |
| | MooseFS | -; 0.698; 0.747 | -; 1,539; 1,438 | |
| | MooseFS, direct | 0.903; 0.889; 0.967 | 1,189; 1,208; 1,111 | |
| `playback --with-farm`, frames/s played | arenafs | 48.4; 48.4; 48.4 | 39.8; 33.9; 32.3 | 3.09; 3.11; 3.09 |
| Its `farm`, frames/s | arenafs | 84.1; 80.5; 86.0 | 556; 545; 550 | |

| Other figure | Rounds 1, 2 and 3 |
|---|---|
| Serial syncs of the log's disk per second | 6,136; 6,411; 4,665 |
| `farm` on arenafs, GB/s | 6.54; 5.61; 4.83 |
| `farm`, arenafs over MooseFS | 1.20; 1.25; 1.07 |
| `farm`, arenafs over the baseline | 1.57; 1.74; 1.34 |
| `stream` write, arenafs over the relay | 81%; 75%; 86% |
| `stream` read, arenafs over the relay | 74%; 75%; 80% |
| Dropped frames of 192 in `playback` | 0; 0; 0 |
| p99 of a publication in `job-start`, ms: arenafs | 62.6; 74.1; 75.7 |
| The same on MooseFS | 22.5; 28.0; 30.2 |
| GlusterFS, `job-start`: errors (the first of each round was ENOENT on a replaced file) | 1; 2; 2 |
| GlusterFS, `job-start`: stale results | 380; 451; 472 |
| GlusterFS, `hot-directory`: wrong bytes | 0; 4,096; 0 |

No other run had an error, a wrong byte or a stale result. `fault_latency.py` prints only medians and worst runs.

### What weakens these figures

- **The host became busy.** The virtual CPUs waited for it for 0.3% of their running time up to MooseFS's first round, and
  for 3% to 11% in the later intervals. `farm` on arenafs fell by 27% from round 1 to round 3, and on MooseFS by 18%.
- **MooseFS did not finish `stream` in round 1.** Its four workloads reached a timeout of 100 s, where they took 43 s in
  the other rounds. The cause is unknown. The script was killed before it had removed that cluster, so its tmpfs may
  have held memory during the later runs. Each of its other two runs had one phase below 2 GB/s.
- **The relay is slower than expected:** 9 and 14 GB/s, where `data-copies.md` began with 18 and 26. The ratios to the
  relay therefore describe this machine in this state, and may be lower on a faster one.
- **Runs last 4 s.** A thread of the slowest peers completes about five frames, so their p99 is coarse.

### Not measured

The run's time limit came before `stream` and `farm` with the array on a disk, and before `scrub_rates.py`.
