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

- Within a race with another mount, a caller outside the daemon's PID namespace has all capabilities if its uid is 0, and counts
  as a member of the inode's group for a touch or a `user.` attribute.
- Such a caller's write keeps set-group-ID without group execution, as on Linux before 6.2.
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
fails, with ESTALE instead of EPERM or EACCES. `regressions/capable_caller_gets_eperm` tests only the calls by path.

## Two more ESTALE results outside the daemon's PID namespace (N153, N157)

Both were found by independent tests, by models.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| N153 | `rename` failed beside a `chmod` between 0770 and 0775 | Any change of a search bit made the kernel's check uncertain | `has_same_writers` ignores the search bit of a class that cannot write, unless the directory has had an ACL | `regressions/harmless_chmod_fails_rename` |
| N157 | The first `futimens` after a remote `chown` failed | The kernel could have checked the old owner | After a refresh for such a caller, a daemon thread takes the inode's lock, in a `removexattr` that fails. Every later mutation was checked against the new owner | `regressions/capable_caller_fails_on_descriptor` |

The second fix waits for at most 100 ms, because the caller can hold that lock. The old result remains in that case, and if no request
of such a caller has caused the refresh. The kernel's own EPERM for a new owner (N17) comes from `setattr_prepare` in `fuse_do_setattr`,
before any request (`fs/fuse/dir.c`, Linux commit 006ff7498fe8). Only a mount without `default_permissions` skips it.
