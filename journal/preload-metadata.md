# Metadata hits in a preload library

**Problem.** `studio-job-start` ran at 20 jobs/s, against MooseFS's 50 to 90. One job makes about 700 metadata calls, which cost 15,800 FUSE
requests. 90% of those are the GETATTR and the ACL of directories on the path: each is listed, so the kernel may cache none.

**Result.** FUSE requests per job, with 2 mounts of 2 threads, one run of 6 s each, array on disk. They include the workload's set-up and
publisher, which weigh more in the run with fewer jobs. The machine was heavily loaded, so no rate was measured. It completed 51 and 261 jobs.

| | All | GETATTR | GETXATTR | LOOKUP | READ | READDIR | Requests on the socket |
|---|--:|--:|--:|--:|--:|--:|--:|
| Plain mount | 15,807 | 7,455 | 6,711 | 715 | 259 | 146 | |
| With the library | 1,842 | 554 | 441 | 156 | 260 | 3 | 29 |

The library answered 606 calls per job, shortened 161 opens and forwarded 1.5 calls. Nearly all remaining requests belong to those opens and to their
reads. The gains of the table, the shortened opens and the listings were not measured apart. 20 times MooseFS needs cheaper opens and reads.

**Options.** The rejected ones were reasoned about, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| What fills the table | A request on a socket. The daemon runs the library's walk on the domain's table, so the walk is the permission check | The FUSE requests of the missed call, as first designed. They carry no groups, `/proc` races with credential changes, and the kernel's cache hides some lookups. Each miss would also cost a whole kernel walk |
| Waiting for a fill | Yes, up to 1 s: one round trip instead of about 25 requests | A one-way message, which doubles the work of each miss |
| Connection | One per miss, with fresh peer credentials | A persistent one, which needs a lock, a private descriptor and handling of `fork` |
| Capabilities | None in a domain. They only add permissions, and denials go to the kernel | Reading them from `/proc`, with the same race |
| Proof that a user reaches a directory | A signed ticket from `getxattr` | None, which exposes a mount below a private directory. A passed descriptor, whose `close` can block the daemon |
| Consistency | Immutable records, and one version per table, so that a whole walk is one snapshot | A sequence number per slot, which needs fixed sizes. Names, targets and listings have none |
| Submounts | Such a mount is not served | Excluding their paths. A rename on another node moves a submount without an event |
| Listings | A real descriptor, with entries from the table | No descriptor until `dirfd`, which can then open another directory. It would save about 6 requests for each of a job's 73 listings, but only with `opendir` |
| `fstat`, and `stat` of an open file | The kernel | The table. The kernel's size would stay old, and a mapping of the reported size would give SIGBUS |

**Wrong guesses.**

- Wrapping `opendir` seemed enough for listings. libstdc++'s `directory_iterator` calls `openat` and `fdopendir`.
- The first version also acted inside a daemon that was started under `arenafs run`, whose calls on its own mount must reach the kernel. The executable now exports a symbol that
  disables the library.
- A test compared the status of `/etc` between two processes, and its own listing changed the access time.

## Requests through `getxattr`, and one state per concurrent call

The first design had three faults, all found by reading it.

| Fault | Change |
|---|---|
| The daemon accepted connections. Before Linux 6.16, a client could attach a lingering socket to a message, whose release blocks the daemon | It now only sends. A request is a `getxattr`, and its path is in shared memory, because a name has only 255 bytes. That also deleted the tickets and their signatures, and a miss takes one system call in place of seven |
| A container with a bind of one show shared the table of the host's processes with its uid, and could read other shows' names there | The mount's root is part of the domain. The mount namespace would have been a worse key: each job's container would start cold, and namespace ids are reused |
| One lock per process covered about ten system calls of each call | 64 independent states. A reader-writer lock was rejected: polling `mountinfo` consumes its event, so a second thread could miss a new submount |

An `ioctl` would need a readable descriptor of the directory, and `setxattr` takes the directory's exclusive lock.

## Tables inside `memory_limit`

32 tables of 8 MiB were outside the limit. A process could also keep a retired table mapped, whose pages stay charged to the daemon, and get eight new ones every 10 s.

| Option | Result |
|---|---|
| Free a retired table's pages | A sealed memfd cannot be punched, and an unsealed one can be reopened for writing by a container's root |
| Let the program create the memory | The daemon would have to receive descriptors |
| Count it until it is gone (chosen) | inotify reports `IN_DELETE_SELF` at the last unmap or close. Tables grow in steps of 256 KiB, so that the default holds 22 small ones |
