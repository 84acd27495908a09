# A truncation inside a dirty page undid another mount's write to that page

**Found by** an independent test of the mount's fixes, by a model. It showed in 10 of 10 rounds, and in release 0.1.0 too.

**Cause.** A truncation discarded the [base](bug-page-undoes-write.md) of the new last page, so its writeback replaced every byte.

**Fix.** The base is kept, and zeroed from the new size on, as the kernel does with the page. A page whose copy has been evicted needed
[another fix](bug-page-undoes-write.md#partial-updates-of-a-page-without-a-copy).

**Test.** `attributes/truncation_undoes_remote_write`.

**Cost.** None.
