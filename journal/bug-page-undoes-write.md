# N55 and part of N3: the writeback of a page undoes other writes

**Found by** independent tests of the client and of several mounts, by models.

**How it showed.** A store to one byte of a page undid confirmed `pwrite` calls to its other bytes: 21 to 77 of 10,240 records on
one mount, and any flushed write of another mount. `copy_file_range` discarded stores beside its range.

**Cause.** The kernel writes a dirty page whole. A fault can reload the page between the kernel's invalidation and the WRITE, and
another mount's write reaches the page up to 1 s later. After a copy, the kernel truncates whole pages, also dirty ones.

## Fix

`PageBases` records what each page of a file with an `O_RDWR` handle held when it was read or last written back. If anyone else
has changed the file, a writeback reads the current bytes under the write lease, and replaces only those that differ from the
base. It also ends at the file's size, so it undoes no truncation.

The newest pages have a copy (1/32 of `memory_limit`), and older ones a 32-bit checksum (as much again, enough for about 1,000
times its size). If such a page has changed in the file, the writeback fails with EIO. So does one
whose checksum was evicted, if another mount has changed the file since the last invalidation.

A copy that covers part of a page of a file with an `O_RDWR` handle gets EOPNOTSUPP, after which the kernel copies through
`write`. Refusing only for files with pages lost a store in 1 of 20 runs, because the first fault came during a copy.

| Rejected on paper | Why |
|---|---|
| Write only the runs that differ | An image over a base of zeros gives up to 2,048 slices per page |
| Mask the bytes of local writes | Does nothing for other mounts |
| Invalidate pages whose copy is evicted | Limits the cache of a mapped file to the budget, and drops pinned pages |

**Tests.** The cases `mapped_page_undoes_local_write` and `copy_range_drops_mapped_stores`, `page_bases_test.cc`, and
`tests/posix/test_shared_mappings.py`.

**Cost.** A checksum and a copy for each page that such a file loads, and a read before each writeback once the file has had another
writer. Neither was measured. The refused copies share no extents.

**What remains.** Without a lock, a store of the value that a stale page already has is invisible, so another mount's write of
that byte in the preceding second wins. A copy can still discard a store if the file's first `O_RDWR` open and that store both happen during the copy (N271).

## A page that is loaded during a direct write

`fuse_direct_io` (`fs/fuse/file.c`) drops such a page after the write only on kernels with a later patch. 0.1.0 relied on that from Linux 6.6 on.
`BufferedIo::complete_direct_write` now drops the range on every kernel. The tested kernels from 6.6 on have the patch, so no test shows the difference.

## Partial updates of a page without a copy

A truncation or a buffered write inside such a page made its checksum match anything, so the writeback undid another mount's bytes. The daemon now reads the page
first, and takes it as the copy if it matches the checksum. Otherwise the conflict stays, and the writeback gives EIO. That costs one read. The tests are in
`page_bases_test.cc`, and those named `without_a_copy` in `tests/posix/test_shared_mappings.py`.

## Buffered writes beside stores

An independent test, by a model, lost updates under byte-range locks when two mounts changed one page by both `pwrite` and stores, only in the mode of kernels before 6.6, and also in 0.2.0.

**Cause.** The kernel unlocks an up-to-date page before it sends a buffered write, so an invalidation and a fault can replace that page with one that lacks the data. The daemon then
invalidates the range, but waited only 20 ms: it assumed that a longer invalidation was blocked by a page that the write had locked. An invalidation that was merely slow left the old
bytes in the page and the new ones in its base. The next lock holder read the old bytes, and a writeback took them for stores.

**Fix.** After those 20 ms, the daemon waits for the READs of the range, and compares the kernel's pages with the data (`replaced_pages.cc`). `FUSE_NOTIFY_RETRIEVE` takes no page lock (`fuse_retrieve`
in `fs/fuse/dev.c`). The write can have locked only its last page, which then has the data. So if that page differs, the daemon awaits the invalidation without a timeout. It found 14 such pages in 30 s of
six concurrent random model checks on a loaded machine.

**Test.** The case `buffered_write_beside_store_breaks_locks` passed 20 of 20 runs, and 1 of 4 without the fix.

**Cost.** A buffered write that ends during an invalidation of its file retrieves its pages. The time was not measured.

## The rest of N55: a slow invalidation, and a write that extends the file

That fix waited only 1 s for a replaced page other than the write's last, and could not retrieve bytes above the kernel's size. Five runs of a stress test lost nothing. A preloaded library that
withholds the WRITE and delays invalidations by 2 s showed both: 3,996 of 4,096 and 100 of 100 written bytes were lost.

**Fix.** No timeout decides about data any more (`drop_replaced_pages`). The write can have locked only its last page (`fuse_fill_write_pages` in `fs/fuse/file.c`), so the others are dropped by
a thread of their own, and awaited. If the last page's invalidation is slow, a retrieval decides:

| The page | Meaning | Action |
|---|---|---|
| Has the data | Locked by the write, or not replaced | Its base takes the data |
| Differs | Not locked by the write | Await the invalidation |
| Is not returned | Not up to date | Its base stays that of its last READ, which is right also for a replaced page |
| Ends at the kernel's size | Unknown | Raise that size with a failing `FUSE_NOTIFY_STORE`, as the reply would, and retrieve again |

**Failed attempt.** The first version took a write that ends at a page boundary for unlocked, and deadlocked under the history checker: a write that begins inside its only page can hold that lock too.

**Test.** The case `replaced_page_undoes_buffered_write`.

**Cost.** One to three threads for a buffered write to a range that another thread has loaded since the previous write. The time was not measured.
