# Design of the benchmark

The benchmark must verify every byte at 25 GB/s while it shares 32 cores with the system under test, and
must be fair to file systems that promise less. Its workloads are frozen at the baseline.

## Content

A generator that computes each word (a multiply per 8 bytes) or a checksum per file was not measured: a
checksum cannot verify a tile at a random offset, and portable x86-64 has no 64-bit vector multiply.
The content is instead a fixed 4 KiB page XORed with a key per (file, version, page index).

On one core of a shared 32-core EPYC, with 16-byte vectors and a 512 KiB buffer at an unaligned offset,
it generates 37 to 65 GB/s and verifies 24 to 43 GB/s. The spread is other load on the machine. Combining
four vectors before the accumulating OR gave no gain that could be told from that noise.

Directly on a tmpfs with `huge=always`, `farm` with 32 threads reached 2,200 frames/s and 123 GB/s (one
run of 2 s), so the benchmark is five times faster than the target.

## Choices

- **The writing thread reads its frame back**, through another mount's path. A queue to the other mount's
  threads would add waiting time that belongs to no file system. The cost: a paused mount blocks frames
  of the others, hence `--exclude-reader`.
- **fsync before close.** arenafs is durable at close and the peers in default mode are not.
- **A stale result is counted, but its operation completes.** Failing it would lower the rate of the
  peers with one-second caches, and so flatter arenafs. At first ESTALE on a replaced package file was an
  error: GlusterFS in default mode then failed 1,038 jobs in 2 s and completed about 80.
- **Inputs appear by `link`, not `rename`.** Two machines may create the same input, and a rename would
  replace a file that the faster one is already reading.
- **`stream` runs in rounds** that fit an 8 GiB volume, so writes and cold reads never overlap. The tail
  of each round, in which few streams remain, lowers the figure for every system.

## A surprise

`hot-directory` made only 1,900 creates/s directly on that tmpfs. The likely cause is that each 4 KiB file
takes a zeroed 2 MiB page. Peers that store a local file per object pay the same, so their metadata rates
need a run with the array on a disk as well.
