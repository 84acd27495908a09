# Caching tiles and plates

## Problem

A `farm` frame reads 64 tiles from 1 GiB of textures, and one of 85 plates, both with a Zipf distribution. With an LRU
cache of 64 KiB blocks in a quarter of the memory limit, a tile read took 555 µs on average, against about 130 µs for a
request that the daemon answers from memory. Plates were never cached. Meanwhile most of the write budget was unused.

## Options

| Option | Estimate |
|---|---|
| Segmented LRU for the blocks | Hits rise from about 55% to 63%. Plates stay uncached |
| Checksum blocks of 16 KiB | Halves the bytes of a miss, but a miss costs wake-ups, not bytes. Tables grow fourfold |
| Plates in the block cache | Every frame that is read once would evict tiles |
| **A second cache of 1 MiB chunks, admitted by frequency, in idle write memory** | About 73% of tiles and half of the plates |

Only the last was built. A tile miss and a streamed chunk each cost one request, so one count per chunk ranks both.

- A streamed chunk is kept on its second read, since it has been fetched anyway. Short reads fetch their whole chunk
  on the fifth miss, when they have cost as much as that fetch. If it fails, they read only their own range, so damage
  elsewhere in the chunk does not affect them.
- A chunk replaces the least recently used one only with more than twice its count, so uniform reads cause little
  turnover. Counts are halved after 32 reads per chunk of capacity.
- The capacity follows the peak usage of writes and readahead over 5 to 10 s. Following the current usage would
  refetch the cache after every frame.

## Results

8 mounts of 4 threads, array on tmpfs, 32 cores shared with other work.

| | Without | With |
|---|--:|--:|
| Mean time of a tile read, one run each | 555 µs | 209 µs |
| `farm` frames/s, three alternating runs of 2 s each, sorted; 10 cores busy elsewhere | 68, 73, 98 | 78, 82, 116 |

The peak resident size of a mount in `farm` is 390 MiB, under a limit of 512. `stream` reads each byte once, so it
gets no hits. The counters `client.chunk_cache_hit`, `client.data_cache_hit` and `client.array_read` separate hits from
requests to the array.

## Readahead

Sixteen idle handles could hold the whole readahead budget, after which no reader got any. Handles now share it
equally, and one that has been idle for 0.2 s loses its pieces when the others are short. Discarding them
unconditionally would make a slow reader fetch everything several times.

A first version read whole chunks until the budget was exhausted, then dropped the rest of the chunk and fetched it
again for the next read. It now checks for room first.

The depth rose from 4 to 8 MiB. In two series, `stream` reads had 12.8 and 13.3 GB/s with 8 MiB, 11.4 and 12.5 with
2 MiB, and between 8.9 and 13.3 with 4 MiB, so the gain is within the noise.
