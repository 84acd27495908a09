# N63: a lazily unmounted daemon unmounts its successor

Found by an independent test with ordinary programs, by a model.

**Symptom.** After `umount --lazy` and a new mount at the same path, SIGTERM to the old daemon detached the new mount. Synced frames then
landed on the node's local disk.

**Cause.** `fuse_session_unmount` detaches whatever is at the path.

**Fix.** `SessionDeleter` unmounts only if the path still has the mount's device number. Otherwise it only closes `/dev/fuse`. A successor
can reuse that number only after the old connection has ended, and libfuse does not unmount then.

**Test.** `old_daemon_unmounts_successor`.

**Cost.** A mount that another one covers stays behind as a stale mount.

## Independent test of the fix

A test by a model, with one run, ran SIGKILL after a lazy unmount, forced and lazy unmounts of a paused daemon, and a covered mount. The fix
held, but no run reached a reuse of the device number.
