# G21: a mount at boot gave up before the store was back

**Found by** an independent test on 221 machines, by a model. After a power loss of all machines the store served after 33 and 38 s, and at least 185 of 240 starts of `arenafs mount` had failed by then.

**Cause.** The first join had a timeout of 30 s. The unit `arenafs-mount@` starts the command again, but nothing repeats an entry of fstab.

**Fix.** The first join has no timeout. A refused key still ends it at once, and so does a signal. `mount.arenafs` says after 10 s what it waits for.
systemd ends a mount command after 90 s, so the documented entry has `x-systemd.mount-timeout=infinity`. That option was not run under systemd.

**Rejected.** Returning from `mount` and joining in the background, like NFS's `bg`. Jobs would start on the local directory below the mount point.

**Cost.** A mount with wrong addresses waits until it is interrupted.

**Test.** The case `daemon/mount_exits_before_store_starts`.
