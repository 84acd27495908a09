# `arenafs sync`

One `rsync` into a mount copied 100 small files/s on a busy machine, so a show of 9 million files took a day at best. Each of its calls waits for a log write.

| Option | Verdict |
|---|---|
| Many threads that write through a mount | The kernel holds a directory's lock across each create, so one directory takes one log write per file. Each file also costs over ten FUSE requests. Reasoned, not built |
| A member of its own, with the client library | Built. No kernel lock and no permission checks, and an entry gets its owner in its create |

| Decision | Reason |
|---|---|
| A new file grows under its own name, with mode 000 | A temporary name or an unnamed file costs one more mutation. The mode keeps jobs from reading a part |
| The modification time is set last, and no state file exists | Size and time then prove that a copy is complete, whichever run made it |
| A replacement grows under a name that is derived from the final one | The old version stays until the rename, and the next run finds the remains of a crash without a listing |
| Descriptors and `O_NOFOLLOW`, not paths | Root copies a tree that users can still change |
| One stack of directories for 512 workers | Depth first bounds the open directories. Passes by depth, as in a snapshot's restore, need every path in memory |
| Nothing is deleted | A wrong source must not empty a show |

Figures from a shared 32-core machine (load 10 to 25), tmpfs array and source, log on disk, one run unless stated:

| Version | Work | Rate |
|---|---|--:|
| 4 mutations per file, 64 proposals per member | 40,000 files of 4 KB (three runs) | 4,400 to 6,500 files/s |
| The same | A second run, which finds nothing to copy | 45,000 files/s |
| The same | 60 frames of 26 MB | 4.5 GB/s |
| [2 mutations per file](small-file-mutations.md), 256 proposals, at load 80 | 40,000 files of 4 KB (three runs) | 7,000 to 7,700 files/s |

The target of 20,000 files/s was not reached here, and no quiet machine was tried. The command's one event loop is the likely next limit.
