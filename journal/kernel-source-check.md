# Four known issues against the kernel's source (N152, N318, N18, N23)

These rows stayed listed for reasons that no review had compared with the source. A model read Debian's Linux 6.12.124, and `fs/fuse/dir.c` of
upstream commit `006ff7498fe8`. Neither 5.14 nor 7.3 was read.

## N152, EEXIST from `RENAME_NOREPLACE`: not a bug

`do_renameat2` (fs/namei.c) calls `lookup_one_qstr_excl` for the source and then for the target, and returns EEXIST if the second entry is positive.
That precedes `vfs_rename`, so no file system is asked. `fuse_lookup_init` sends only the parent and the name. The row's reason is correct.

Its verdict is not. The target's entry is positive only if the target existed at an instant of the call: `fuse_dentry_revalidate` asks the daemon for
`LOOKUP_RENAME_TARGET`, an older kernel uses an entry under a lease, and `find_entry` retains only a directory that left during the call. At that instant the
condition for EEXIST holds, and the call changes nothing, so it is linearizable there. If the source has vanished by then, ENOENT applies too, and POSIX
lets a call return any error that applies (XSH 2.3). P2 says that each entry is a read of its own. NFS passes through the same lines, before `nfs_rename`
refuses every flag. The row moves to `posix.md`. The daemon still prefers ENOENT where it can, and the cases for that stay.

## N318, ENOMEM in an outage: no fix exists

`fuse_dentry_revalidate` passes on `-ENOMEM` and `-EINTR`, and returns 0 for any other error. `lookup_dcache` and `lookup_fast` then call `d_invalidate` (fs/dcache.c),
which unhashes the entry and calls `detach_mounts` for each mount on or below it. `getcwd` gives ENOENT for an unhashed directory. So there are four replies:

| Reply to the revalidation | Effect |
|---|---|
| EIO, or any other error | Containers lose their bind mounts for ever, because of a passing outage |
| EINTR | Programs repeat the call without end, and the outage is never reported |
| The old node without timeouts, and EIO for the next request | `O_PATH`, and a walk that crosses a mount on that name, send no next request. They would succeed on a stale name, which breaks P2 |
| ENOMEM | The call fails and changes nothing, with the wrong number |

NFS does not share it: `nfs_lookup_revalidate_done` passes on every error but ESTALE and ENOENT. The promises name EIO, so the row stays.

## N18, a directory that another mount renames: no fix exists

- `getcwd` (fs/d_path.c) runs `d_unlinked` and `prepend_path` under `rcu_read_lock`. It calls no file system and cannot wait.
- `follow_dotdot` (fs/namei.c) returns `dget_parent`, and FUSE has no `d_weak_revalidate`. Only the permission check before it can be delayed, as the daemon does.
- `fuse_notify` (fs/fuse/dev.c) has no code that moves an entry. Only `d_splice_alias` does, in a lookup. Its `__d_unalias` takes `s_vfs_rename_mutex` and the old parent's
  lock by `trylock`, and otherwise gives ESTALE. A local `rename` holds that mutex while it waits for the store.

A remote rename could wait for the move on each mount, but not for a paused mount, nor for one whose own `rename` waits for it. [Longer waits](bug-remote-directory-rename.md)
were built and removed. NFS uses the same three functions, and moves an entry only when a program looks up the new name. P2 forbids the lag, so the row stays.

## N23, the offset after an append: no reply can fix it, but an earlier size can

`fuse_direct_write_iter` (fs/fuse/file.c) calls `generic_write_checks`, which sets `ki_pos` to the cached `i_size`, before any request. `fuse_direct_io` adds only the
reply's length, and `fuse_file_llseek` answers `SEEK_CUR` itself. `fuse_cache_write_iter` refreshes the size only with `writeback_cache`, under which the kernel ignores the daemon's sizes.

`nfs_file_write` calls `nfs_revalidate_file_size` first. So NFS has the right offset after an append that ended before the call, and a wrong one, with overwritten data,
after a concurrent append. To equal that, the kernel must have the new size before the other mount's commit is acknowledged, which N17 needs too.
