# `copy_file_range` stored old bytes of its source

**Found by** an independent test of the mount's fixes, by a model. In 18 of 20 rounds, a copy to an unaligned offset of a file that was open with `O_RDWR`
stored the source's bytes from before another mount's close. It was a regression of [the refusal of such copies](bug-page-undoes-write.md).

**Cause.** After EOPNOTSUPP the kernel copies from its cached pages of the source, which are revalidated only once a second.

**Fix.** Every copy first drops the source's pages if another mount has changed it. That covers each reason for EOPNOTSUPP. A full
revalidation was rejected on paper, because the kernel accepts no size for a file that is also the target of a copy.

**Test.** `reads/copy_range_copies_old_data`.

**Cost.** One check of the data version for each copy from a file with cached pages. Not timed.
