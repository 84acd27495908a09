# A job in a chroot on the volume prevented the restart

**Found by** an independent test of [an earlier fix](bug-restart-removes-namespace-restrictions.md), by a model. No release has the bug.

**How it showed.** A job was in a chroot into an image on the volume, with the volume bound read-only inside it. After a crash of the daemon, each restart was refused until that job had exited.
So it was with an overlay root whose lower layer was on the volume, with a subdirectory bound over the parent of the mount point, and with a copy whose path exceeded `PATH_MAX`. 0.9.0 restarted in each case.

**Cause.** The daemon opens each restricted copy by its path. A path through the dead mount gives ENOTCONN, or ESTALE through an overlay, which counted as a failure to retain the copy.

**Fix.** Those errors and ENAMETOOLONG count as those of a covered copy do: the absolute path reaches no replacement either.
A later independent test, by a model, showed that a working directory still can, as in 0.9.0 (`daemon/restart_makes_unreachable_copy_writable`, G4).

**What remains (G4).** Neither has had an attempt at a fix.

- If the path leads through another file system that does not respond, the restart waits for it. 0.9.0 did not. A restart that skipped the copy could make it writable.
- A namespace that adds its restriction between the daemon's list of processes and the replacement gets the writable mount, as every slave namespace did in 0.9.0. With about 35 starts per second, 1 or 2 jobs did in each of 8 restarts.

**Tests.** In `daemon/`: `restart_is_refused_for_chroot_in_volume`. `restart_waits_for_other_file_system` and `restart_misses_new_slave_namespace` are expected to fail.
