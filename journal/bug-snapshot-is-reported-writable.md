# `access(W_OK)` succeeded in a snapshot (G15)

**Found by** an independent test of snapshots, by a model.

**Cause.** With `default_permissions`, `fuse_permission` (`fs/fuse/dir.c`) decides by the mode and never sends ACCESS. Only a whole mount can be read-only.

| Option | Verdict |
|---|---|
| Report modes without write bits | Not built. Root would still pass, and `cp -a` would restore the wrong modes |
| Mount without `default_permissions` | Not built. Every permission check would move into the daemon |
| Fail the GETATTR that precedes the check | Chosen. `fuse_permission` returns its error |

**Fix.** Each such check sends a GETATTR, because [no inode of a snapshot has an attribute timeout during it](bug-snapshot-walks-are-slow.md). It gives EROFS if the caller is in `access` with `W_OK`, and its stack shows neither the path walk, which can leave the snapshot again, nor an overlay.

**Cost.** Only inside snapshots: one inspection for each GETATTR.

**What remains.** The number and the arguments of a 32-bit program's call are ambiguous in `/proc`, so it gets the mode's answer. The case is `snapshots/snapshot_is_writable_for_32_bit_program`.

**Test.** `snapshots/snapshot_is_reported_writable`.
