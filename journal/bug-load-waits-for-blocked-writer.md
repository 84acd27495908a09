# A page load and a writer waited for each other, until `sendfile` gave EIO

**Found by** a run of CI on nine of 32 CPUs: in `writes/sendfile_zeros_after_log_rotation`, `sendfile` gave EIO after 120 s. The file's writers on that mount, and a truncation on another, waited as long.

**Cause.** After another mount's truncation, a load [waits until earlier writes have ended](bug-sendfile-zeros-under-load.md). Such a write can hold the inode's lock while it invalidates the page that the READ has locked.
The daemon then fails the READ, once one of its own threads is seen to wait for that lock. It recognized that wait by `down_write` in `/proc/PID/stack`.
The kernel omits the functions of its scheduler section from that file, and this build of Linux 7.3 shows no frame of the lock. So the load waited for `operation_timeout`, and the kernel's second READ again.

**Fix.** The thread counts as blocked if it sleeps in `removexattr` outside any function of FUSE. No other check of a stack names a function of a lock.

**Test.** `KernelStackTest.WaitForInodeLockNeedsNoFrameOfTheLock` has the frames of both kinds of kernel. With eight copies of the case on two CPUs, all eight hung with 0.7.0, and none in 45 s with the fix.
