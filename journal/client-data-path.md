# The client's write and read paths

## Problem

A write must reach the array while it is still in the CPU cache, but the length of its extent is unknown
until the file is closed. The data must stay in memory until it is committed, so that it can be sent again
after a block server fails, possibly into space of another shape.

## Options considered

None of the rejected ones was built, so they have no measurements.

1. **One extent per buffer.** Fill a buffer, allocate exactly its size, send it in one request. This is the
   simplest. With 4 MiB buffers, 400 TB are 100 million extents, several times the replica's memory budget.
   With 16 MiB buffers the data has left the cache before it is sent.
2. **Batches that own their extents.** Each commit is a batch, and a failed extent is moved to a new range of
   the same length. A fragmented disk may have no such range. A batch that waits for space also holds grants
   whose other free ranges it could use, which deadlocks on a nearly full disk.
3. **A write log, cut into extents as it grows** (chosen). The log holds the data in write order with the file
   range of each part. The uploader cuts it wherever the allocator's ranges end. A commit takes any durable
   prefix. After a failure the uploader rewinds to the failed extent and uses new space, so I2 needs no
   reasoning about which earlier writes may still land. The cost is that later extents of the same file are
   sent again too, at most 48 MiB.

## Details that follow

- Space is reserved when the first 512 KiB are ready or the log is sealed. Small files get their exact size,
  and many open files do not tie up 16 MiB each. `write` still checks that the member has free space, so that
  ENOSPC reaches programs that ignore errors from `close`.
- The table follows the data without padding. A file of up to 4,088 bytes takes one block and one request.
- Each wait takes an `Operation` and ends no later than the lease. That replaced a planned watchdog that
  would have cancelled calls in flight when the lease lapsed.
- A reader keeps its window by data version, so a remote commit discards readahead without any message.
