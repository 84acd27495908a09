# Timeouts on a saturated array

## Problem

On separate machines with both array disks limited to 15 MiB/s, 16 copies of 24 MiB took 53 to 60 s instead of 13, and 6
of them got EIO from `close`. Nothing had failed. A request timed out after 3 s, and its extent was sent again into new
space while the server still held the first copy. Each doubling of the timeout added another copy to the same queue.
The restart of timeouts in `scale.md` covers a queue on the link, but not one at the disk, and no flush or read.

## Options

| Option | |
|---|---|
| Keep the doubled timeout across files | Every mount still resends in the first burst, and a later pause is noticed late |
| Let the first copy count if it completes first | The duplicates still take the disk's time |
| Time out only if the server has sent this mount no reply | With many mounts, or during one long `fdatasync`, a working server sends none for seconds |
| **Ask the server whether the LUN's backlog advances** | One small request per LUN and 0.5 s, only while a request is that old |

Only the last was built.

- A LUN without a backlog reports nothing, so a request on a dead connection still times out after 3 s.
- Completions on one LUN are too weak a signal. Four LUNs with 8 calls each on one disk of 8 MiB/s leave a LUN without a
  completion for 3 s. Completions on any LUN would hide a stalled one. So a call advances when an *earlier* call of the
  server completes, and a stalled call runs out of those.
- Through the page cache, writes return at once and the whole backlog is one `fdatasync`. After a probe, a second task
  waits for the covered ranges with `sync_file_range`, 1 MiB at a time. It uses another descriptor, because it would
  otherwise consume the writeback error that the sync must see.
- The extension ends at 3/4 of `operation_timeout`. The cost: a disk that is slow but never stalls keeps the writes that
  it has for up to 45 s, where it was 24 s. A backlog longer than `operation_timeout` still gives EIO.

## Results

`tests/faults/test_slow_array.py`: two servers whose disks a preloaded library limits to 8 MiB/s, and files of 14 MiB
from 4 mounts. One run each. Each cell has the time, and the bytes written per byte of data.

| | Disk time | Before (`44c889b`) | After |
|---|--:|--:|--:|
| 12 files, writes block | 10.5 s | 36.6 s; 3.18 | 12.4 s; 1.00 |
| 12 files, `fdatasync` blocks | 10.5 s | EIO after 60 s; 8.27 | 11.1 s; 1.00 |
| 32 files, writes block | 28 s | | 28.1 s; 1.00 |
| 32 files, `fdatasync` blocks | 28 s | | 30.5 s; 1.00 |

The library also models `sync_file_range`. No test saturates reads.

**Open.** On the separate machines, the 16 copies now end without EIO, but take 32 to 36 s. All mounts still timed out
together, twice per server, so some call reported no progress for 3 s on a busy disk. The likely cause is that a real
queue is not first-in, first-out, and one LUN starves another. Counting the progress of later calls for a bounded time
would cover that, and would delay the detection of one stalled LUN by the same time. It was not built.
