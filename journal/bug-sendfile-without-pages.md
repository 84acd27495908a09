# `sendfile` succeeded behind a stalled writer on Linux 6.12

## Problem

`test_load_behind_a_stalled_writer_times_out[current]` failed on every run on Debian's 6.12.124: `sendfile` returned
where EIO was expected, and the writer's `close` then gave EIO.

## Wrong guess

The leader revokes a stalled writer's lease after 50 s. Under emulation, the kernel's repeated READs might each have waited
for the reader's timeout of 8 s until then. The logs refuted that: there was no revocation, the reader logged no EIO, and the
writer's `close` had begun a few seconds after the stall, so `sendfile` had returned at once.

## Cause

The test was wrong. A kernel patch for the stable series, with the tag `Fixes: 2cb1e08985e3`, makes `fuse_splice_read()` call
`copy_splice_read()` for a handle with `FOPEN_DIRECT_IO`. `sendfile` is then a direct READ, which needs no page lease and returns the
committed bytes, as `read` does. The baseline variant passed because its handles are buffered. The failed `close` was an effect of the
failed assertion, after which `stall_disks()` does not end the stall.

## Change

The test causes a page fault inside `write`, which loads a page on every kernel, and requires EFAULT and the daemon's timeout.
It still calls `sendfile`, which must give EIO or, only through a direct handle, the committed byte.
`test_load_without_the_array_gives_way_to_a_writer` loads its page in the same way, because it would test nothing on such a kernel.

## Tests that did not end

On 6.12.124 under QEMU's emulation, with a host load of 20 to 90 on 32 cores, `test_page_leases.py` (36) and `test_shared_mappings.py` (48) pass. These did not:

| Test | Outcome |
|---|---|
| `test_read_into_mapping_is_kept[current-write_remotely]` | Failed once, and did not end within 6 minutes in a second run |
| `test_control[appends/sendfile_returns_zeros_for_remote_append]` | Timed out after 400 s, and failed again in a run with a limit of 90 s. The case itself passed |
| Three variants of `test_read_during_appends` | Failed at a load above 70. One was repeated, and passed |

Both guests were stopped before pytest printed its tracebacks, except for the first timeout. In the first two rows, one mount has the exclusive page lease
and another writes in a loop, so each page fault can cost a round of recalls. That was [a livelock](bug-page-faults-keep-lease.md).
