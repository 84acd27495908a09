# Calls succeed after a loss that no program has seen

Found by an independent test of the client, by a model. In each case a full array had dropped accepted data.

| Symptom | Cause | Fix |
|---|---|---|
| `ftruncate` erases the only copy of records that were moved through a mapping | Refused pages fail no handle, which `check_truncation` required | Every loss starts without a certain report. The next hole punch, or truncation that keeps a dropped offset, fails and is that report. A mapping needs no descriptor, so for its stores that also holds after the last close |
| After a child process has started, a hole punch and a `rename` succeed | The child's close of its inherited descriptor counted as the report | A close counts only in the process that opened the file, and never as certain, because `dup2` and `exec` discard its result |
| `copy_file_range` and `SEEK_HOLE` use the old contents | Only `read` checked the handle | All three call `check_own_writes` and `check_lost_stores` |
| After dropped stores, a write through another handle lets the file replace another | That write counted as a repair | While a writable handle has stayed open, the first `rename` still fails |

**Tests.** `truncation_after_refused_mapped_store`, `child_process_hides_dropped_data`, `copy_range_hides_dropped_data` and `tests/posix/test_full_array.py`.

**Cost.** The daemon does not see the result of `msync`, so a program that got that error gets one more if it then truncates or punches.
Deletion, and a truncation to or below the first dropped byte, are unaffected.

## What remains

**N273** (`truncation_precedes_refused_mapped_store`). The kernel sends a truncation before the dirty pages that preceded it, so it has taken effect when they are refused.
A prototype wrote the pages back at the GETXATTR before the truncation, if `/proc` showed the caller in `ftruncate`. The script then passed 3 of 3 runs.
But each `ftruncate` of a mapped file took 16 ms instead of 2.6 ms, and a buffered write, which sends the same request, 0.15 ms instead of 0.05 ms (one run each).
It misses callers that the daemon cannot inspect, and was not tested for deadlocks, so it is not in this version.

**N274** (`sendfile_hides_dropped_data`). `filemap_splice_read` (`mm/filemap.c`) takes cached pages without a request, and all handles share them.
An error would require refusing the pages to every other handle, whose mappings would then raise SIGBUS. That was not built.

## Errors that did not count as the report

An independent test of that fix, by a model, found two programs that had received ENOSPC, but whose truncations kept failing.

| Trigger | Cause | Fix |
|---|---|---|
| The opening thread exits before the `close` (a regression of the fix above) | The handle knew only that thread, so its process looked like a child | A writable handle records the process |
| `fsync` returns the error of refused pages | That path returned before the client recorded the report | It calls `record_sync_error` |

**Tests.** `test_close_reports_the_loss_after_the_opening_thread_has_exited` and `test_fsync_reports_dropped_stores`.

**Cost.** A writable open makes one more system call, and reads `/proc/PID/status` unless its caller is a main thread.

## Open

No fix of these was attempted.

- **N310**, `hidden_child_hides_dropped_data`, from the same test. Outside the daemon's PID namespace, parent and child both have thread ID 0, so the child's close
  counts. Ignoring every such close would refuse the rename of a program whose `close` has returned the error.
- **N311**, `truncation_fails_after_one_failed_fsync`. The kernel's `fuse_fsync` returns a new writeback error without a request, so the daemon sees only the second call.
  If the refused pages have also failed the handle, truncations are refused until then. Refusing only one would let another program consume the writer's error.
