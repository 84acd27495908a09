# Smaller bugs of names (N82, N76, N87, N17, N133)

Found by independent tests, by models.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| N82 | A restored directory stayed empty on the mount that had deleted it | Its lookup returned the node that the kernel had marked as dead | `NodeTable` retires a node at its removal | `backup/restored_directory_stays_empty` |
| N76 | On Linux 6.1 and 6.12, one EIO detached the mounts below a directory | They take any failed revalidation, except ENOMEM, for a removed entry | Before Linux 7.3, the failed lookup of a directory that the kernel holds gives ENOMEM | `names/failed_lookup_detaches_submount` |
| N87 | `linkat` of a reopened `O_TMPFILE` file gave ENOENT | Only the creating handle could link it | Another handle takes over | `names/unnamed_file_link_after_reopen` |
| N87 | 32-bit programs listed every directory as empty | Offsets have 63 bits | A handle of a 32-bit process numbers its cookies | `names/readdir_fails_in_32_bit_program` |
| N17 | `getxattr` returned an old ACL for ever through `..` or an `O_PATH` descriptor | The kernel caches ACLs without a timeout | An invalidation precedes each ACL reply, unless a recall will send one | `test_acl_is_current_through_paths_without_a_lookup` |
| N133 | A file that was renamed into a full quota could grow | The writer kept the allowance of its create | The result of a rename, or of a link of an unnamed file, lowers it | `quotas/file_moved_into_full_quota_has_no_limit` |

For N76, replying with the last known entry was rejected: if the store returned before the next request, the walk would continue in
a directory that may have been renamed long ago. The first kernel that does not need ENOMEM is unknown; 7.3 is the oldest seen.
The script passed once on Linux 6.1.197 under emulation.
A later independent test, by a model, detached a bind mount on a regular file in the same way (`names/failed_lookup_detaches_file_mount`).
The daemon has no complete record of the kernel's file entries, so on those kernels every failed lookup now gives ENOMEM instead of EIO.

## Cost

The first read of each directory handle reads `/proc/PID/auxv`. Each ACL that the kernel reads adds one notification. Neither was measured.

## Still open

- The kernel refuses a new owner's `chmod` or `chown` without a request if the path needs no lookup (`permissions/stale_acl_and_owner`).
  A prototype polled the owners of all cached inodes, which only shortens the error, and broke the test that a cached walk is quiet.

Two other remainders were fixed later: [32-bit programs outside the daemon's PID namespace](bug-permissions-not-rechecked.md), and
[an open file that another mount moves into a quota](bug-quota-accounting.md).

## Independent test of the fix

A test by a model, with one run, tried the fix of N82 with directories that were replaced by a rename, removed remotely, nested or inverted,
and with a held file, symbolic link and FIFO. The fix held.
