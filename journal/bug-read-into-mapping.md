# N54: bytes that `read` puts into a shared mapping become zeros

**Found by** an independent test of the client, by a model: 25 to 62 of 100 frames, while another process called `stat` or `open`.

**Cause.** A direct read pins its target pages, and the kernel copies the reply into them. `invalidate_inode_pages2` detaches
pinned pages too. It ran at each open, at each unlock, and whenever the mount's own writeback had changed the modification time.

**Fix.** The pages of a file with an `O_RDWR` handle are dropped only for a change.

- An open revalidates them and sets `keep_cache`. If the mount has cached the file before, that waits until an `O_RDWR` handle has used
  a page: the first open can still be dropping older pages, which a tester's `sendfile` then returned.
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

The case `remote_read_into_mapping_is_lost` shows that. `fuse_file_mmap` (`fs/fuse/file.c`, Linux 6.12) invalidates without a request, and such a read never reaches this daemon.

**Regressions**, found by an independent test of this fix, by a model:

| Symptom | Fix | Case |
|---|---|---|
| 64 such reads took every thread of the runtime, and deadlocked | At most 6 stores and 6 inspections run at once | `parallel_reads_into_mapping_deadlock` |
| EIO for a mapping without `PROT_READ` | The bytes are read back through `/proc/TID/mem` | `read_into_write_only_mapping_fails` |
| SIGTERM during a store hung the daemon | The stop waits for the stores first | `sigterm_during_read_into_mapping` |
| 24 blocked drops delayed the opens of all other files | Without a free permit, an invalidation gets its own thread | `blocked_faults_delay_other_opens` |

That test also saw direct reads run up to 10 times slower beside another process's page faults. That cost remains.

## The rest

No further fix was found in Linux 6.12's source. `fuse_file_mmap` (`fs/fuse/file.c`) and `fuse_do_setattr` (`fs/fuse/dir.c`) call `invalidate_inode_pages2` and ignore its result.
The other file system then fills a detached page and returns success. This daemon gets no request that differs from those of a program that only loads from the mapping, so it has no basis for an error.
Buffered handles avoid the invalidation of `mmap`: the case passed in one run with `ARENAFS_BASELINE_KERNEL=1`. They do not avoid that of a resize, and have their own known issues.
