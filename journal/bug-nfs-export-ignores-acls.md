# The NFS export ignores ACLs, and keeps failing after a fault

Found by independent tests of the mounts and of outside interfaces, by models.

**Symptom.** Through the shipped configuration of NFS-Ganesha, a user read and overwrote files that an ACL denied. The export also kept deleted files,
returned old parents, failed each COMMIT of some files after a fence, and served a dead mount or the directory below a late one. A new device number made all handles stale.

**Cause**, in the source of Ganesha 4.3. `fsal_test_access` checks the mode bits, and the VFS module opens existing files by handle as root. It reads
POSIX ACLs only if built with `ENABLE_VFS_POSIX_ACL`, which is off by default up to 16.0, and off in Debian 12. Its parent cache has a constant timeout of -1,
its handles contain the file system's ID, which is the device number here, and it opens its root once.

| Option | Result |
|---|---|
| A setting of Ganesha | None affects the access check or the parents. `FD_LWMark_Percent = 0` with `LRU_Run_Interval = 1` cures only the kept descriptors |
| Ganesha without privileges | `open_by_handle_at` needs `CAP_DAC_READ_SEARCH`, which permits every read |
| `All_Squash` to one account | A denied user still reads a file of mode 0666, and all users become one |
| A check in the mount | It sees each read as root's |
| The kernel's server | It acts as the user, and has `fsid` and `mountpoint`. Chosen |

**Fix.** `ganesha.conf` is withdrawn. `arenafs.exports` and `arenafs-nfs@.service` replace it, at the same path for clients. The first design exported the mount point,
with a short lifetime of the export cache. By reasoning, that loses data: after a crash of the daemon, a COMMIT reaches the new mount with an unchanged write verifier.
So the unit exports a bind, which stays dead until the unit has restarted the server.

**Tests.** `tests/cases/exports/nfs_*`. They need a kernel with an NFS server, so CI skips them, except the two that use Ganesha as an ordinary program. They pass under
`scripts/test-kernel.sh` with Linux 6.12, the tests' own NFSv4.1 client, and a shell loop that runs the unit's commands. systemd has only verified the unit.

Two cases wait up to 90 s for the export, where their versions for Ganesha waited 15 s (`nfs_server_keeps_dead_mount`) and 10 s (`nfs_exports_directory_below_mount`).
They now include a restart of the server and its grace period of 10 s, under emulation. The first also checks the write verifier, and the second that nothing is served before the mount.

**Cost.** A gateway must change its server, and its clients must mount again. Each crash of the daemon costs one grace period.
