# Part of N42: after a lazy unmount, a truncated file's last page is unreadable

**Found by** a reading of the code, by a model. Reproduced as SIGBUS in a mapping whose descriptor was closed.

**Cause.** A short page READ waits for a probe of the kernel's size, which reaches a detached mount only through a caller's descriptor. Its failure failed the READ.

**Fix.** A page fault gets the short reply then, as after a timeout of the probe. Any other reader has a descriptor.

**Test.** The case `detached_mount_fails_last_page`.

**Cost.** None.

**The rest of N42** has no reproducer: the 6.12 kernels in Debian 12's package lists, 6.12.122 and 6.12.124, have the scheduler's fix. By a reading of
the code, `find_waiting_call` in `page_reads.cc` awaits `/proc/TID/syscall` on the affected kernels without a timeout.
