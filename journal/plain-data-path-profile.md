# The plain mount's data path against its roofline

## Problem

`farm` on a plain mount makes 135 to 145 frames/s, 1.3 to 1.4 times MooseFS. The floor is 2 times, about 206 frames/s, and the goal 2.5. **Both are missed.**

## Profile

`perf record` of the two mounts of a `farm` with 4 threads each and 256 MiB of inputs, for 8 s after 15 s of warm-up, shortly after 0.6.0. Linux 7.3, array on tmpfs.
The machine's 32 cores had a load average near 200, so this run of 143 frames gives CPU shares and counts, and no rate. A frame of 54 MB cost the mounts 52 CPU ms.

| Cause | Share | ms per frame | Roofline, ms | What would remove it |
|---|--:|--:|--:|---|
| Wake-ups and context switches | 20% | 10.3 | 0 | Fewer requests |
| The daemon's own code; no symbol above 0.6% | 19% | 9.7 | 0 | Fewer requests |
| Copies from and to `/dev/fuse` | 14% | 7.4 | 4.3 | Nothing: they run at 7 GB/s, and a cold `memcpy` at 12.5 |
| System calls, `/proc` and other kernel code | 11% | 5.5 | 0 | Fewer requests |
| Pinning the daemon's buffers, page by page | 9% | 4.5 | 0 | Spliced replies. 1 MiB needs 257 pipe slots, which were refused without `CAP_SYS_RESOURCE` |
| TCP and its copy | 8% | 4.4 | About 4 | Nothing |
| The event loop, `epoll` and the clock | 6% | 3.1 | 0 | [A sleeping poller](poller-sleep-and-bulk-calls.md) |
| Checksums | 5% | 2.7 | About 2 | Nothing |
| The allocator | 3% | 1.4 | 0 | |
| Copies of short writes into the write log | 2% | 1.1 | 0 | Receiving into the log's buffer |
| Page faults and zeroing | 1% | 0.6 | 0 | Nothing. It is 12% while the chunk cache still grows |

| Requests per frame | Count |
|---|--:|
| GETATTR and LOOKUP | 339, of which 254 are the minimum for its calls. The others renew timeouts, and are fewer at full speed |
| READ | 98, one per call |
| WRITE | 85, one per call |
| OPEN, FLUSH and RELEASE | 56 |

## Conclusion

Bytes cost 40% of a mount's time, and half of that is at the roofline. Requests cost the other 60%. Without pinning, the log's copy and zeroing, a mount would save 12%, which is about 7% of a frame.
The preload library, which sends almost none of these requests, makes 195 frames/s, so no change of the FUSE data path alone reaches 206.

No change was made, because none that is left would be visible in the noise of a rate:

| Candidate | Why not |
|---|---|
| Receive short writes into the log's buffer | 1% of a frame. Each read of `/dev/fuse` needs room for 1 MiB, so files would share and retain each other's memory |
| `FOPEN_NOFLUSH` for readers | 3% of the requests. FLUSH is the only notice that a close releases record locks, and the flag is fixed at the open |
| Registered io_uring buffers, to avoid the pinning | `fuse_dev_write` accepts only user memory |
| Fewer hand-offs, concurrent readers, larger readahead | [Measured before](farm-profile.md): 2% or less |
