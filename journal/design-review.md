# The design review

A model that wrote none of the code reviewed commit `2038502`. It read `src/fuse`, `system`, `net` and `metadata_server`,
and used include graphs and searches elsewhere. Dependencies between components point downward, and it found no dead code
and no plumbing that needs a library. The layout and the duplicates fail the review.

## Open

| Subject | Finding | Change |
|---|---|---|
| CMake links | `net`, `raft` and `client` use `config`, and `block_server` uses `raft/witness/watermark.h`, without linking them | Link `config` from `net`. Move `watermark.h` and `log_position.h` to `protocol` |
| `src/fuse` | 81 files in one directory | Divide it into operations, transport, callers, kernel cache and inodes |
| `src/metadata_server` | The same | Add `requests/` and `coherence/`. Move `keyed_condition.h` to `runtime` |
| Tests | Suites import 11 modules from each other. `get_used_bytes`, `repeat_in_background` and `read_with_sendfile` have copies | Add `tests/support` |
| Benchmarks | They are under `bench`, `tests` and `src` | Move all to `bench` |
| Calls on the daemon's own mount | `own_mount`, `size_probe`, `entry_pruner` and `inode_refresh` repeat the thread's start or the opening of an inode | One of each in `own_mount` |
| Thread state from `/proc` | Three tests for an exit, and two parsers of `stat` | One `thread_sample` |
| Small duplicates | The stop sequence of a mount, the ACL names, a command's execution for its response, the replica probe, `add_command`, the check for a leader, the warning rate limit, `read_clock` and the mount table's reader | Merge each |
| Cycles inside components | Seven, such as `leader_term`, `direct_mutations` and `requests.h` | Break those of `fuse`, `metadata_server` and `net` |
| Files with two jobs | `maintenance_requests.cc`, `file_requests.cc`, `system_storage.cc` | Split them |
| Names | `get_usage`, `is_plain`, `take_turn`, `read_write_call`, `permission_check` | Rename them |
