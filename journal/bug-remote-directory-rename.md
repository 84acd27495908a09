# The kernel kept a directory where another mount had moved it from (N18, N19)

Found by independent tests of the cluster, of names and of programs, by models. After B renamed a directory, `..` on A named the old
parent, so `unlink("../scene")` deleted the wrong file. `getcwd` kept the old path. A lookup of the old name detached the bind mounts
below it, so a job wrote through what had been a read-only mount. The new name got a second node, with its own `flock`.

## Cause

Nothing moved the kernel's entry. `follow_dotdot` and `getcwd` read `d_parent`, and `d_invalidate` follows a failed revalidation.

## Fix

- `DirectoryTracker` has one node per directory that the kernel holds. While the node's entry is leased, it costs no query. The recall
  of that entry starts a check. Other ends of a lease cause one at the next use, or in a sweep of 400 nodes per second.
- `DirectoryMover` looks up the new name on a daemon thread, and the reply names the old node, so `d_splice_alias` moves the entry.
  Ancestors move first. A live directory at the target first moves to a temporary name, which also covers an exchange.
- The kernel reads a directory's attributes before each step in it. That reply waits for the moves of the directory, its ancestors
  and its subdirectories. The same request is sent under the locks that a move needs, so the caller's kernel stack decides: a walk
  waits for up to 60 s for the directory's own move and 1 s for the others, and a later phase not at all. Without a stack the limits are
  1 s and 150 ms. If the directory's own move is still missing, the call gets ESTALE.
- A LOOKUP of the old name that races with the rename returns the old directory. That is linearizable only if the caller's check of
  the parent preceded the rename, so the node must have been verified at that location, and no walk may have stopped waiting for it.
- A LOOKUP of the new name returns the same node, and the kernel moves it. A rename gets an alias instead: it holds the mutex that
  the move needs, and would succeed without a request if both names gave one node.

A directory now keeps its node, so its file handles stay valid (N19), except those of such an alias.

## Three regressions

An independent test of names, by a model, found them in the first version. In its 13,000 random calls no `..` was wrong, against
922 of 10,600 before the fix.

| Symptom | Cause | Fix |
|---|---|---|
| After 1,500 moves into a directory of 20,000 entries, walks took 10 s, and a job got ESTALE | Each move listed the new parent, in one FIFO queue, and a walk waited for all subdirectories | One query returns the name. Awaited moves go first. With over 32 moves, no walk waits for a subdirectory |
| While a local rename waited for the array, walks through both parents took 10 s, and the new path gave ESTALE | That rename holds `s_vfs_rename_mutex` | Walks in a parent wait for 1 s, once per move. The new name gets an alias while the move is blocked. Walks in the directory itself wait, because they can use `..` |
| After an election, the first walk through 20,000 cached subdirectories took 1.2 s | It checked each one | It checks 64, and leaves the others to the sweep |

The fix for the first row skipped the check of a subdirectory that was already displaced. After a second rename, its old name then
returned it although that rename was acknowledged. The same tester's history check found this. A walk now either checks a
subdirectory or withdraws its verification (`names/old_name_returns_moved_directory`).

With about 40 renames per second of four directories, that check also showed an outdated `..` twice in 160,000 calls of all kinds. One
possible cause was a delayed LOOKUP that moved the node back, so the name is now resolved again before such a reply. It still showed once
in 104,000 calls. The next suspect is a delayed reply that retains a node: if the kernel's entry was invalidated, that moves it back too.

## Rejected

- A log of moves in the store, with a leased counter that each mount polls. In a prototype, `job-start` was three times slower.
- A real `renameat2` by the daemon, which would wait for the locks fairly. It also locks the moved directory, whose holder can be
  waiting for the move, and it refuses a mount point. This was reasoned, not built.
- The first build crashed with a corrupt heap. It had `co_return FoundEntry{co_await ...}` and a conditional expression of temporaries in
  `co_return`, and ran once both were plain statements.

