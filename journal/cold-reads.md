# Reads when a round trip takes milliseconds

## Problem

At full size, cold `farm` waited 76% of the time for tiles, warm `farm` 44% for plates and frames, and a cold job 48 to 77% for 69 small reads in sequence.
The read path had been tuned on one machine, where a miss costs CPU time. Sixteen readers of one cold block sent 16 requests.

The warm runs of that series repeated the seeds of the cold ones, so their tiles were cached. With new seeds, 1 GiB of textures exceeds a mount's cache, and tiles take 21% of a warm frame.

## Method

`arenafs-read-benchmark` runs the production code in simulated time, and verifies every byte. Unless stated: 4 new mounts of 4 threads with 280 MB/s, 16 servers with 90 to 540 MB/s,
a round trip of 8 to 24 ms, and 10 s. It has no CPU cost, and a link serves its connections in turn, which a tunnel does not. *Off* is the same build, with the five
mechanisms of the first table disabled by a temporary patch.

## What each change gains

| Change | Pattern | Off | On |
|---|---|--:|--:|
| Concurrent misses share a request | `hot-file`: 4 threads read the same 64 MiB | 954 ms, 53 MiB per thread | 512 ms, 22 MiB |
| Readahead of 16 times the bytes read, up to 32 MiB | `plates` of 12 MiB, one thread | 89 ms | 55 ms |
| | `stdio`: the same in reads of 64 KiB | 157 ms | 80 ms |
| | `stream` of 768 MiB, one thread | 7.2 s | 4.4 s |
| Regions of 8 MiB are prefetched, and chunks use what blocks leave free | `tiles`: the wait for 64 | 562 ms, 5.7 MiB | 230 ms, 10.5 MiB |
| | `skewed-pages`: reads of 4 KiB | 9 ms, 77 KiB | 3 ms, 198 KiB |
| A small file's miss loads its neighbours | `modules`: 6 of a directory's 12 | 100 ms, 62 KiB | 45 ms, 142 KiB |

Each row has all five on, and names the one that its pattern exercises. The mean time of a cold `farm` frame, for three seeds:

| | All on | Off | Without regions | Without borrowed memory | Without deep readahead | Without merging |
|---|--:|--:|--:|--:|--:|--:|
| ms | 780 to 807 | 1,030 to 1,061 | 970 to 1,029 | 832 to 857 | 769 to 865 | 752 to 775 |

So `farm` gains from regions and memory alone. With four threads, deep readahead only fills a link that the other threads fill too. Without merging it is 3% faster, which was not explained.

## What it costs

| Pattern | Off | On |
|---|--:|--:|
| `farm` at a round trip of 5 ms | 601 to 658 ms, 30 to 34 MiB | 580 to 628 ms, 34 to 37 MiB |
| `farm` on links of 15%, at 6 ms, for 30 s | 3,840 to 4,120 ms | **4,114 to 4,267 ms** |
| `farm` with 32 threads, for 15 s: mean; slowest | 4.2 to 4.3 s; 11.0 to 14.5 s | 3.4 to 3.6 s; 7.2 to 8.1 s |
| `uniform`: 16 reads of 4 KiB in 3 GiB, for 60 s | 229 ms, 1,279 KiB | 220 ms, 1,503 KiB |
| `headers`: the first MiB of each file | 13 ms, 1,398 KiB | 15 ms, 1,515 KiB |
| `modules-sparse`: 1 file of 12, on an earlier build with 8 servers | 43 ms, 13 KiB | 43 ms, **134 KiB** |

The last row spends the initial credit of 16 MiB. Prefetching then stops until a sixth of the files are read.

On one machine the median latency stayed below 2.5 ms in all 9,200 samples of `farm` and `stream`, so deep readahead and regions are off there. Two clusters ran 160 frames at the same time, four times:
the mounts took 7.6 to 9.5 CPU seconds with the first version of this work, and 7.6 to 9.3 without. Rates on that shared machine varied by a factor of two, so they show nothing.

On 24 real clients, single runs of a build with the first version and other changes had 75 cold frames/s against 64, and 108 warm ones against 83 and 101.

## The decision to speculate

`LatencyEstimator` gives a miss a cost in bytes: the median latency of short reads, times the delivered rate. A region is fetched when its misses have cost as much as it does, as in ski rental.
Three versions were wrong:

| Version | Result | Remedy |
|---|---|---|
| Cost = median latency × 100 MB/s | Queues raised the latency, which justified more prefetching. `SlowServerLinkTest` fell from 116 frames to 40, and a saturated disk lost 11% | Latency counts up to three times its recent minimum, and not at all above 200 ms. A region needs five misses |
| Rate = bytes in flight / latency | Requests that waited at a slow server counted as throughput | Bytes delivered during the request |
| Regions are fetched at once, 250 ms of them at a time | On links of 15% and 40%, a frame took 20 to 44% longer than without. No factor in the cost avoided that without losing the gain elsewhere | They wait until the mount has no other bulk read in flight, and take 30 ms at a time |

A gate on the ratio of median and minimum latency was rejected on paper: the full-size links had a ratio of 5 at 14% utilization, because of steal.

Real machines then showed tile reads and queries queueing behind the mount's own readahead. It is now paced to 40 ms at the delivered rate, and at least 12 MiB.
The simulation shows no difference between that and no pacing, so the value rests on that observation. A request older than 150 ms does not count, and a waiting read requests more, so a slow server does not stall the rest of a file.

A limit in bytes for all prefetching left three small files in flight, and removed their gain (96 ms). They have their own limit of 32 requests.

## Extent maps

Stripes of 1 MiB give a frame more slices than come with its inode, and each handle fetched its own page of the map. Handles now share the first page, and readahead fetches it when it reaches the end of the inode's slices.
That saves one query per open; its time was not measured.

## Several paths

`hot-file --standbys --servers 4 --mounts 32 --threads 1`, mean seconds per seed. The links allow 1.7.

| A new read goes to a standby if | |
|---|---|
| It has won a race, as in 0.7.0 | 2.9, 3.1, 3.5, 3.9 |
| Also if its latency is below half of the owner's | 3.6, 4.4, 4.7: whole windows moved to one standby |
| **The same, multiplied by its pending reads** | 2.8, 2.8, 2.9, 3.1 |
| Both sides multiplied, without the factor of two | 2.3, 2.4, 2.4, 3.7 |

The last was not chosen, because it also moves reads on a saturated array, where a standby's read bypasses the page cache and involves the leader.

## Not done

- A cache of an eighth of the machine's memory instead of 1/32 gave 8% more cold frames in one run. That memory belongs to the renderers.
- A frame's read-back waits for the slowest of its servers. Only a second copy would help.
- Adjacent small files are still one request each.
