# A restart left the dead mount below the new one, and dropped submounts (G4)

**Found by** an independent test of the client, by a model.

## The dead mount

**How it showed.** Before Linux 6.5, after one crash and `umount --lazy`, `mount -a` took the dead mount for the volume and did nothing. The supervisor later detached it, and jobs wrote to the local disk.

**Cause.** Those kernels lack `MOVE_MOUNT_BENEATH`, so the new mount went on top of the dead one.

| Option | Verdict |
|---|---|
| Detach the dead mount as soon as it is uncovered | Not built. `umount; mount -a` would still race with that |
| Never detach it | Not built. The path would give ENOTCONN after `mount -a` has succeeded |
| Let a propagation put the new mount beneath the dead one | Chosen |

**Fix.** `attach_recursive_mnt` (`fs/namespace.c`, read in Linux 6.1) puts a propagated mount beneath one that is already in its place. So a thread clones the parent mount without its children
into a namespace of its own, and attaches the new mount there. The daemon then detaches the dead mount, as on later kernels. A parent that is not shared becomes shared for that moment.

**What remains.** No peer can be made of a parent that is unbindable, or that no path reaches, as under autofs. There the mounts are still stacked.

## Submounts

**How it showed.** A restart detached a tmpfs inside the volume, and jobs then used the volume's directory below it.

**Cause.** Each walk through a dead mount fails, so nobody can clone the submount. Only a nested arenafs volume stopped the restart.

| Option | Verdict |
|---|---|
| The supervisor keeps a clone of each submount | Not built. The clone keeps that file system busy after its unmount, and it can be attached only once the new daemon serves lookups, when jobs already see the directory below it |
| Refuse the restart | Chosen: an error instead of a wrong directory |

If the crash fails a lookup of the mount point, older kernels detach the submount at once (`fuse_dentry_revalidate`, `d_invalidate`). So the supervisor reads the mount table once per second, and counts its last two samples too.

**Cost.** A node with a submount, or that had one in the last 2 s, needs an administrator after a crash. The case is `daemon/submount_prevents_restart`.

## Tests

The cases `daemon/baseline_unmount_leaves_dead_mount`, `baseline_restart_under_shared_mount` and `restart_drops_submount`. `test_local_directory_is_never_reachable` now allows one mount instead of two. `baseline_restart_under_shared_mount` also passed on Linux 6.1.