## What remains

- `getcwd` sends no request (`fs/d_path.c`), and neither does `..` at the root of another file system. They are stale until the move
  (`names/getcwd_lags_remote_rename`).
- A mount below the directory is still detached if the kernel invalidates the old name before the move: a `rename` or `rmdir` on A loses
  the race and cannot be repeated (see the last section), a second rename follows before the first is verified, or the daemon
  cannot read the stack of a caller that races with the rename.
- So it is after a walk has stopped waiting, as described above.
- Between the two steps of an exchange, `getcwd` gives the temporary name.
- `fuse_dir_operations` has no `flock` or `lock` (`fs/fuse/dir.c`, Linux commit 006ff7498fe8), so the kernel locks a directory locally and
  sends no request that could wait or fail (N24).
- A daemon that cannot reach the new parent, after a lazy unmount or without search permission, gives up after three attempts.

## Tests and cost

`names/stale_parent_after_rename`, `names/remote_rename_detaches_submount`, `names/rename_detaches_submounts` and
`tests/posix/test_moved_directories.py`. Each directory in the kernel's cache has a second record, with two more copies of its name.
A move takes two queries or more, and starts two threads. The workloads of `bench/` were not measured.

## The last independent test

A further test of names, by a model, found no wrong name or inode in about 190,000 calls, and an outdated `..` five times, against about one call in
eight before the fix. It found one new error: `open` of a directory that another mount keeps exchanging can give ESTALE beside a local `rename`
(`names/walk_to_moving_directory_gives_estale`).

## Errors that the moves had introduced or left

The tests are that case and `tests/posix/test_directory_aliases.py`.

| Symptom | Cause | Fix |
|---|---|---|
| ESTALE from `open` | `__d_unalias` only tries the locks for a move to another parent, and the kernel repeats a call once | A thread that has not reached the directory of its last such reply gets an alias |
| The same in 1 of 6 runs after that fix | A lookup without an entry retained the old node, which is a move back | Only a revalidation retains a node |
| `..` in an alias stayed wrong after a later rename, which the first fix would have made more frequent | One node of a directory was tracked | An alias is tracked once the other node is forgotten. Until then, a walk in it moves it to the right parent under a name that is dropped at once |
| A temporary name after `mv b c; mv a b` | Each occupant of a target took one | The occupant first moves to its own target. Only a cycle, a failed move or a chain of over 32 needs the name |
| A false EINVAL from a rename into a former descendant | A walk left ancestors without a lease to the sweep | It checks them |

The costs were not measured: a walk checks each ancestor whose entry has no lease, and a retention reads the caller's stack. In an alias, `getcwd`
gives ENOENT and `flock` is separate.

An exchange by the daemon's own `renameat2` would avoid the temporary name, but needs locks whose holders can be waiting for the move.

## A local `rename` or `rmdir` that loses the race

After ENOENT, the kernel invalidates the entries of the call (`fuse_rename_common` in `fs/fuse/dir.c`), which detached the mounts below the directory.
If a directory that the call has looked up still exists, `protect_mounts` now replies with ESTALE instead. The kernel repeats the walk, which waits for the move,
and its lookup then gives ENOENT. `test_mount_survives_a_removal_that_loses_to_the_rename` failed in 6 of 6 runs before, and passed 40 of 40 after.

The kernel repeats a call once, so a second loss with the same names within 5 s still gets ENOENT. So do the kernel's NFS server, which does not repeat it, and callers
without a thread ID. The loser now waits for the move. Random renames and removals of four names on two mounts gave ESTALE in 5 of 17,532 calls, against 5 of 18,693 before.

## EBUSY from `umount`

