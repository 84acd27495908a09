# A Btrfs snapshot made the reserve unusable (N288)

Found by an independent test of the tools, by a model.

**Symptom.** After one snapshot of the LUNs' subvolume, `mkdir` gave EIO on the full file system, although the reserve had blocks left.

**Cause.** The snapshot shares the preallocated blocks, so their first write allocates.

**Fix.** After each successful record write, FIEMAP tells whether the reserve's first block is shared. If so, the reserve is allocated again.

**Test.** `space/btrfs_snapshot_defeats_reserve`.

**Cost.** One `ioctl` per record write on Btrfs. Each snapshot keeps the reserve that it shares.

**What remains.** If the file system fills before the next record write after a snapshot, that reserve is unusable. This is part of N205.

**Cost found later.** An independent test of this fix, by a model, took snapshots of 8 LUNs. Each kept 35 MiB (0.1 MiB in 0.3.1), and delayed the next `close` by 0.4 s. Ten filled a host of 512 MiB.
The fix stays, because without it one snapshot makes every mutation fail on a full host.
