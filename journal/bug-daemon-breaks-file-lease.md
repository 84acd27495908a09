# The daemon breaks a program's `F_SETLEASE` lease (N167, open)

Found by an independent test of mounts, by a model.

**Cause.** An unlock or `SEEK_DATA` on a mapped file makes `WritebackBarrier` open the file, to write its pages back. The kernel takes that for
a conflicting open, and sends SIGIO to the holder of a write lease.

No fix was tried. To try: write back through an invalidation once that open has given EWOULDBLOCK, which still sends one signal.

**Test.** `mounts/daemon_breaks_file_lease`, as an expected failure.