Each system call of the daemon on its own mount held a reference to it. Those calls now use one detached clone (`mount_clone.cc`), which also works while another
mount covers the mount point. A thread holds it in a descriptor table of its own, and closes it when `/proc/self/mountinfo` no longer has the file system.
The test is `names/following_a_rename_fails_umount`. The cost is one thread, which reads the mount table after each change, at most every 10 ms. The kernel's file system
now outlasts `umount` by that time, or until a paused daemon continues. A daemon without `CAP_SYS_ADMIN` cannot call `open_tree`, and uses the mount point as before.

## The basis of each remaining part (N18, N24)

| Part | Basis |
|---|---|
| `getcwd` lags, or gives ENOENT in an alias | The system call in `fs/d_path.c` only tests `d_unlinked` and calls `prepend_path`, so it can neither wait nor ask |
| Aliases, waits and detached mounts beside a blocked `rename` | `__d_unalias` needs the mutex that the `rename` holds. The versions with a longer wait and with no alias were built, and caused the regressions above |
| Over 32 moves at once | The first version waited for all of them, and walks took 10 s |
| `..` one rename behind | Two causes were fixed, as described above. The cause of the rest is unknown |
| The temporary name, a lazy unmount | No alternative was built. `fuse_notify` in `fs/fuse/notify.c` has no code that moves an entry, so only a lookup through the mount can, and it gives a directory one name at a time |
| `flock` on a directory | `fuse_dir_operations` in `fs/fuse/dir.c` has no `flock` |
| `inotify` | `fuse_notify` has no code that raises an event, and the protocol has no request that reports a watch |
| ETXTBSY | It can be done, because OPEN shows an execution. See below |

A prototype took a shared lock in the store for each execution, and tested it in each open for writing. The open on the other mount then gave ETXTBSY.
An open for writing with its close took 367 to 665 µs instead of 94 to 97, and the start of a program 8.1 to 8.8 ms instead of 4.6 to 5.7 (medians of three runs
on a busy machine). It was not landed: it needs a class of locks of its own, a record of the open writers for the opposite order, and an exemption from the rule that
a fence ends a handle with a lock, which would end every running program.

## N333: a late reply moves the directory back

`names/walk_to_moving_directory_gives_estale` failed in one of three CI runs, and then passed 40 of 40. The kernel splices an entry in the caller's thread,
after it wakes (`fuse_lookup`, `d_splice_alias`), so replies take effect in any order. The daemon assumed the order in which it wrote them.

1. T1 looks up `queue/job`, and gets no CPU after the reply.
2. B renames it to `done/job`. T2 looks that up, and the daemon records the new location.
3. The mover waits for a lookup in flight only at the recorded location, so it declares the move complete.
4. T1 wakes and moves the entry back, or is refused if a rename holds the mutex.

| Outcome of step 4 | Effect | Fix |
|---|---|---|
| It moves | `..` stays wrong, which is the "unknown cause" above. Each lookup of `done/job` is an unexpected move, and two refusals give ESTALE | The mover waits for the lookups at every location that the node has had since its last complete move. It looks each name up, and the reply is ENOMEM, which changes no entry |
| It is refused | The daemon had recorded no attempt for T1, and risked a second refusal in its retry | A caller's move also records an attempt for each thread whose last reply named the directory, and gives way to an alias if one of them already has an attempt |

A move also no longer forgets the locations that callers added while it ran, and a caller whose stack is unreadable gets an attempt too. Those two are from the code.

`tests/faults/test_delayed_lookups.py` holds T1's reply in a preloaded library. Before the fix, its first test failed in 3 of 3 runs with a wrong `..`, the second
in 1 of 1 with ESTALE, and the third in 1 of 3 with ESTALE, because it races with the mover. Whether CI met exactly these interleavings cannot be known.

Failed attempts to reproduce it with the case's own workload: readers at `SCHED_IDLE` beside a busy loop (4 runs of 20 s), and a fifth of the directory replies
delayed by up to 30 ms (12 runs of 15 s). The library of the latter missed the replies that reply threads write.
