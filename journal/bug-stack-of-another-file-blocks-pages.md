# A thread that uses another file blocks loads and appends

**Found by** an independent test of the client, by a model. A job of idle priority that had once used a file, and now read a local one, blocked other mounts' appends and its own mount's page loads for as long as it got no CPU.
A former writer that waited in the truncation of a local file made reads give EINTR.

**Cause.** `CallerSet` took any frame with `filemap_` or `_inode_pages` for a step on this file. A stack shows no file, and `/proc/PID/syscall` shows nothing for a runnable thread.

**Fix.** A timeout would bring back the wrong bytes that these waits prevent, so each wait got more evidence instead.

| Thread | Is outside its step if |
|---|---|
| A writer, or the caller of a SETATTR | Its stack has no FUSE function, or the daemon passes the inode's lock, which that thread holds throughout. The pass starts after 5 ms |
| A reader | Its stack shows no splice, nor a `filemap_` function if it has made a buffered read of the file. Or its process has no descriptor of the file |

Requiring a FUSE function of readers would be wrong: `fuse_file_read_iter` can reach `filemap_read` through tail calls.

**What remains (N95).** A reader that has the file open, and gets no CPU inside a splice of another file (before Linux 6.6, also a `read`, if it has read this file), still delays an extension.

**Tests.** The cases `idle_priority_job_blocks_remote_writes`, `idle_priority_job_blocks_page_loads` and `read_gives_eintr_beside_local_truncation`.
