# The mount unit timed out, and jobs wrote to the local disk

**Found by** an independent test of the units under systemd 252, by a model.

| How it showed | Cause | Fix |
|---|---|---|
| If the store started over 90 s after the node, the jobs that follow `remote-fs.target` wrote below the mount point | The daemon waits without a timeout, but the unit had the default one | `TimeoutStartSec=infinity`, as in the fstab entry |
| After SIGKILL of the supervisor, `systemctl start` succeeded while the path gave ENOTCONN | `findmnt` also lists the dead mount | The check requires a successful `statfs` too |

**Cost.** `remote-fs.target` waits for as long as the store is down.

**Tests.** `test_mount_unit_waits_for_store_without_timeout` and `test_mount_unit_does_not_accept_dead_mount`. Neither runs systemd. The tester confirmed the first setting under it.
