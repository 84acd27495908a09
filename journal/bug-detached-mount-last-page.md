# Part of N42: after a lazy unmount, a truncated file's last page is unreadable

**Found by** a reading of the code, by a model. Reproduced as SIGBUS in a mapping whose descriptor was closed.

**Cause.** A short page READ waits for a probe of the kernel's size, which reaches a detached mount only through a caller's descriptor. Its failure failed the READ.

**Fix.** A page fault gets the short reply then, as after a timeout of the probe. Any other reader has a descriptor.

**Test.** The case `detached_mount_fails_last_page`.

**Cost.** None.
