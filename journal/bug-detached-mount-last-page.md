# Part of N42: after a lazy unmount, a truncated file's last page is unreadable

**Found by** a reading of the code, by a model. Reproduced as SIGBUS in a mapping whose descriptor was closed.

**Cause.** A short page READ waits for a probe of the kernel's size, which reaches a detached mount only through a caller's descriptor. Its failure failed the READ.

**Fix.** A page fault gets the short reply then, as after a timeout of the probe. Any other reader has a descriptor.

**Test.** The case `detached_mount_fails_last_page`.

**Cost.** None.

## The rest of N42: a blocked inspection

**Symptom.** Without a lease, a `sendfile` did not return while the daemon's read of `/proc/TID/syscall` was blocked.

**Cause.** `task_current_syscall` (`lib/syscall.c`) calls `wait_task_inactive` (`kernel/sched/core.c`), which has no timeout and waits while the thread is queued. Linux 6.12.124 dequeues a sleeping
thread there. The kernels that `supports_call_inspection` lists do not, and Debian 12 has no package of them. Each other inspection had a timeout or was disabled on them, but that of a page READ was not.

**Fix.** `CallInspector::read_call` fails after 1 s, and the READ is then that of an unknown caller.

**Test.** The case `blocked_inspection_outlasts_lease`, which blocks that read with a preloaded library. No affected kernel was run.

**Cost.** A page fault whose inspection times out waits for one lease period instead of 60 s.

## Independent test of the fix

A test by a model, with one run, ran `sendfile`, `splice` and a mapped store on the last page after a lazy unmount and a remote truncation,
in both kernel modes. The fix held; a blocked inspection was not tested.
