# The preload library split one call into several steps

**Found by** an independent test of the client, by a model, and by the project's own known issues.

| How it showed | The steps |
|---|---|
| `write` beside `dup2` lost 42 to 47 records in 200 redirections, and `read` returned records out of order | The identification of the file, the `lseek` and the transfer could each reach another file |
| Writers of one open file showed zeros, or left a hole after SIGKILL | The offset moved before the data was accepted |
| A lock at `SEEK_END`, `FIONREAD` and another process's `O_APPEND` used an old size | The kernel did not see logged writes |
| `mount -o remount,sync` had no effect, and writes raised no `IN_MODIFY` | The same |
| A mapping raised SIGBUS below the size that `stat` had returned | A served `stat` did not update the kernel's size, or its owner |

**Cause.** The kernel resolves a descriptor once, and holds the offset's lock until the transfer has ended. User space has neither.

## Options

| Option | Outcome |
|---|---|
| Extend the [private files](bug-library-shares-offset.md) to `dup2` and `close` | Rejected. It needs a wrapper for each way to close a descriptor, and still misses `pidfd_getfd` and raw system calls |
| Keep the write log for `pwrite` | Rejected. No call raises `IN_MODIFY` or updates the kernel's size without a request, and each rule of the kernel's write path needs a copy |
| Keep stdio, whose stream owns its offset | Rejected. `dup2` on a stream's descriptor is common, and the race is the same |
| **Serve only `pread` and `preadv`** | Chosen. They use one version of one file, and change no state of the kernel |

The write log, the private files and the stdio wrappers are removed, and with them the daemon's memfds per writer. A running program with the library of 0.6.0 gets ENOTTY for a log, and writes through the kernel.
A served read raises `IN_ACCESS` with an empty `preadv`, which sends no request.

The table has no status of a regular file that is open on the mount, or of an inode whose owner the kernel lacks. A record from before the open stays, because the open updates the size.
**Wrong guess:** the first version refused every open inode, and so every listing.

## Cost

Writes, `read` and stdio have the speed of a plain mount. The earlier measurements of [the log](shared-write-log.md) and [the reads](preload-reads.md) give the expected loss:
a 4 KiB write takes 21 us instead of 3.3, and one stream writes 1.7 GB/s instead of 2.7. The log alone gained 6 to 13% on `farm`, and 22 to 40% on `studio-farm`, whose `fread` is no longer served either.

## Tests

`tests/cases/preload`: `dup2_*`, `shared_descriptor_shows_zeros`, `seek_end_lock_covers_wrong_range`, `stat_size_gives_sigbus` and `sync_mount_option_is_ignored`. `tests/cases/writes/logged_write_raises_no_event`.
`test_copied_descriptor_shows_no_offset_beyond_the_end`, `test_served_read_raises_access_event` and `test_status_after_missed_chown_updates_the_owner` in `tests/posix`.
