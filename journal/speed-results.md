# The comparison after the speed work

The raw figures behind `docs/performance.md`, which gives the machine and the commands. arenafs is `c85f9a9`, and the
baseline is `d0085f1`. Three later commits (`cf943ee`, `7be151c`, `9c77c09`) fix the kernel's cache of directory entries
and two races, and were not measured.

A script called `compare.py`'s `measure_system` once per system and round, with the round as the seed. The order was
arenafs, the relay, the baseline, MooseFS, MooseFS with `DIRECT_IO=1` ("direct"), GlusterFS, CephFS and strict MooseFS.
The volume had 16 GiB, and 110 GiB were written to a tmpfs and freed beforehand. The array is a tmpfs throughout.

## Each round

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

## What weakens these figures

- **The host became busy.** The virtual CPUs waited for it for 0.3% of their running time up to MooseFS's first round, and
  for 3% to 11% in the later intervals. `farm` on arenafs fell by 27% from round 1 to round 3, and on MooseFS by 18%.
- **MooseFS did not finish `stream` in round 1.** Its four workloads reached a timeout of 100 s, where they took 43 s in
  the other rounds. The cause is unknown. The script was killed before it had removed that cluster, so its tmpfs may
  have held memory during the later runs. Each of its other two runs had one phase below 2 GB/s.
- **The relay is slower than expected:** 9 and 14 GB/s, where `data-copies.md` began with 18 and 26. The ratios to the
  relay therefore describe this machine in this state, and may be lower on a faster one.
- **Runs last 4 s.** A thread of the slowest peers completes about five frames, so their p99 is coarse.

## Not measured

The run's time limit came before `stream` and `farm` with the array on a disk, and before `scrub_rates.py`.
