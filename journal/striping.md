# Striping, and placement by rates

## Problem

With 120 mounts and 96 block servers, two servers served every read of a job start, because one mount had written all packages into its two grants. In `farm`, the busiest
server's link was at 99% and the median at 37%. Slow servers got as many bytes as fast ones. [placement.md](placement.md) has the earlier design.

## Design

| Question | Choice | Not chosen |
|---|---|---|
| Length of an extent | The leader advises it with each grant: 1 MiB from 16 servers, if the extents of a full volume fit into a third of the metadata limit | A constant. 400 TB in extents of 1 MiB take 50 GiB of state. With 16 GiB of memory the studio therefore keeps 16 MiB, and gets 8 MiB with 32 GiB |
| Large files | The length grows to 1/32 of the offset, which adds at most 128 extents to a file | One length. The limits of 32,768 slices per step would apply from 32 GiB |
| Grants | Up to 16 per mount, as many as the unused arenas allow for all members, and 2,048 in all. The last bound limits the rows that `choose_arena` visits | A batch in one mutation. Concurrent mutations take the same time, and a grant's epoch stays its log index. The steady rate of acquisitions depends on the bytes, not on the number of grants |
| More servers than grants | A grant is replaced after 0 to 127 extents | A fixed number. All grants of a mount then ended together, and the leader heard no rates before the first GiB |
| The next extent | The grant with the highest product of its age in extents and the leader's rate, over the square of the estimated duration. At most two stripes wait for a server, unless its latency needs more | The shortest duration alone. A slow writer would put every extent on one server |
| Rates | Mounts report read and write latencies with `AcquireGrant`. The leader averages them, and puts the result into the command and the reply | Write latencies alone, see below |
| Commits | One per 16 MiB or seal, [at the end of a write](bug-commit-splits-write.md) | One per durable extent. A close would wait for the commit in progress |
| A failed extent | Only its data is sent again | Also all later extents, which are now on other servers |

Compaction needed no change: it selects slices below 1 MiB, and writes through the same uploader.

## Results

**Separate machines**, 24 clients and 19 servers, single runs of `farm`. The second build also has the prefetch of small files, which `farm` does not read.

| | Before (`f992c7bb`) | With striping (`621efb19`) |
|---|--:|--:|
| Cold, frames/s | 75 | 92 |
| Warm, frames/s | 108 | 116 and 109 |
| The slowest 1% of warm frames | 1.9 s | 1.45 s |
| 32 threads, frames/s | 123 | 121 |

**Simulation**, one seed each, so differences below 5 points mean little. 16 servers have 45 to 270 MB/s in each direction, 2.7 GB/s in all, and so do 20 mounts together. A round trip takes 5 ms.
Four threads per mount write a frame of 1 to 40 MB, read it back and delete it. The figure is the written share of the links in the second 5 s. The variants were switches in a development build, and the workload is not in the repository.

| Grants, extent length, and choice | Share | The slowest 1% of frames |
|---|--:|--:|
| 2 to 4, 16 MiB, in turn: near the earlier design | 61% | 3.5 s |
| 6, 16 MiB, by estimate and rates | 55% | 4.7 s |
| 6, 4 MiB, by estimate and rates | 68% | 2.6 s |
| 6, 1 MiB, by rates | 60% | 2.8 s |
| 6, 1 MiB, by estimate | 62% | 2.9 s |
| 6, 1 MiB, by estimate and rates | 65% | 2.5 s |
| The same with the squares of the rates | 68% | 2.3 s |
| 6, 1 MiB, by estimate and rates, with two stripes per server | 72% | 2.6 s |
| The same with 16 grants | 69% | 2.4 s |

With a read of a popular file of 12 MiB in each frame, and inputs that were written to an idle array, the first variant made 21, 6 and 5 frames/s in three periods, and stripes by estimate and rates made 26, 35 and 48.

**With a full trash** (12 mounts, LUNs of 32 arenas of 16 MiB, the squares of the rates), a purge frees each LUN in the proportions of the earlier writes, and the unused tenth collects on the slow servers.

| The trash leaves a tenth unused | Share in the periods after it has filled |
|---|--:|
| No trash | 68% |
| Of the volume, with four times the grants | 25 to 34% |
| Also of the LUNs above the median rate, with four times the grants | 37 to 40% |
| Also of the LUNs above the median rate | 46 to 53%, before the condition of 5 s was added |

That second reserve was removed before the release, because it [purged entries that the trash must keep](bug-slow-lun-purges-trash.md). Its removal costs a tenth of the frames beside a full trash.

## Costs

- Up to 16 times the extents and flushes. The scrubber's queue of 65,536 new extents covers fewer bytes.
- A move away from a server that was only attested to be off withholds more arenas, because more have a grant.

## What stands in the way

- The leader learns the rates only under load, and forgets them within minutes. Inputs that were written to an idle array lie evenly, so the slowest server bounds their cold reads. Nothing moves them later.
- A full trash costs over a quarter of the rate on so uneven servers, because the fast ones have the least room.

## Wrong guesses

- **That write latencies show a slow server.** With popular inputs, the slowest link was saturated only by reads. It kept taking writes, and the slowest frames took 14 s.
- **That more grants help when the arenas are partly full.** They took every arena of the fast servers, so the further grants were on slow ones (the table above).
- **That a new grant should be used first.** The second file of a mount then needed a new connection.
