# Upgrading a mount under running jobs

## Problem

A restart of the daemon ended the FUSE connection, and with it every descriptor, working directory and container on the node.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Membership | A new generation, to which the store moves the locks: a new log entry, and a gap for unlinked files and page leases | The same generation and cache session. The store needs no change |
| Who starts the new daemon | The command itself: it would be in the administrator's login session, with other limits, log and mount namespace | The old daemon, as its child. Descriptors are inherited, so none is sent |
| Same process ID | `execve` in place: nothing could continue after a failure | The first process becomes a supervisor, and forwards signals |
| Point of no return | An exchange of messages, after whose timeout neither side knows the outcome | One eventfd, which only one of the two can read |
| Pages | Dropping them needs the READs that have locked them, and every job would load its programs again | Page leases are transferred. Dirty pages stay in the kernel |
| Draining | Not reading `/dev/fuse`: work in progress waits for the daemon's own calls, which are in the same queue | Requests are read and queued as bytes. A pause that does not become idle ends, and starts again |
| Waiting locks | `EINTR`, which programs would see | The request's bytes are dispatched again |
| Forgotten fields | `static_assert(sizeof)`, which padding defeats and libraries break | Structured bindings of each record |

The old daemon holds the runtime's lock from the save to the decision. A failed takeover is therefore a pause, which the system already tolerates,
and needs no undo. The new daemon loads the state before its first task runs, so it cannot send anything early.

## Bugs found

- A SIGTERM right after a takeover killed the new daemon, whose handler was installed only by its first task.
- A test process that starts a command flushes its files, because the child closes them. The first tests of uncommitted data therefore had none.
- The first version started a new cache session. That settled the leader's pending notices, so another mount's append or `chown` completed without
  the kernel's update: `sendfile` found the old end, and `fchmod` gave EPERM. Running `tests/posix` beside a loop of takeovers showed it in 5 tests.
- `CachedFile::early_refresh` counted as work in progress, but lasts until the first page load. With appends from two mounts, no pause became idle.
- A pause asked for the release of each write lease at once. That blocks the file's next write until its whole backlog is committed, long after
  the pause. The release now follows the commit, and the write budget shrinks to what each failed pause leaves.
- I took `race_loss_times` for a dispensable heuristic. Without it, the kernel's one retry of a rename got ESTALE again. The same loop of takeovers showed
  that, and that scheduled compactions were dropped.

## Measurements

On a busy machine with 32 cores and Linux 6.18, 2 mounts, a takeover every 0.3 s. The probe opens a file every 2 ms.

| Load | Takeovers | Longest reported pause, ms | Probe's longest call, ms |
|---|--:|--:|--:|
| `farm` | 23 | 31 | 36 |
| `job-start` | 16 | 8 | 16 |
| `studio-job-start` | 22 | 11 | 24 |
| `hot-directory` | 19 | 15 | 26 |
| Four `dd` streams | 8 | 82 | 95 |
| 302,000 cached inodes, transferred | 3 | 218 | 233 |
| 210,000 cached inodes, pruned first | 1 | 46 | |
