# After a crash, jobs write to the local disk

**Found by** an independent test of the client, by a model. In 5 crashes of a daemon with `--restart`, 6 or 7 files whose `fsync` had succeeded ended up below the mount point.

**Cause.** libfuse mounts only on a directory that it can `stat`, so the new daemon first detached the dead mount. Any failure of a daemon that had taken over also unmounted.

| Option | Verdict |
|---|---|
| `chattr +i` on the directory | Protects no existing subdirectory, and needs support in the local file system. Not built |
| A permanent guard mount below | Every mount would be listed twice, and `umount` would leave one. Not built |
| Keep the connection open in the supervisor | The requests that the daemon had read, and its node IDs, are lost. Not built |
| `MOVE_MOUNT_BENEATH`, then detach the dead mount | Chosen. It needs Linux 6.5 |
| Mount on top of the dead mount | Chosen for older kernels. The supervisor detaches the upper of two dead mounts, so the stack stays at two |

**Fix.** The replacement is created with `fsopen`, and attached through a descriptor of the dead mount. It therefore fails after an unmount, which had been a second bug.
A daemon unmounts only after a stop signal. It reports its device to the supervisor, which finds the dead mount by that, and not by its first path.

Other faults of the supervisor, from the same test and a later one:

| Fault | Fix |
|---|---|
| It resolved the program's symbolic link once, and so ran a removed version | It keeps the path of its own start |
| The SIGCHLD of a failed start ended the delay: 7,000 attempts per second | Only a stop signal ends it |
| An aborted connection gave exit code 0, which ended the restarts | A dead mount decides, unless the daemon has reported its stop |
| The replacement was writable after `mount -o remount,ro` | It gets `ro` and `noexec` from the mount table |
| The replacement lacked a second volume that had been mounted inside the first, whose jobs then wrote to the first | No path reaches that mount, so it cannot be cloned. The start fails instead, and the dead mount stays |
| It kept its caller's descriptors, and so the lock of `flock FILE mount ...` | It closes them |

**Cost.** Before Linux 6.5, a restarted mount has two rows in the mount table, and the path gives `ENOTCONN` between its unmount and the daemon's exit. That was [fixed later](bug-restart-leaves-dead-mount.md).

**Tests.** The cases `daemon/restart_*` and `mount_helper_keeps_callers_lock`, and `tests/operations/test_mount_restart.py`.
