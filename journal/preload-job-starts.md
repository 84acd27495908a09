# Job starts with the preload library

**Problem.** With the first tables, `job-start` ran at 663 jobs/s and `studio-job-start` at 141 (32 quiet cores), against targets of 1,800 and 1,050.
A studio job's 605 served calls took 3.6 us each, or 2 of its 50 ms of CPU time. The rest was its 1,800 FUSE requests, nearly all for 159 opens and their reads.

**The floor.** A real descriptor costs a non-owner the GETATTR and the ACL of the directory and of the target, and a LOOKUP, OPEN, FLUSH and RELEASE.
A new process also pays the first two for each directory that it enters.

**Changes.** Counts are from 2 mounts on a heavily loaded machine, array on disk. All changes were measured in one build, each by what only it affects.

| Change | Measure | Before | After |
|---|---|--:|--:|
| A directory that the program opens is kept, through `/proc/self/fd`, which needs no request | GETATTR per studio job | 567 | 491 |
| Absent extended attributes come from the table | Warm `ls -lR` of Python's library, relative to a plain mount | 0.62 | 0.05 |
| The same, and a fill publishes the names that follow | The first `ls -lR`, likewise | 0.73 | 0.12 |
| A listing answers for its names | Fills per studio job, which also depend on the run's length | 39 | 23 |
| A stream's buffer is allocated without `fstat` (a later build, with shared reads) | GETATTR minus GETXATTR per studio job | 84 | 0 |
| An open of a name that keeps changing still starts at its directory (the same) | Forwarded calls per `job-start` job | 4.9 | 2.0 |
| A path on the heap or the main stack needs no probe for `EFAULT` | Probes of a local `ls -lR` of 1,500 files | 7,911 | 200 |
| libc's own `clock_gettime`, and no system call | A clock reading | 205 ns | 40 ns |

`realpath`, `isatty`, the shortened changes of directories, the single read of `mountinfo` at the start and the skipped checks of local relative paths were not timed alone.

The probes had made that local `ls -lR` about 50% slower, and a local `find` 35%. Afterwards two rounds of 20 runs gave 8.3 and 12.8 ms of CPU time for `ls` without the library and
13.1 and 12.8 with it, and 5.4 and 5.6 against 5.9 and 5.2 for `find`. The load was too uneven to show that no cost remains.

**Not built.**

| Option | Why not |
|---|---|
| Reopen a file through a kept `O_PATH` descriptor, which saves 2 of 6 requests | `/proc/self/fd` would show the name of the first open, which can be another link or an old name. A job opens most files once |
| No descriptor until `dirfd` | It would then fail after a rename. libstdc++ and `fts` call `openat` first anyway |
| `fstat` from the table | Programs rely on it to refresh the kernel's size and owner |
| The daemon passes descriptors of directories | They would belong to its mount namespace, and keep the mount busy |
| Fewer checks per call | The other nine system calls take 2.4 us in all, 0.8 of it for the mount point. Each detects a change that no wrapper sees |

**Wrong guess.** The checks of each call seemed to matter as much as the opens. They are 4% of a studio job.
