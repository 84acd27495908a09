# N60, N58, N2: refused stores of a mapping are hidden, or written later

**Found by** independent tests of histories, of the client and of the cluster, by models.

**How it showed.** A fenced job's store replaced another mount's closed data (N60). `close` returned 0 after a quota or a 7 s
outage had dropped a mapping's stores (N58). After a fence, a new mapping lost its stores beside an idle old descriptor (N2).

## Cause

All mappings of an inode share its pages, but a failure belonged to one handle.

- The kernel writes pages through the handle that was mapped last, and only that handle recorded the error.
- The first `fuse_flush` of any descriptor consumes the kernel's error flag.
- A refused page stays cached and clean, with the refused bytes, so the next writeback of that page carried them.
- Every fenced writable handle blocked writeback, also one that cannot be mapped.

## Fix

`PageWriter` tracks the `O_RDWR` handles of each inode.

| Event | Action |
|---|---|
| A page write fails | `fsync`, `msync` and `close` fail for every `O_RDWR` handle that is open, `events` lists the file, and the pages are dropped |
| A fenced `O_RDWR` handle is open | Every page write of the inode fails |
| It is released | The pages are dropped first. An open waits for that |
| A page write arrives while the lease has lapsed | It is kept in memory, up to 3/16 of `memory_limit`, and written when the same generation is live again |

Every other access to the data waits for those deferred pages. An unlock without a lease drops them and reports the loss, because
the client completes the unlock later, and they could then follow the next holder's writes.

Above that budget the WRITE waits for the lease, for up to 60 s. That is not the rule, because `msync` and `close` then outlast
the 6 s of P3, and the pages behind it stay readable. The first version dropped those pages, which an independent test, by a model, reported as a new loss (`mappings/outage_drops_dirty_pages`).

**Tests.** The cases `fenced_mapping_overwrites_confirmed_data`, `close_hides_lost_mapped_stores`, `mapping_lost_without_fence`
and `mapping_lost_after_fence`, and the tests with a fence or a lapse in `tests/posix/test_shared_mappings.py`.

**Cost.** While a fenced job keeps an `O_RDWR` descriptor, new mappings of that file on its mount get EIO. A fenced job's store
to a page that a new job has loaded raises no SIGBUS, because it needs no request. It is never written.

## N331: a store that was refused before the lock

An unlock counted only the failures since its handle's first lock, so it succeeded after an earlier refusal, although it publishes every
earlier store. A mappable handle now counts from its open, as `fsync` does. The case is `unlock_hides_earlier_refused_store`.

That leaves the cost above (N330), which is an error and no wrong answer. A store to a present page sends no request, and the writeback
names any mapped handle, so accepting the page would also accept the fenced mapping's stores.
