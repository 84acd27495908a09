# `x-systemd.automount` deadlocked, and a mount ended with its login (part of N46)

Seen in an independent test of the operator's tools, by a model.

**Cause.** The helper started the daemon with `setsid`. While a mount is pending, autofs lets only the automounter's process group pass the mount point (`autofs_oz_mode` in
`fs/autofs/autofs_i.h`), so the daemon waited for its own mount. And the daemon stayed in the control group of the session that ran `mount`.

**Fix.** On an autofs mount point, the daemon stays in the caller's process group. Outside a mount unit, it starts in a transient scope, if systemd runs.

**Test.** `commands/mount_helper_under_systemd` checks the process group and the scope, with mocks of `findmnt` and `systemd-run`. A single run with a real autofs mount, on Linux 6.1 under QEMU, deadlocked with the old helper and mounted with the new one.
The scope has not run under a real systemd.

**Cost.** Two calls of `systemd-run` per manual mount.
