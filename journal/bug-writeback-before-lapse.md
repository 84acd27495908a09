# A writeback that starts in an outage, before the lease lapses, drops its stores

**Found by** an independent test of mounts, by a model: an 8 s outage without a fence lost those stores, and all later ones of the handle.

**Cause.** Pages were deferred only if the lease had already lapsed. A write that was waiting for the write lease failed at the lapse, and failed its handle.

**Fix.** Such a writeback is deferred too, and leaves its handle intact. A page's base changes only once the client has taken the data, so the repetition finds the same stores.

**Test.** The case `writeback_before_lapse_loses_stores`.

**Cost.** None.
