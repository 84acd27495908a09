# N22: `sendfile` and buffered reads return zeros or a short count (open)

**Found by** independent tests of the client, by models.

| Case | Cause | Attempt |
|---|---|---|
| `sendfile_zeros_after_log_rotation` | After another mount's truncation, an append carries the kernel's old size, and its reply raises that size again after a probe has seen it lowered | A prototype kept each write's end until the daemon's own SETATTR had set the size. Zeros fell from at least 4% of the calls to 12 in about 320,000, for an unknown reason, and 252 calls got EINTR. It was not adopted |
| `reads_return_unwritten_zeros` | `filemap_splice_read` takes the page before the size, and the daemon cannot wait for a reader outside its PID namespace | `membarrier` instead of the wait gave zeros in 1 of 2 runs of the prototype |
| `buffered_read_is_short_at_damage`, and N50 | `filemap_read` returns the bytes that it has copied when a later page fails | None. The kernel decides that without a request |

Not tried: `lseek(SEEK_END)` sends its GETATTR under the inode's lock, so a probe could use it to lower the size while no append is
in flight, without a SETATTR.

## Second attempt

| Cause | Change | Result of the change, added to the preceding ones |
|---|---|---|
| An append at a stale size raises the kernel's size after a probe | A short READ waits for a GETATTR of the daemon's `lseek(SEEK_END)`, which holds the inode's lock | `sendfile_zeros_after_log_rotation`: zeros in 7 of 305 calls |
| `truncate_pagecache` zeroes the page at a lower size in place, while that page is in the pipe of the `sendfile` whose READ is waiting | The daemon drops that page before it reports the size | 0 in 23 runs |
| The daemon cannot wait for hidden callers | A delay of 100 ms instead | `reads_return_unwritten_zeros` still failed 3 of 3 runs. Removed |
| Pages were dropped up to the latest size, which a slower reply can have lowered | The kernel discards a reply whose size exceeds a zero fill | That case passed its one run |

All runs were at a load average above 80, with only 80 to 234 calls per run of the first case. Both cases therefore stay expected failures. Nothing waits for a hidden caller that is
preempted between the page and the size.

**Cost.** Beside truncations every 50 ms, a `sendfile` took 65 to 190 ms on that machine.

## Later runs

`sendfile_zeros_after_log_rotation` passed 20 of 20 runs, and `reads_return_unwritten_zeros` 10 of 10. Still nothing waits for a hidden caller. The short read has [its own entry](bug-short-buffered-read.md).

## A barrier for hidden callers

`POSIX_FADV_DONTNEED` leaves a page in the cache while a reader has a reference to it. A prototype repeated that call until `cachestat` showed the zero-filled page gone, for at most 1 s, before the size could rise.
Seven hidden readers, five of them on one CPU, ran beside remote appends for 20 s at a time:

| | Unchanged | Prototype |
|---|---|---|
| Reads with zeros, in three runs | 1 in 7,618 appends | 1 in 7,797 appends |
| Appends, each followed by an `fstat` while a pipe holds the page, in one run | 667 | 21 |

It was not adopted. It cannot see a page that the kernel has already detached, nor a hidden thread that zeroes pages after it has applied a size. Which of those caused the remaining zeros was not established.
An error is not possible either: `filemap_splice_read` (mm/filemap.c) sends no request for a cached page, and `fuse_do_readpage` (fs/fuse/file.c) sends the same READ for a page fault, where an error is SIGBUS.
In Linux 6.12.124, `fuse_splice_read` bypasses the page cache for a handle with `FOPEN_DIRECT_IO`, which removes the cause.
