# N115: `mount.arenafs` accepts a name in use

**Found by** an independent test of the operator's tools, by a model. A second mount through a copy of the configuration fenced
the first.

**Cause.** The helper's lock was keyed by the path of the configuration.

**Fix.** It is keyed by the volume id, which the daemon checks against the file.

**Tests.** `commands/mount_helper_accepts_name_in_use`.

**Cost.** None.

## Manual mounts and concurrent helpers

A later test, by a model, saw the helper fence a mount that `arenafs mount` had started, which took no lock, and two helpers stack on one mount point, which both had found unused.

**Fix.** Every mount holds a shared lock on its key file, which needs no privilege and which no other user can take. The helper passes `--exclusive`, which refuses a
locked key. A manual mount without that flag still replaces the holder. The helper also locks the mount point until it is mounted.

The same test covers both.

## A copy of the key file

**Fix.** Every mount also holds an empty memory file whose name is a keyed hash of its key. `--exclusive` searches the links in `/proc/PID/fd` for it. Only root and the
mount's user can read those, so nobody else learns the name. The lock on the key file remains, for a process that `/proc` does not show. A mount in another container
with its own copy of the key is like one on another machine.

**Rejected on paper.** An abstract socket, or a lock on a file that every user can read: `/proc` lists both to everyone, so any user could block the next mount.

**Test.** The same script, in which the helper exited with 0 and the manual mount gave EIO. **Cost.** `--exclusive` reads one link per open descriptor on the machine.

An independent review, by a model, found that the search lay between the test of the lock and its acquisition, so two concurrent commands both took the name. Moving the search still failed in 1 of 20 runs. A command now takes the lock before it tests for another
(`daemon/concurrent_exclusive_mounts_share_name`). Two such commands with different copies of the key could still race, unless the helper started them.
Each created its memory file only after its search. Both took the name in 7 of 20 runs of `daemon/exclusive_mounts_with_copied_key_share_name`.

**Fix.** A command now creates its memory file before the search, skips its own process, and closes the file before it waits. Of two concurrent commands, at least one then sees the other.
That script passed 20 of 20 runs. **Cost.** None.
