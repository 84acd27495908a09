# The daemon breaks a program's `F_SETLEASE` lease (N167)

Found by an independent test of mounts, by a model.

**Cause.** An unlock or `SEEK_DATA` on a mapped file makes `WritebackBarrier` open the file, to write its pages back. The kernel takes that for
a conflicting open, and sends SIGIO to the holder of a write lease.

**Fix.** `FileLeases` looks for a write lease in the `fdinfo` of the caller's descriptor. If there is one, the daemon writes the pages back by an invalidation, which opens nothing.
A lock after a truncation does the same. Rejected on paper: `/proc/locks`, whose reader takes a machine-wide lock.

**Cost.** One `statx` and one read of `/proc` for each such call, and a scan of the caller's descriptors for the first. The holder of a lease reloads its pages after each unlock.

**Test.** `locks/daemon_breaks_file_lease`.

**What remains.** `F_SETLEASE` sends no request, so a daemon that cannot see the caller's descriptors still breaks the lease (`container_daemon_breaks_file_lease`).
Invalidating for every such caller would lose [reads into the mapping](bug-read-into-mapping.md).

A prototype wrote the pages back with `syncfs`, which opens only the root. It passed that script, but each unlock then waited for the dirty pages of every file: 45 to 385 ms instead of
12 to 13 ms beside 32 MiB of them (three calls each, on a busy machine). Every hidden caller would pay that, with or without a lease, so it was dropped.
