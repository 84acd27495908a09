# The preload library and open files with several users

**Problem.** Four differences from the kernel were known. Each now has a test that fails with 0.6.0.

| Difference | Cause |
|---|---|
| Readers with one offset skip or repeat bytes (N334) | `read` claimed its range with a relative `lseek`, which can pass the end of the file |
| A hole after SIGKILL | `write` moved the offset, and published the data in a second step |
| A wrong offset after a sharer's append | The kernel computes it from its own size, which lacks the logged writes |
| No `IN_MODIFY` | Only the kernel's `write` raises it |

Reading the code showed a fifth: a `write` that failed gave its range back with a relative `lseek`, after another thread had taken the next range. The following write then replaced accepted data.

The stale size also misplaced a record lock with `SEEK_END`, and made `FIONREAD` negative. The library now refreshes it before both.

## Options for the offset (reasoned)

| Option | Outcome |
|---|---|
| A conditional seek | None exists. `SEEK_DATA` would run in the daemon under the kernel's offset lock, but costs a request, and a killed reader still leaves its excess |
| Publish, then seek | A kill leaves data without the offset, and two writers overwrite each other |
| Send every `read` and `write` to the kernel | Right, but leaves only `pread` and `pwrite`: Python, ffmpeg and iostreams would gain nothing |
| Serve them only in processes with one thread | Loses iostreams in renderers |
| **Serve them only for a private open file** | Chosen. One mechanism closes four of the five |

The kernel does not show how many descriptors an open file has, so the library wraps the calls that create one. `vfork` and `execl` need an assembly stub.
The AArch64 stub was assembled, but not run. The steps run with signals blocked, because a handler could neither wait for them nor go on.

## Options for `IN_MODIFY` (reasoned)

No call raises it without a FUSE request, and none shows whether a file is watched. The daemon could raise it through a copy of the program's descriptor, but not in each container,
and it would take the inode lock beside the program's calls. Instead, a grant now starts only right after a write through the kernel, and is not renewed. A watcher that looks at the file after an
event either sees a logged write, or has ended the grant, so that the next write raises an event. One that never looks gets an event per 100 ms, and none after the last logged write.

## Memory

Each log is now a deduction from the write budget. A charge could exhaust a budget that waiting writes have already lowered to a quarter, and would then stall writers until a log is idle for 2 s.
