# Baseline

The baseline is commit `d0085f1` ("Replace the default logger without a name conflict"), the first that runs the
main job. Later versions are measured against it. The current figures are in `docs/performance.md`.

## Method

- A KVM virtual machine with 32 AMD EPYC cores, 125 GiB and Linux 6.18, with nothing else running. Its host has
  other tenants. All traffic crosses loopback TCP.
- **The array is a tmpfs** with `huge=always`. The metadata is on an ext4 virtual disk, where a synchronous 4 KiB
  write takes 0.36 ms. GlusterFS keeps its metadata in its bricks, so on the tmpfs.
- The first touch of a page is slow on this machine, so 110 GiB were written to a tmpfs and freed beforehand.
- 8 mounts of 4 threads. In each of three rounds, every system in turn got a new cluster and ran `farm` for 6 s.
- libfuse 3.18 for arenafs. CephFS 16.2.15 (`ceph-fuse`), GlusterFS 10.3 and MooseFS 3.0.117 from Debian 12.

```sh
bench/compare.py --size 8G --duration 6 \
  --arenafs 'baseline ../baseline/build/release/arenafs' --arenafs 'later build/release/arenafs' \
  --peer 'cephfs-strict PEER_MODE=strict ../launchers/cephfs.sh' \
  --peer 'moosefs-direct PEER_MODE=default DIRECT_IO=1 ../launchers/moosefs.sh'  # One --peer per row.
```

The launchers are not part of this repository. `docs/performance.md` says what each mode guarantees.

## Results

Median (worst run). No system returned an error, a wrong byte or a stale result.

| System | Frames/s | GB/s | p50 ms | p99 ms | CPU s/GB |
|---|--:|--:|--:|--:|--:|
| **arenafs `d0085f1`** | **61.9 (50.6)** | 3.40 (2.76) | 493 (614) | 757 (844) | 6.49 (6.68) |
| arenafs `8737799` | 71.7 (70.6) | 3.90 (3.84) | 429 (438) | 602 (602) | 4.42 (4.70) |
| CephFS, strict | 20.4 (8.86) | 1.17 (0.51) | 1,403 (2,988) | 2,449 (5,344) | 15.6 (25.6) |
| CephFS, default | 33.6 (31.9) | 1.87 (1.78) | 905 (933) | 1,308 (1,403) | 10.1 (10.9) |
| GlusterFS, strict | 8.18 (8.17) | 0.46 (0.45) | 3,610 (3,646) | 4,311 (4,376) | 40.8 (41.1) |
| GlusterFS, default | 47.4 (42.6) | 2.62 (2.31) | 639 (706) | 1,051 (1,208) | 7.94 (8.16) |
| MooseFS, strict | 29.2 (28.6) | 1.60 (1.59) | 1,030 (1,041) | 1,403 (1,417) | 9.48 (9.55) |
| MooseFS, default | 75.6 (72.6) | 4.17 (3.95) | 400 (417) | 757 (870) | 5.53 (5.67) |
| MooseFS, default, `DIRECT_IO=1` | 71.9 (68.4) | 3.89 (3.70) | 425 (429) | 795 (844) | 5.39 (5.69) |

The baseline has 0.82 times the frames/s of the best peer, and 2.1 times those of the best peer in strict mode.

The cores waited 258 s for the host during this comparison, against 5,462 s of CPU time. That may explain the worst
runs of the baseline and of strict CephFS. A frame takes seconds on the slowest peers, so each of their threads
completes only a few in 6 s, and their figures are coarse.
