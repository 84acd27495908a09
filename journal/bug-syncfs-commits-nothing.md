# N9: `syncfs` commits nothing (open)

Found by an independent test of suspected bugs, by a model.

**Symptom.** `syncfs` returns 0, and a crash of the mount within the next second loses the accepted writes of open files.

**Cause.** Linux sends `FUSE_SYNCFS` only to `fuseblk` and `virtiofs` mounts, so the daemon never learns of the call.

| Attempt | Result |
|---|---|
| The INIT flag `FUSE_HAS_SYNCFS` (bit 43), which a patch for later kernels adds | Linux 7.3 does not offer it, even to root: its highest flag is bit 42. An implementation could not be tested |
| Mount as `fuseblk` on a loop device | Not built. It needs root and a block device on every node, changes the file system type, and makes each `sync` of the node wait for a paused daemon |
| Commit every write before its reply | Not built. It makes every write synchronous |

**Test.** `syncfs_commits_nothing`, as an expected failure.
