# The takeover of a moved mount kills programs

**Found by** an independent test of the operator's tools, by a model. After a bind mount and an unmount of the first path, a takeover reported success, and mappings then raised SIGBUS.

**Cause.** The successor took the device of whatever was at the first path, after it had taken the token.

**Fix.** The offer has the device, and the successor finds a path to its root in the mount table. It clones the mount before it takes the token, so a later move has no effect,
and a mount without a path is refused. Passing the old daemon's clone would also cover those, but that descriptor is in the private table of one thread.

The first version examined every mount point of the device. For a bind mount inside the volume, the daemon then waited for its own reply, so those are skipped.

**Cost.** The pause includes one read of the mount table.

**Tests.** The cases `takeover_of_moved_mount_kills_programs` and `takeover_with_nested_bind_mount_hangs`.
