# The mount lost track of the kernel's directories (N77, N86, N19)

Found by independent tests of limits, names and mounts, by models.

| Id | Symptom | Cause |
|---|---|---|
| N77 | After 50,000 local renames of directories, an earlier one lost `getcwd`, its `flock` and its bind mounts | A node ID was a hash of the location, with an LRU cache of the exceptions |
| N86 | With the daemon in its own PID namespace, a rename broke `getcwd`, and `rmdir` marked a live directory as dead | The looked-up directory was recorded by thread ID, which is zero for all such callers |
| N19 | File handles gave ESTALE after an eviction | No `FUSE_EXPORT_SUPPORT`, and a new generation for each instantiation of a directory |

## Fix

`NodeTable` records the location of each directory node until FORGET. The node ID is the inode ID, unless the kernel holds that
node elsewhere. Callers without a thread ID use the table's last reply. `file_handles.cc` answers LOOKUP of `.` and `..`.

A handle can make a cached directory the origin of a walk without a request. The mount therefore stops caching attributes of
directories when it sees `name_to_handle_at` or resolves a directory's handle. This replaces
`test_file_handle_does_not_outlive_its_origin`, which required the ESTALE.

A handle contains the node ID, so that of an alias gave ESTALE once a path had reached the directory under another node: the kernel connects a handle's
directory by a lookup of its name (`reconnect_path` in `fs/exportfs/expfs.c`). Before the reply to its LOOKUP of `..`, the daemon now connects the node to the
parent under a temporary name, which it drops at once. The result is an alias, with the limits of `bug-remote-directory-rename.md`. Each such connection starts
two threads. The test is `test_file_handle_of_an_alias_outlasts_its_eviction`.

After a lazy unmount, the daemon has no path to its mount. For that lookup it now opens the caller's working directory or one of its descriptors through `/proc`,
since `open_by_handle_at` needs one on the mount. The test is `names/file_handle_of_alias_gives_estale`. The cost is a scan of those descriptors.

## What remains

- After a lazy unmount, the handle of an alias still gives ESTALE to a caller that the daemon cannot inspect (`names/hidden_file_handle_gives_estale`).
  A descriptor of its own mount would keep that alive for ever. Returning the alias for the real name would detach the mounts below the other node.
- A handle that the mount never saw being issued (from a descriptor, or from another mount) and whose directory is cached escapes
  `WalkOrigins`. Recalls still invalidate its attributes, so only the pauses that affect `kernel_cache = "all"` matter.
- Without thread IDs, a revalidation by another caller between the lookup and the request of an `rmdir` can still replace the last reply (N272).

## Tests and cost

`names/local_rename_record_evicted`, `names/renames_outside_pid_namespace`, `names/file_handle_after_eviction`, and
`test_file_handle_ends_the_caching_of_attributes`. Each directory in the kernel's cache has a record with two copies of its name.

## Independent test of the fix

A test by a model, with one run, ran 3,001 `RENAME_EXCHANGE` calls, 56,000 renames and a fence against the fix of N77. `getcwd`, the `flock`
and the submount stayed valid.
