# An independent trial of takeover, `sync` and `lun remove`

A model that had not written these features read them, and ran them on real processes under load.

## Bugs

| Symptom | Cause | Fix |
|---|---|---|
| 12 `sync` commands started together: up to 5 failed with `generation is fenced` | Each took the first unused name `sync-N` from `status`, and a join fences the name's holder | A random suffix. An exclusive join would have needed a new rules version. `status` omits such members once they have ended |
| Two names stayed hard links after the source had separated them, so one had the other's mode, and the exit code was 0 | Equal size and time counted as "current" for both | An existing inode with several names serves one source inode per run |
| The old daemon was killed at a random point of a takeover: in round 17, `--restart` exited and left the successor without a supervisor | The supervisor learnt of a successor only from the old daemon's last signal | After a crash it follows its remaining child |
| In the same window, the old daemon's watchdog aborted the connection that the successor had just taken | It ran until after the token | It stops before the state is sent, when no invalidation is in progress |
| A source that stalled for 6 s got `sync` fenced | Its 64 blocking calls took all threads of the event loop, and `close` ran under the loop's lock | They run on pool threads |
| `cluster down` left a mount running after its takeover | It took a first process in `execve` for an exiting one, and its SIGKILL reached only the supervisor | It looks again, and kills the daemon too |
| `top --by user` gave root a tenth of another user's operations | RELEASE has uid 0, and on Linux 7.3 the closing thread's ID | Not counted |
| `mount --takeover --config NEW` succeeded with the old file | The flag was accepted because of `ARENAFS_CONFIG` | Refused, unless it equals that variable |

## Found right

- A script of real programs (bash and dash with shared redirections, coreutils, tar, rsync, git, gcc and make, sqlite, Perl, Python, and C with `vfork`, signals, cancellation,
  changes of credentials, `chroot` and 96,000 random stdio calls) gave the same output on tmpfs, on a plain mount and with the library. The exception, `fflush` of an input
  stream after `ungetc` of another byte, depends on the buffer's size in glibc 2.36 on every file system.
- The same script gave the same output during 611 takeovers, whose longest pause was 73 ms at a load of 60 to 130.
- 160 takeovers that raced with SIGTERM or `umount` left no mount, process or fence.
- An overlay with its layers on the volume equalled one on a local disk, also with `index`, `metacopy`, `redirect_dir` and `userxattr`, and across a takeover.
- The id of a removed LUN can be reused, also on another server. A mount with a stale route or extent map fetches them again.
- The takeover tests pass from a daemon of 0.6.0, and the two of the library also with the library of 0.6.0.
- The simulation now removes LUNs, and 900 seeds passed. Its array checker names extents by an id, because a cancelled removal lets the source's address be reused.

## Wrong guesses

- A change of the owner by `sync` would drop `security.capability`. The store keeps it.
- A killed daemon that cannot exit would deadlock its successor. One thread waits for a FLUSH, but its descriptor table has neither the socket nor the device.
- `suspend_mirrors` alone would prevent stale reads from a paused old daemon. Saving the state also empties the tables, so the test fails only without both.
  Its first version passed even then, because an `fstat` made the job wait for the successor.
