# Kernel caching of names and attributes

`walk-origins.md` continues this entry: the default now also caches attributes of directories and absent names.

## Problem

With zero timeouts and `default_permissions`, `stat` of a path with four components takes nine FUSE round
trips: a GETATTR for each directory's permission check, a LOOKUP per component, and the final GETATTR.

## Options

This is an analysis against `fs/fuse/dir.c`. Three unsafe variants were built and are measured below.

The kernel computes an expiry as `jiffies + timeout` in the calling task, after it wakes
(`fuse_change_entry_timeout`). If the whole node pauses between the reply and that wake-up, the entry is
valid for a full timeout after the pause. The daemon can invalidate it, but nothing makes the daemon run
before the caller's next system call. So every call needs one step that reaches the daemon.

| Variant | Round trips | What stays stale after a pause |
|---|---|---|
| Everything cached | 0 | Any name or attribute |
| Only the root's attributes uncached | 1 | Paths relative to a working directory or a descriptor |
| Directories cached; files and absent names uncached, with ESTALE after a lapse | 2 | `stat`, `access` and `chdir` of a directory |
| Entries uncached, attributes cached, so that each LOOKUP refreshes what the walk uses next | 4 | `stat(".")` and `fstat` of an `O_PATH` descriptor. The daemon is not told about either reference |
| Entries cached, attributes uncached | 5 | Nothing, but recalls need entry invalidation, which takes the parent's lock, or a new epoch, which drops every entry and detaches bind mounts |
| No `default_permissions`; the daemon checks in LOOKUP | 5 | Nothing, but the daemon must read groups and capabilities from `/proc` and evaluate ACLs itself |
| Nothing cached (the first version) | 9 | Nothing |

P2 rules out the first four as a default. Two more facts rule out every timeout on attributes: the kernel's tick
count stops during a suspend, and after a pause of a virtual machine one CPU can run before another has advanced it.

## What path walks cost

Commit `8737799` selects an unsafe variant with `ARENAFS_UNSAFE_CACHE`, and `b64f698` removes them. They neither
check permissions in the daemon nor invalidate entries, so their gains are upper bounds for a safe design.
The machine and method are those of `baseline.md`: array on tmpfs, median (worst) of three alternating runs of 6 s.

| Variant | `farm` frames/s | p99 ms | CPU s/GB | `job-start` jobs/s | p99 ms | Stale results |
|---|--:|--:|--:|--:|--:|--:|
| Default | 75.0 (71.6) | 614 (672) | 4.52 (4.67) | 48.0 (45.9) | 853 (861) | 0 |
| `no-permissions`: no `default_permissions`, no ACL capability | 89.9 (84.9) | 534 (556) | 4.05 (4.18) | 87.9 (84.6) | 479 (498) | 0 |
| `directories`: the same, with 1 s entries for directories | 104 (99.2) | 460 (469) | 3.67 (3.88) | 338 (325) | 190 (206) | 0 |
| `everything`: `default_permissions`, with 1 s entries, absent names and attributes | 105 (99.6) | 465 (488) | 3.69 (3.95) | 1,006 (962) | 98 (106) | 95,486 |

- Cached directory entries give `farm` as much as caching everything does, 1.4 times, and give `job-start` 7 times.
- Path walks are therefore not the only limit of `farm`. With everything cached it has 1.4 times the frames/s of
  the best peer, against a goal of 5.
- `job-start` never renames or removes a directory that a reader has looked up, so the absence of stale results in
  `directories` does not show that the variant is safe.

## Rejected: no `default_permissions`

It looked like the best safe design, with one or two requests at any depth. But without `default_permissions`,
`fuse_permission` succeeds for everything except `access`, `chdir` and the execute bit, and these send no request:

| Call | Result |
|---|---|
| `open` of a FIFO, `connect` to a socket | Any user who can search the parent gets through |
| `inotify_add_watch`, `fanotify_mark` | Any user sees the names in a directory of mode 0700 or 0711 |
| `execve` of an unreadable program | The process stays dumpable |

Refusing the LOOKUP breaks `ls -l`, and misses references through a working directory or `O_PATH`. Giving such
callers another node breaks the owner's `getcwd`. The design also gains nothing under directories that only a group
may search, which is how shows are usually kept apart. It was not built.

Also rejected on paper: caching the attributes of every directory that is nobody's working directory. The daemon
learns of `chdir` and `O_PATH` only by reading `/proc/TID/syscall` in every walk.

## Chosen: entries behind the parent's GETATTR

`may_lookup` precedes every use of an entry, and with no attribute timeout it sends a GETATTR for the directory.
A directory's `data_version` changes with its entries. If it has changed, the daemon resolves the cached names again,
and holds the reply while a wrong one is valid. This needs no hook in recalls or sessions, and no writer waits.

**How to get rid of a wrong entry.**

