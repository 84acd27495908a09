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
  waits for up to 10 s, and a later phase not at all. Without a stack the limit is 150 ms, or 1 s for the directory's own move. If
  that one is still missing, the call gets ESTALE.
- A LOOKUP of the old name that races with the rename returns the old directory. That is linearizable only if the caller's check of
  the parent preceded the rename, so the node must have been verified at that location, and no walk may have stopped waiting for it.
- A LOOKUP of the new name returns the same node, and the kernel moves it. A rename gets an alias instead: it holds the mutex that
  the move needs, and would succeed without a request if both names gave one node.

A directory now keeps its node, so its file handles stay valid (N19), except those of such an alias.

## Rejected

- A log of moves in the store, with a leased counter that each mount polls. In a prototype, `job-start` was three times slower.
- A real `renameat2` by the daemon, which would wait for the locks fairly. It also locks the moved directory, whose holder can be
  waiting for the move, and it refuses a mount point. This was reasoned, not built.
- The first build crashed with a corrupt heap. It had `co_return FoundEntry{co_await ...}` and a conditional expression of temporaries in
  `co_return`, and ran once both were plain statements.

## What remains

- `getcwd` sends no request (`fs/d_path.c`), and neither does `..` at the root of another file system. They are stale until the move
  (`names/getcwd_lags_remote_rename`).
- A mount below the directory is still detached if the kernel invalidates the old name before the move: a `rename` or `rmdir` on A that
  loses the race gets ENOENT (`fuse_rename_common`, `fuse_rmdir`), a second rename follows before the first is verified, or the daemon
  cannot read the stack of a caller that races with the rename.
- A daemon that cannot reach the new parent, after a lazy unmount or without search permission, gives up after three attempts.

## Tests and cost

`cluster/stale_parent_after_rename`, `names/remote_rename_detaches_submount`, `programs/rename_detaches_submounts` and
`tests/posix/test_moved_directories.py`. Each directory in the kernel's cache has a second record, with two more copies of its name.
A move starts two threads, and lists the new parent until it finds the name. The workloads of `bench/` were not measured.
