# A takeover deadlocks if the successor ends at once

**Found by** an independent test of the operator's tools, by a model. Without `--restart`, SIGTERM in step 3, or SIGKILL of the successor after the token, left the first process in `execve` and every call on the mount blocked.

**Cause.** `execve` waits for the other threads before it closes `/dev/fuse`. One of them sends a FLUSH for a marker file at its exit. Nobody answered, and the old daemon's own descriptor kept the connection alive.

**Fix.** The old daemon closes its descriptors of the connection as soon as the token is gone. The successor's exit then ends the connection. It has no cost.

**Tests.** The case `sigterm_during_takeover_hangs_mount`. `tests/operations/test_takeover_signals.py` sends SIGKILL and SIGTERM to the command, the supervisor and both daemons at each of the four steps.
