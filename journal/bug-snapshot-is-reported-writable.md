# `access(W_OK)` succeeded in a snapshot (G15)

**Found by** an independent test of snapshots, by a model.

**Cause.** With `default_permissions`, `fuse_permission` (`fs/fuse/dir.c`) decides by the mode and never sends ACCESS. Only a whole mount can be read-only.

| Option | Verdict |
|---|---|
| Report modes without write bits | Not built. Root would still pass, and `cp -a` would restore the wrong modes |
| Mount without `default_permissions` | Not built. Every permission check would move into the daemon |
| Fail the GETATTR that precedes the check | Chosen. `fuse_permission` returns its error |

**Fix.** An inode of a snapshot gets no attribute timeout, so each check sends a GETATTR. It gives EROFS if the caller is in `access` with `W_OK`, and its stack shows neither the path walk, which can leave the snapshot again, nor an overlay.

**Cost.** Only inside snapshots: one inspection for each GETATTR, and one GETATTR for each directory of a path. It was not timed.

**What remains.** The number and the arguments of a 32-bit program's call are ambiguous in `/proc`, so it gets the mode's answer.

**Test.** `snapshots/snapshot_is_reported_writable`.
