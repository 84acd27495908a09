# The scrubber

## Where checksums are computed

A pass reads 400 TB. If the data crosses the network, the scrubber's link and CPU bound the pass.

Both variants ran alternately on two clusters with 3 GiB on tmpfs, over loopback, at a load average of 140 to 146.
The CPU time is that of all processes of the cluster. The second variant is the commit "Compute scrub checksums in the
scrubber, for a measurement".

| Checksums in | Uncapped GB/s | CPU s/GB, uncapped | CPU s/GB at 1.5 GB/s |
|---|---|---|---|
| The block server | 9.2, 8.9, 10.6 | 0.19, 0.18, 0.20 | 0.26, 0.27, 0.24 |
| The scrubber | 3.4, 3.7, 3.3 | 0.48, 0.51, 0.53 | 0.64, 0.72, 0.63 |

The block server won: 2.7 times the rate at 37% of the CPU time. By the format, a reply has 16 bytes per 64 KiB and up
to 8 KiB around the table. The scrubber still decides, against the root checksum, so the server needs to know nothing
about files. What this loses is a test of the network path, which every reader performs anyway.

The server has a second, `O_DIRECT` descriptor. `POSIX_FADV_DONTNEED` before a buffered read would also reach the
medium, but would evict the plates and textures that the farm is reading. That was not measured.

## Where the metadata is checked

`check_invariants()` takes 17 s at 9 million files, which is three membership leases. Making each check incremental
would have meant a second copy of every invariant. Instead one log entry makes every replica open a copy-on-write
snapshot, and the checker pulls it one 512 KiB chunk per request: with the data from a follower, and only the digest
from the others. No replica runs a background task for it, and an abandoned snapshot expires after 10 s. The cost is a
second copy of the metadata in the scrubber. The whole path has not been timed at 9 million files.

## Repair

The first sketch had two operations: free a leaked range, and take an arena's grant to discard. They became one.
`ClaimOrphans` grants exactly the proposed ranges, and releasing a grant already returns its ranges to the free map
after the block server's confirmation. So repair adds one validation and no new way for space to change hands.

Two variants are kept as mutants. Accepting unreferenced space once its grant is 32 log entries old took a paused
writer's uncommitted data, and its close failed. Skipping the validation freed every extent of a committed file.

A hole under a referenced extent is not proof of loss: the extent may have been freed and discarded since the
snapshot, and some file systems store zeros as holes. `fsck` therefore reads such an extent, and then asks the leader
whether it is still referenced.

Freed space is normally written again within seconds, and a hole costs a page fault or a block allocation then. So a
busy volume discards only the arenas that a whole pass has left idle. This rule was reasoned, not measured.

## Progress

- A cursor that chased new extents would not end while the farm writes faster than the cap. Each extent has its commit
  index (8 bytes), and a pass skips those after its own start.
- `scrub run` from address zero would discard days of progress, and repeated runs would never reach the high addresses.
  A new pass starts at the old cursor and wraps around.
- LUNs have no stored owner. The leader divides the unfinished ones among the live scrubbers at each request, and a cursor
  advances by compare-and-set. A change of the division repeats at most one batch per LUN.
- The queue of new extents is in the leader's memory. A stored one would add a row to every commit, and at 25 GB/s of
  traffic the budget covers only a few percent of it anyway.

## Yielding to the farm

On a 2 GB/s disk the default cap took three quarters of the bandwidth. `bench/scrub_rates.py --disk-dir` with 4 mounts, on a
quiet 32-core virtual machine; each figure is the change of `farm`'s p99 in one run of two 6 s pairs.

| Variant | Change of the p99 |
|---|---|
| A fixed cap | +107%, +59%, +98% |
| Each LUN that is 25% busy slows to 16 MiB/s per job (`9e44956`, replaced by `abea109`) | +54%, +73%, +53% |
| Any LUN that is 5% busy slows everything, discards included, to 32 MiB/s | -12%, +10%, 0% |

The first two ran alternately. The third ran on another machine of that type, whose disk gave 3.3 GB/s.

Pacing each LUN was a wrong guess. Eight LUNs shared the disk, so few reached the threshold, and sixteen lower bounds added
up to 270 MB/s. The scrubber cannot know which LUNs share hardware, so it treats the array as one.

A rate proportional to the farm's traffic was considered, and gives no bound on the pass time. The slowed rate instead
follows the stored bytes: it is the default cap at 400 TB, where that is 6% of the studio's array. The cost is that a busy
small volume verifies few of its new frames until it is idle.
