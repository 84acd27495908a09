# Mutations outlived the kernel's permission checks (N88, N89, N31, N84, N30, N32)

Found by independent tests of names and mounts, by models.

| Id | Symptom | Cause |
|---|---|---|
| N89 | A rename, create or unlink took effect after another mount had made the directory read-only. A user moved root's read-only directory | Only the kernel checked write permission, before the request |
| N88 | A former owner in a user namespace took an inode back | The daemon skipped its check for such callers if it had observed the current owner, which the kernel had not |
| N32 | Root of a user namespace got EPERM in sticky directories | It was given no capabilities |
| N31 | The old mode permitted an open | Without `CAP_DAC_READ_SEARCH` the refresh of the kernel's inode did nothing, and counted as done |
| N84 | Root's `fchmod` did not set the mode | Any non-owner's request for the mode without set-ID bits was taken for the kernel's own clearing |
| N30 | Set-group-ID survived a foreign write, and a member's `setfacl` from another PID namespace cleared it | FUSE leaves the first to the daemon. For the second, the groups were unknown |

## Fix

Create, Link, Remove, Rename, a touch and a change of a `user.` attribute carry `ExpectedAccess`: the owner, group, write and search
bits and ACL version of each inode that needs write permission. A rename must list each directory that gets another parent.

The first attempt expects what the kernel has checked. That is uncertain only for the first mutation after an observed change,
because the kernel holds the inode's lock from its check to the reply. For that mutation and for each mismatch, `AccessCheck` decides
from `/proc`. If `/proc` does not show the caller, a denial becomes ESTALE, on which the kernel checks again. A prototype that gave
ESTALE for every mismatch showed it to callers in 210 of 500 rounds.

`Caller` reads `uid_map` and `gid_map`. A directory is refreshed through its path if its handle cannot be opened. If a refresh stays
unverified, the daemon checks each LOOKUP and OPEN of that inode itself. `FUSE_SETXATTR_EXT` supplies the kernel's decision on
set-group-ID.

## What remains

- `truncate` and `open` are checked by the kernel alone. It checks before it takes the inode's lock, so ext4 has that race too.
- A regular file has no ACL version, so its precondition covers only the ACL's mask.

## Tests and cost

The eight scripts of these ids, `tests/posix/test_permission_races.py` and `expected_access_test.cc`. A mutation's log entry grows by
one record per directory. The first mutation after a remote change of permissions reads `/proc`.

## A regression

An independent test of mounts, by a model, found that the first `chmod`, `chown` or `touch` after another mount's `chown` failed
for a caller outside the daemon's PID namespace that has capabilities and a uid other than 0. The daemon decided that mutation
without the capabilities. If the refresh has completed, such a denial is now ESTALE, as for names, and the kernel repeats the call
and decides. It repeats no call on a descriptor, so that first `fchmod`, `fchown` or `futimens` (`touch` without `-c`) still
fails, with ESTALE instead of EPERM or EACCES. `permissions/capable_caller_gets_eperm` tests only the calls by path.

## Two more ESTALE results outside the daemon's PID namespace (N153, N157)

Both were found by independent tests, by models.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| N153 | `rename` failed beside a `chmod` between 0770 and 0775 | Any change of a search bit made the kernel's check uncertain | `has_same_writers` ignores the search bit of a class that cannot write, unless the directory has had an ACL | `permissions/harmless_chmod_fails_rename` |
| N157 | The first `futimens` after a remote `chown` failed | The kernel could have checked the old owner | After a refresh for such a caller, a daemon thread takes the inode's lock, in a `removexattr` that fails. Every later mutation was checked against the new owner | `permissions/capable_caller_fails_on_descriptor` |

The second fix waits for at most 100 ms, because the caller can hold that lock. The old result remains in that case, and if no request
of such a caller has caused the refresh. The kernel's own EPERM for a new owner (N17) comes from `setattr_prepare` in `fuse_do_setattr`,
before any request (`fs/fuse/dir.c`, Linux commit 006ff7498fe8). Only a mount without `default_permissions` skips it.

## Callers that `/proc` does not show (N32, N153, N157)

Found by a reading of the code, by a model. With the daemon in its own PID namespace, uid 0 without any capability changed the mode of a file that another
mount had given away, and created entries in a directory that it had protected. The daemon assumed all capabilities for uid 0.

**Fix.** The only evidence is that the kernel has permitted the call. `KernelInodes` lists the permissions that it can have checked, and `is_permission_implied` accepts
the call if all credentials that pass one of them also pass the current ones. Otherwise the result is ESTALE, and the kernel checks again. An `open(O_CREAT)` that
finds another mount's file has no such evidence, and gets ESTALE unless the two IDs suffice.

| Symptom | Fix |
|---|---|
| The kernel's only retry meets another change (N153) | `RepeatedCall` waits for up to 1 s for permissions that are implied |
| A visible caller's refresh left the next call on a descriptor uncertain (N157) | Once a hidden caller has been seen, every such refresh passes the inode's lock |
| A write kept set-group-ID | Only the primary group and uid 0 keep it. POSIX allows any write to clear it |
| 32-bit listings failed | Unknown callers get offsets below 2^31. Numbers per handle would fail an NFS server, which reopens the directory, so an offset is a prefix of the cookie |

**Tests.** `tests/posix/test_hidden_callers.py` and `ShortOffsetsTest`.

