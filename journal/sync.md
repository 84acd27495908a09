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

## One event loop is the limit

On an idle 32-core machine, with the first two changes below, one run each:

| Work | One command | Three commands at once |
|---|--:|--:|
| 100,000 files of up to 8 KiB | 11,340 files/s (under `perf record`) | 10,588, 10,518 and 10,429 files/s |
| Frames of 26 MB | 4.6 GB/s with 16 streams (under `perf record`), 5.9 with 8, 4.9 with 32 | 2.84 GB/s each |

The servers therefore had room for three times the files. The command's profile is flat: no function of its own has over 2.3%. A file takes three RPCs, and fewer need a new wire format.

| Change | Its own gain |
|---|---|
| Source calls run in batches on pool threads, closes included | On a machine at load 170 to 250, the command's CPU time for 40,000 files fell from 6.2 to 5.5 s (one run each). It also fixes a bug: a stalled source blocked every thread of the loop, and the member was fenced |
| No attributes are prefetched after the command's own mutations | Not isolated. With the next change, the leader's CPU time fell from 3.2 to 2.5 s (one run each) |
| Four more members, each with a loop on its own thread, run the copies and comparisons. The first member walks, and owns directories and hard links | **Not measured on an idle machine.** The three commands above are the reason for it |

Processes instead of threads would have needed three passes over the directories, or a protocol for their completion.

The first run on the idle machine exceeded my own timeout before it printed the comparison with 0.6.0, and the machine was not free again.
At a load of 110 to 450, where the command got less than one core, the final code showed no gain, and lost on a short copy of frames. The cause of that is unknown; the new members' first use of their buffers is a guess.

| Work | 0.6.0 | Final |
|---|---|---|
| 15,000 files, files/s | 2,235, 2,746, 2,772 | 3,507, 3,000, 2,422 |
| 40 frames, GB/s | 0.4, 0.7, 0.9 | 0.4, 0.2, 0.3 |
| 120 frames, GB/s | 0.6, 0.4 | 0.4, 0.6 |
