# A page lease outlives the fence of its mount

**Found by** an independent test of the core, by a model. After an `ftruncate` and a fence, page loads of the file waited for 120 s and gave EIO. After a takeover too, a mapping stayed stale,
and a store to it undid another mount's synced write. Two fences in quick succession did the same to a shared lease.

**Cause.** Only a READ started the watch for lapses, and it compared two polls. A lease that an attribute change had taken, or that began and ended between two polls without a membership lease, was never recalled.
A takeover then stamped it with the new generation. An acquisition that was repeated across a fence also kept its first generation, so it would not have been released.

**Fix.** Each attempt of an acquisition starts the watch, records the current period of the membership lease, and sets the generation. Any later change recalls the lease, and a takeover waits for that.

**Cost.** A mount that only changes attributes now polls its lease every 100 ms too.

**Tests.** The cases `takeover_adopts_fenced_page_lease`, `page_lease_of_fenced_generation_blocks_loads` and `second_fence_leaves_shared_page_lease`.
