# The mount's unit waits for a daemon that has exited

Found by an independent review of outside interfaces, by a model.

**Symptom.** If the daemon exited before it had mounted, `systemctl start` and `remote-fs.target` waited for the start timeout of 90 s.

**Cause.** systemd acts on the exit only after `ExecStartPost` has ended, and that loop waited only for the mount.

**Fix.** The loop also tests `$MAINPID`. `tests/packaging/test_units.py` runs the command, without systemd. It costs nothing.

The same review found that the servers' units precede all network mounts, even one that holds a LUN file. That order stays: fstab mounts of arenafs
rely on it to stop before the servers. `docs/deployment.md` gives a mount unit for which `systemd-analyze verify` finds no cycle.