| Option | Verdict |
|---|---|
| `notify_inval_entry` | Takes the directory's lock. `may_create` sends the same GETATTR under that lock, so the wait deadlocks on one node. A daemon that is killed inside the call hangs |
| ESTALE for the GETATTR | `fstat` and `fchdir` send the same request, and are not repeated |
| `FUSE_EXPIRE_ONLY` | The same lock, and a revalidation in flight overwrites it |
| `FUSE_NOTIFY_INC_EPOCH` | Linux 6.16. Invalidates every entry, which detaches bind mounts and breaks `getcwd` |
| Short timeouts, and waiting for them | Chosen. No lock, no notification, the same on every kernel |

**When a timeout has expired.** It starts when the caller wakes. The daemon takes the caller's next LOOKUP or GETATTR
as the latest start. If none comes, as after `open(O_PATH)`, `/proc/TID/stat` must twice show the thread asleep, gone
or with more user time. Expiry is measured on `CLOCK_MONOTONIC_COARSE`, which stops with the tick count.

**Wrong guess.** Threads in state D were left pending, in the belief that one that waits for a lock of this mount has
sent a request first. `getdents` takes the directory's lock without one, so `readlink`, `getdents` and a local rename
deadlocked for 30 s. A kernel stack without a FUSE frame now counts as progress (`78617c8`). A thread that runs in the
kernel without end, or blocks in another FUSE mount, still leaves its timeout pending.

**Entries that move.** A rename takes the timeout along to a name for which the daemon has no record, and so does a
lookup that finds a known directory under a new name. A rename now waits for its source's timeout. A directory's node ID
includes its name, so the kernel never moves one by itself. The cost: after another mount renames a directory within
its parent, `getcwd` inside it no longer recovers.

**Failure.** The history test without faults returned ESTALE once in 16,606 calls. The probable cause: a wait between
a rename's lookups and its request let another mount replace the target, and the kernel's single retry waited again.
A directory now gets no timeouts for 1 s after a wait. In 2 of 40 later runs, `symlink` returned ESTALE: the kernel does
not retry it after the lookup of the new name, so a lookup in a reclaimed directory now gives ENOENT. After that, 1 of 60
runs had one ESTALE from a write, at a load average above 100. `estale-races.md` traces it.

**Only directories.** Caching files and absent names too would save one request in eight, on hits only, and the
replacement of a popular file would stall walks through its directory.

## `kernel_cache = "all"`

It adds those entries, behind the same check, and attribute timeouts of at most half the remaining lease. A recall is
acknowledged when the timeout has expired. `notify_inval_inode` would be faster for the writer, but misses an inode
whose first LOOKUP is in flight. A per-thread timer zeroes the timeout of a reply that is written late.

It passes the tests with a daemon stopped before its reply, and with the daemon and the caller frozen for 10 s.
No signal or freezer stops a thread between its wake-up and the start of the timeout, so those tests cannot show the
remaining hole. A real-time process on the caller's CPU can, and `test_caller_that_wakes_after_the_lease_has_ended`
uses one. The default passes it. With `"all"`, the same steps gave a stale `stat(".")` in 3 of 3 runs, so that mode is off.

## Gains

`docs/kernel-cache.md` has the table and its method. Against no caching, directory entries give 1.7 times on `job-start`
and on a repeated `stat`, and 1.3 times on `farm`. `"all"` gives 7.6, 72 and 1.7 times.

The default misses the goals for `job-start` and for a cached `stat`. Its floor is one request per directory: any
directory can be a working directory, so none may have cached attributes. A job makes 530 walks through six
directories, or about 3,900 requests. At the measured 14 µs for each, that is 55 ms even with no other load.

`"all"` stays far below the 1,006 jobs/s of the unsafe variant. The probable cause is that these runs last 3 s, in
which an eighth of an item's age is a short timeout, and that most modules are requested fewer than seven times.

pjdfstest passed all 8,798 cases in both modes. The test of the reply guard first passed without the guard, because a
lookup refreshed the attributes. It now polls `.`, and its mutant fails.

## Requests that were not removed

| Request | Why it stays |
|---|---|
| FLUSH of a read-only handle | It is the only notice that `close` must release the process's record locks, also those taken later or through another descriptor |
| LOOKUP after a listing (READDIRPLUS) | Without timeouts the kernel repeats the lookup. The daemon prefetches instead: `own-mutations.md` |
| GETXATTR of the ACL, for a caller who is not the owner | `fuse_perm_getattr` forgets the cached ACL before every GETATTR |

## A hang that the tests found

`stat(1)` asks for the birth time, so the kernel sends FUSE_STATX. conda-forge's libfuse 3.18 is built without
`statx`, and its handler is then an empty function: the call hung for ever, and could not be killed. No test had run
that command. The daemon now makes libfuse answer ENOSYS.
