# Simultaneous restarts uncovered the local directory

**Found by** an independent test of the client, by a model, before a release had it.

**How it showed.** Before Linux 6.5, eight mounts under one private parent mount crashed together. One path ended as the local directory.

**Cause.** Each daemon makes the parent shared for [its propagation](bug-restart-leaves-dead-mount.md), and then restores it. If another daemon restored it first, the attachment to the clone
succeeded but propagated nothing. The dead mount was detached all the same.

**Fix.** The dead mount is detached only if the mount table shows the new one as its parent. Otherwise the daemon repeats the propagation with a clone of the new mount.
After 16 attempts it mounts on top of the dead one, which is safe. A lock among the daemons was not built, because it would not bind an administrator.

**Test.** `daemon/baseline_concurrent_restarts_expose_directory`.
