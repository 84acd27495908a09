# A restart removed the restrictions of slave mount namespaces

**Found by** an independent test of the client, by a model.

**How it showed.** A job in a slave mount namespace had the volume read-only, or a tmpfs over one of its directories. After a crash of the daemon and its restart, the job overwrote files, or saw the covered directory.
The new mount also lacked the dead one's `nosymfollow` and propagation type.

**Cause.** The attachment of the new mount and the unmount of the dead one both propagate. A propagated mount has the flags of its source (`propagate_one` and `clone_mnt` in `fs/pnode.c` and `fs/namespace.c`).
A submount would keep the dead copy in place, but a lookup that the crash fails detaches it, and the supervisor sampled only its own namespace.

| Option | Verdict |
|---|---|
| Refuse the restart | Not built. Every host with a `ProtectSystem=strict` service would lose its restarts |
| Make the parent private for the replacement | Not built. Linux 5.14 cannot rejoin a peer group, and a crash would leave `/` private |
| Propagate no unmount, so that all namespaces keep the dead mount | Not built. Unrestricted services would lose their restart, as would the host of a daemon in a container, and each crash would add a mount to each namespace |
| Set the flags on each new copy | Not built. The copy is writable until then, and stays so if the daemon crashes again |
| Cover each restricted copy with a clone of itself | Chosen |

**Fix.** Before the replacement, the daemon reads the mount table of each distinct root directory in `/proc`. A copy is restricted if it adds a flag, has a submount, or had one in the supervisor's last two samples.
The daemon enters its namespace, makes it private, and mounts a clone on it. The kernel puts the propagated mount beneath that clone, and a propagated unmount leaves the clone in place, so the path gives ENOTCONN at every instant.
If that fails, the restart is refused and repeated. The new mount gets `nosymfollow` before its attachment, and the propagation type after it.

**Cost.** A service with a restricted copy needs its own restart, also after a later unmount and mount on the host. Under a shared parent mount, the supervisor's samples took 29 ms of CPU time per second with 1,413 processes
on a busy machine, and 34 ms with 100 more namespaces. A restart with 100 restricted namespaces took 1.2 s.

**What remains (G4).**

- The kernel does not lock the clone, so a job that may unmount in its namespace can remove it. Only a propagation into a user namespace locks mounts, and never the root of the propagated tree (`attach_recursive_mnt`).
- `/proc` does not list a namespace that only a descriptor, a bind mount or a secondary thread holds.
- As in the host's namespace, no sample has a submount that is less than 1 s old. The finder's case mounted its tmpfs 0.5 s before the crash, and still fails. With 1.5 s it passed 3 of 3 runs.

**Tests.** In `daemon/`: `restart_makes_slave_mount_writable`, `restart_drops_submount_of_slave_namespace` and `restart_drops_mount_attributes`.
`restart_lets_user_namespace_uncover_mount` and `restart_drops_recent_submount_of_slave_namespace` are expected to fail.
