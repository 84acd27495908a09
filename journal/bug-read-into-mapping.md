# N54: bytes that `read` puts into a shared mapping become zeros

**Found by** an independent test of the client, by a model: 25 to 62 of 100 frames, while another process called `stat` or `open`.

**Cause.** A direct read pins its target pages, and the kernel copies the reply into them. `invalidate_inode_pages2` detaches
pinned pages too. It ran at each open, at each unlock, and whenever the mount's own writeback had changed the modification time.

**Fix.** The pages of a file with an `O_RDWR` handle are dropped only for a change.

- An open revalidates them and sets `keep_cache`. If the mount has cached the file before, that waits until an `O_RDWR` handle has used
  a page: the first open can still be dropping older pages, which `sendfile` then returned in an independent test, by a model (`mappings/concurrent_open_keeps_stale_pages`).
- `AUTO_INVAL_DATA` is off, except before Linux 6.6, where buffered reads need it. There the daemon makes the kernel discard the
  attribute replies of a file whose pages it has written.
- An unlock writes the pages back with `sync_file_range` and a close, on a thread of the daemon.
- The mount's own truncation no longer counts as another mount's change.

**Test.** The case `read_into_mapping_is_lost`, in both kernel modes.

## Second fix

The pages were still dropped during such a read by a second `mmap` (`fuse_file_mmap` sends no request), a resize (`fuse_do_setattr`), another
mount's change, and an open that preceded the first fault.

- Every open sets `keep_cache`. Where the pages must go, the daemon drops them before its reply, and later opens wait for that.
- `MappedReads` makes the other invalidations harmless. If the buffer of a direct read lies in a shared mapping of the mount, the daemon stores the bytes with
  `process_vm_writev` and reads them back before it replies. The current pages are then dirty, so an invalidation writes them back.

Rejected on paper: failing the READ if a page was written back meanwhile. That WRITE can reach the daemon before the READ or after its reply.

**Tests.** The case `read_into_remapped_file_is_lost`, and `tests/posix/test_read_into_mapping.py`.

**Cost** (not measured). An open of a file that has had pages sends a notification. While an `O_RDWR` file has pages, a direct read on that mount reads
`/proc/TID/maps`, once a second or after each page load, and before Linux 6.6 every time. A process that maps such a file has each of its reads inspected.

**What remains.** Asynchronous reads, reads from another mount or with `O_DIRECT` from another file system, and callers that the daemon cannot inspect.
The daemon cannot see which pages are pinned.

`fuse_file_mmap` (`fs/fuse/file.c`, Linux 6.12) invalidates without a request, and such a read never reaches this daemon.

**Regressions**, found by an independent test of this fix, by a model:

| Symptom | Fix | Case |
|---|---|---|
| 64 such reads took every thread of the runtime, and deadlocked | At most 6 stores and 6 inspections run at once | `parallel_reads_into_mapping_deadlock` |
| EIO for a mapping without `PROT_READ` | The bytes are read back through `/proc/TID/mem` | `read_into_write_only_mapping_fails` |
| SIGTERM during a store hung the daemon | The stop waits for the stores first | `sigterm_during_read_into_mapping` |
| 24 blocked drops delayed the opens of all other files | Without a free permit, an invalidation gets its own thread | `blocked_faults_delay_other_opens` |

That test also saw direct reads run up to 10 times slower beside another process's page faults. That cost remains.

## Third fix: an error for the other reads

`fuse_file_mmap` (`fs/fuse/file.c`) and `fuse_do_setattr` (`fs/fuse/dir.c`) call `invalidate_inode_pages2` and ignore its result, so the daemon cannot keep a pinned page.
But a read makes its pages dirty when it pins them, so a WRITE of each page precedes its loss.

- A WRITE with a page that equals its base suggests a pin. Before the reply, `HeldPages` splices its pages into a pipe, which then refers to the pages themselves.
- A flush, an unlock, a release and the eviction of a pipe compare its content with the WRITE's. A changed page is a loss if a READ has replaced it, or `FUSE_NOTIFY_RETRIEVE` does not find it.
- The loss counts as a failed writeback. The bytes are not written, because the program can have read the old ones from its mapping, or stored newer ones.
- A later WRITE of the page, a lower size and a store of `MappedReads` end the watch.

**Result.** Of 135 reads beside a repeated `mmap`, resize or remote write, 39 lost bytes, and `msync` failed for exactly those. They came from another mount, from AIO and from a local disk with `O_DIRECT`, in 512 KiB and 8 MiB.

| Attempt | Result |
|---|---|
| Also watch the pages during a store of `MappedReads` | Its own pins gave a false EIO in 1 of 3 reads of 8 MiB, and a short read |
| Hold 16 MiB | `msync` of one page took 14 ms instead of 7 ms |
| Splice the WRITE from `/dev/fuse`, which needs no descriptor | Not built. A request of 1 MiB needs a pipe above `pipe-max-size`, and so `CAP_SYS_RESOURCE` |

**Tests.** `test_lost_read_from_another_mount_fails_msync` and `test_stores_to_held_pages_are_no_loss`.

**Cost.** Medians of three alternating runs at a load average of about 40: storing zeros to 256 MiB of a sparse file and `msync` take 1.28 s instead of 1.09 s. With the 4 MiB that it leaves held,
`msync` of one page takes 8.3 ms instead of 6.0 ms. The close of the copied descriptor writes the file's other dirty pages back early.

**Regressions**, found by an independent test of this fix, by a model:

| Symptom | Fix | Test |
|---|---|---|
| `execve` right after the close of a mapped program gave ETXTBSY in 4 of 900 runs, because the copied descriptor was still open | A FLUSH waits for the close of the copies, for at most 3 s | `test_program_with_held_pages_runs_right_after_its_close`, which meets the race only in some runs |
| With `O_DIRECT`, the splice waited 0.5 s for its own WRITE | Such a descriptor is skipped | `test_direct_descriptor_is_not_spliced` |
| Each such WRITE inspected the opener's descriptors, so `msync` of 1,500 open files took 25 s instead of 1.7 s | `DescriptorIndex` remembers them | `test_descriptors_are_not_searched_for_each_file` |

**What remains silent.**

- Pages that have unwritten stores, as in the case `remote_read_into_mapping_is_lost`. Holding every WRITE would make each one write the whole file back.
- Kernels before 6.16. They write back a copy, so an absent page can have a legitimate store whose WRITE is still queued.
- A program without a descriptor of the file, or whose first one has `O_DIRECT`, one whose opening thread has exited, and one that the daemon cannot inspect.
- A read that outlasts 4 MiB or 256 later WRITEs with unchanged pages.
