# One rename succeeded on two mounts (N61, N53)

Found by an independent test of names, by a model. Three mounts claimed 600 jobs with `rename`, and 686 to 711 calls returned 0.
Acknowledged exchanges had no effect. The history model accepted this on purpose.

## Cause

The kernel looks up the source, then the target, and `vfs_rename` returns 0 without a request if both are one inode. Another
mount's rename between the lookups makes them so.

## Fix

`rename_lookups.cc` answers the second lookup with an alias node, so that the kernel sends RENAME and the store decides. Hard links
keep their node if the first name still resolves to the inode with the same change time, which proves that both names existed together.

| Caller | How the target's lookup is recognized |
|---|---|
| Default | The thread found the same file under another name, and has sent no GETATTR since. If that name is absent by now, the reply is "absent", so that `RENAME_NOREPLACE` gives ENOENT |
| `kernel_cache = "all"`, where a cached source sends no request | `FileNames` has another name of the file, and `/proc` shows a rename |
| Outside the daemon's PID namespace, or an unidentified call | `FileNames` has another name, and a daemon thread cannot take the lock of that name's directory within 100 ms. A rename holds it throughout |

The last test also matches an `unlink` or `open(O_CREAT)` that holds the lock itself. OPEN and a resize of an alias give ESTALE,
after retiring the old names, so the kernel's retry gets the real node.

The model no longer has the exemption, and takes a path call that fails with ESTALE or EINTR to have no effect.

## Rejected

- ESTALE for the second lookup: a prototype lost twice in exchanges, and the caller saw the error.
- An alias for every new name of a file: an `O_PATH` descriptor of it could never be reopened, and a FIFO would split in two.

## The kernel's NFS server

`nfsd_rename` checks permissions between its lookups, so the first rule did not match it. A model found this in the code. A kernel thread,
which has neither a session nor an address space, now uses `FileNames`, and its stack shows the rename. `names/nfs_rename_succeeds_on_two_mounts`
speaks NFS 3 to that server. On emulated Linux 6.1.197, 500 jobs were claimed 528 times before the fix and 500 times after it. The case is skipped
on a kernel without the server. Each lookup of a file costs two calls of `getsid`.

## A false EEXIST (N152)

`RENAME_NOREPLACE` can give EEXIST although the source was gone before another file took the target's name: the kernel refuses by
its two lookups. A tester saw it about once in 2,000 to 25,000 calls of a preempted caller. The lookup of the target now reads the source
again (N152). If its inode or change time differs, and `/proc` shows `RENAME_NOREPLACE` with these two names, the reply is "absent", and
the store decides. A rename onto an existing file therefore resolves one more name. Callers without the first rule are not covered. The test is `names/no_replace_gives_false_eexist`.

An independent test of names, by a model, found that a mere `touch` of the source then detached a bind mount on the target
(`names/refused_rename_detaches_target_mount`). If the source exists, the daemon now also reads the target again, and keeps it unless that
has changed too. A mount on the target is still lost if the source vanishes during the call.

The same now holds for directories (`names/no_replace_of_directory_gives_false_eexist`, `test_directory_is_never_its_own_conflict`). The reply is "absent"
only if the kernel does not have that directory at the target, or if it is the source itself, so no mount below a true target is detached. With four processes
that moved one directory between two names on two mounts, EEXIST fell from 194 of 6,983 calls to none of 4,687, in the same time.

`do_renameat2` refuses without a request, so only the reply to the target's lookup can prevent it. That leaves these cases:

- The kernel has cached the source, which is common only with `kernel_cache = "all"`. No request then names it, and the names in the call cannot tell the
  lookup of `a/job` from that of `b/job`. "Absent" for the wrong one would be a false ENOENT.
- The daemon cannot inspect the call (`names/hidden_caller_gets_false_eexist`). A LOOKUP has no flags, and "absent" would be wrong for any other call.
- The kernel has another directory at the target, which has left it during the call, or has left and returned.
- The source's name is also a directory in one of the two paths.

A prototype guessed for callers outside the daemon's PID namespace: it replied "absent" if the name that they had looked up last had changed, and the target's directory
stayed locked for 100 ms. Exchanges of two files on two mounts then gave a false ENOENT in 15 of 1,099 calls, against none of 1,153 without it (one run of 8 s each). It was dropped.

## Tests and cost

`names/rename_succeeds_on_two_mounts`, `tests/posix/test_rename_races.py` (each kind of caller), and two cases of `checker_test.cc`.
Outside the daemon's PID namespace, the first use of a remotely renamed file starts one thread, and waits 100 ms if the call
locks the old name's directory.
