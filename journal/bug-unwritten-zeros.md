# N22: `sendfile` and buffered reads return zeros or a short count (open)

**Found by** independent tests of the client, by models.

| Case | Cause | Attempt |
|---|---|---|
| `sendfile_zeros_after_log_rotation` | After another mount's truncation, an append carries the kernel's old size, and its reply raises that size again after a probe has seen it lowered | A prototype kept each write's end until the daemon's own SETATTR had set the size. Zeros fell from at least 4% of the calls to 12 in about 320,000, for an unknown reason, and 252 calls got EINTR. It was not adopted |
| `reads_return_unwritten_zeros` | `filemap_splice_read` takes the page before the size, and the daemon cannot wait for a reader outside its PID namespace | `membarrier` instead of the wait gave zeros in 1 of 2 runs of the prototype |
| `buffered_read_is_short_at_damage`, and N50 | `filemap_read` returns the bytes that it has copied when a later page fails | None. The kernel decides that without a request |

Not tried: `lseek(SEEK_END)` sends its GETATTR under the inode's lock, so a probe could use it to lower the size while no append is
in flight, without a SETATTR.