**Cost.** N153 and N157 now also reach real root, where the old permissions needed no capability. A listing of such a caller reads one more page for each page.
A supplementary member's write clears set-group-ID. Each kernel inode takes 24 more bytes.

**Still open.** N157 has no right answer: `fuse_do_setattr` (fs/fuse/dir.c) sends the same request for a former owner with and without CAP_FOWNER, and
the kernel repeats no call on a descriptor (`permissions/hidden_root_gets_estale_on_descriptor`). N153 remains for the same reason once the one retry is used.
uid 0 still stands for CAP_SYS_ADMIN in LISTXATTR (`permissions/hidden_root_lists_trusted_names`): omitting the names would make root's backups silently incomplete.

## The sticky bit, set-ID bits and a daemon without file handles (N32)

| Symptom | Cause | Fix |
|---|---|---|
| uid 0 without capabilities removed a file that another mount had just given away | The store exempted uid 0 from the sticky bit | The first attempt names `kUnprivilegedRootId`. After a refusal, `StickyCheck` looks for CAP_FOWNER |
| A hidden user with CAP_FOWNER always got EPERM in a sticky directory | `/proc` did not show the capability | The kernel's check implies it if each owner that it can have seen under the name is foreign. Otherwise the result is ESTALE, and it checks again |
| A hidden uid 0 without CAP_FSETID kept set-ID bits that another mount had just set | uid 0 stood for the capability | The bits stay only if the kernel knew them, and so has kept them |
| A hidden uid 0 kept a file's former permissions | Without `CAP_DAC_READ_SEARCH`, no refresh reached a file | The daemon opens the file by its last name, and waits up to 100 ms for that |
| With such a daemon, a write at an earlier size of a file gave ESTALE for ever, and SQLite failed (found by an independent test of mounts, by a model) | The same | The same |

**Tests.** `tests/posix/test_hidden_callers.py` and `names/container_overwrite_gives_estale`.

**Cost** (not measured). Root's removal of a foreign name in a foreign sticky directory takes a refused mutation and a read of `/proc`. A hidden root's change
of data clears set-ID bits that its kernel has not seen yet. Two tables take up to 5 MiB.

**What remains.** The last two fixes do not reach a file that is used through a descriptor after its name has gone, until a lookup of a new name.

## A former owner of a file that no refresh reaches (N32)

**Symptom.** Found by a reading of the code, by a model. With a daemon in its own PID namespace and without `CAP_DAC_READ_SEARCH`, a former owner changed an open file that another mount had renamed or removed, and given away.

**Cause.** uid 0 was exempt from the check while no refresh could be verified. And the first ESTALE discarded the earlier permissions, although the kernel checks the owner without a request, and so keeps the old one.

**Fix.** `list_cached_states` keeps them until a verified refresh or a successful SETATTR, for every uid. A hidden caller's request repeats such a refresh, and a local rename updates the name that it uses.

**Tests.** `permissions/former_owner_changes_renamed_file` and `test_hidden_callers.py`, which also has its `O_RDONLY` descriptors again.

**Cost.** On such a file, N157's ESTALE lasts until a lookup of the new name, and each request of a hidden caller attempts a refresh. Each kernel inode takes 24 more bytes.

**A regression.** An independent test, by a model, showed that root's calls by path then gave ESTALE for ever below a directory that the daemon cannot search (`permissions/hidden_root_gets_permanent_estale`).
The reply to a path walk now ends the earlier permissions too. The kernel can discard that reply beside a write, so a race stays open (N32, `permissions/former_owner_keeps_permissions_beside_writes`).

## Prototypes for what stays open

Each was built, and run on Linux 7.3 on a busy machine. The sources are those of Linux 6.12.124, whose `fuse_get_req` (fs/fuse/dev.c) gives a request only a uid, a gid and, for these callers, the thread ID 0.

| Id | Why the request does not suffice | Prototype | Result |
|---|---|---|---|
| N32 | Neither `vfs_listxattr` (fs/xattr.c) nor `fuse_listxattr` (fs/fuse/xattr.c) filters names by capability | Omit `trusted.` names | Real root's `cp -a`, `rsync -aX` and `tar --xattrs` dropped the attribute, with exit code 0 and no message |
| N32 | The same | EPERM if there is such a name | `cp -a` silently dropped the `user.` attribute too. `tar` did with a warning and exit code 0, and `rsync` copied nothing |
| N153 | `do_mkdirat` (fs/namei.c), like the other calls by path, retries once | After the first ESTALE, delay the acknowledgement of recalls by 100 ms, so that no change meets the retry | `permissions/hidden_member_gets_estale_by_path` still failed 4 of 4 runs. An acknowledgement delays the reply to a change, not the change |
| N157, N185 | `vfs_fchmod` (fs/open.c) does not retry, and `setattr_prepare` precedes every request | Refresh an open inode before acknowledging its recall | `fchmod` gave ESTALE on 97 of 100 new files, and the remote `chown` took 533 ms instead of 8 ms, probably because the refresh waits for that same acknowledgement. On one file that changed repeatedly, 100 of 100 calls failed |

Both prototypes for N32 lose data in plain use, whereas the bug shows only names, and only to uid 0.

## An ACL with an empty mask

Found by a reading of the code, by a model. `acl_permission_check` (fs/namei.c, Linux 6.12.124) ignores such an ACL, so its named users and groups get the permissions of others. The daemon's repeated
check refused them. `has_access` now follows the kernel, at no cost. The test is `PermissionsTest.AclWithAnEmptyMaskIsIgnored`.
