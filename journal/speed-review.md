# Review of the speed work

The commits from `7201042` to `974be96` were read for violations of P1 to P5 and I1 to I8, hangs, races and leaks under
default settings. Experiments ran on Linux 7.3, on a heavily loaded 32-core machine with a file-backed array.

## Sources

- `fs/fuse/dir.c` at `006ff749`: revalidation, lookup, rename, `fuse_do_getattr` and `fuse_perm_getattr`.
- `proc_pid_stack` in `fs/proc/base.c`: it needs `CAP_SYS_ADMIN` and prints at most 64 frames.
- libfuse 3.14 was tested instead of read: the short tests of `tests/posix` and the pause tests pass with a binary linked
  to it, except the tests that skip themselves.
- Linux 5.14 was neither run nor read. The VFS's locking and the unwinder's behaviour were taken from memory.

## Confirmed faults

| Fault | Reproduction | State |
|---|---|---|
| P2: `getxattr` returned a directory's old ACL for up to 100 ms after another mount changed it. The kernel drops its ACLs only in a lookup or `GETATTR`, and a cached entry causes neither | `test_cached_directory_acls.py`; 10 of 10 trials were stale | Fixed: a directory has an ACL version, whose change expires the entry like a change of owner |
| Deadlock for 30 s, then `EIO` from `rename`. A thread's last request was a lookup with a timeout. It then slept in state D on the parent's lock, held by a rename that waited for that timeout | Four processes repeat `readlink` of a directory and `getdents` of its parent, beside a rename every 1.2 s | Fixed in `78617c8` |
| A caller in any long uninterruptible sleep made every call in the parent fail, after another mount renamed the directory | `open(O_PATH)`, then `posix_spawn` with a child that blocks | Fixed in `78617c8` |
| The same with a caller that neither sleeps nor runs in user mode | `open(O_PATH)`, then a loop of `sendfile` from `/dev/urandom` | **Open** |
| `HolderIndex::remove_pair` left the count of stored pairs too high, which caused needless sweeps | Unit test | Fixed in `27a1608` |
| A `flock` on a directory stops excluding processes of the same mount after another mount renames it, because the new name is a new node | Two descriptors, before and after the rename | Stated in `docs/posix.md` |

The first reading checked which inode a cached entry names, and missed what else a lookup refreshes. The model test then
found the stale owner of a cached directory (`cf943ee`), which led to the ACL fault. A digest of the ACLs was rejected,
because a change and its reversal can leave the kernel with the value in between. The version uses the row's device
number, which a directory lacks, so that no row grows.

The fix for blocked threads reads `/proc/PID/stack` of a thread in state D: a complete trace without a FUSE frame proves
that its timeout has started. A list of system calls from `/proc/PID/syscall` was rejected, because `chmod` and a failed
revalidation wait for the lock inside the call that made the lookup.

The open fault needs a proof for a thread that is running. System time is none, because direct reclaim inside
`fuse_iget` uses it before the timeout starts. So a local user can still make the calls in one directory of that mount
fail, from a rename in it until the process ends. No result is stale. `kernel_cache = "none"` avoids it.

## Checked without a finding

| Area | Check |
|---|---|
| Entry cache | Races of lookups with versions, eviction, renames and restores were read. Then 16 processes on two mounts walked, listed and changed a directory that both mounts kept exchanging, for 70 s with each libfuse. With 3.14: 180,000 rounds, 81 exchanges, no stale result or error, and 0.23 s at most for a round |
| Reply threads | A false `/proc/loadavg` kept them enabled at a load above 100. The short tests of `tests/posix` passed. In 88,000 reads of a file by 4 processes the slowest took 28 ms, and SIGTERM then ended the mount in 20 ms |
| Writes by reference | Each block server was stopped for 7 s under 8 writers. 22 timed-out writes arrived with reused bytes and were rejected by their checksums. All 224 files read back intact, three times |
| Merged flush, mapped LUNs | The flush covers only writes of the same incarnation. The admission spans the write, so I5 is unchanged |
| Chunk cache | It holds only verified bytes, under the extent's nonce and root checksum |
| Queries under a cache lease | A new leader holds every reply until the old leases end, and a session is current at one leader only |
| Query batches | Nothing suspends between a batch's read and its leases. The only apply path that suspends after the wait for readers serves entries from before the leader's term |
| Early recalls, refills | An early barrier stays on its key until the apply. Delayed copies of a mutation release no key |

## Suspicions, not reproduced

- A security module that reads an extended attribute in `d_splice_alias`, as Smack does, lets a caller sleep
  interruptibly before its timeout starts. The tracker would then count that timeout from too early.
- A reply thread stays pinned to its CPU. A real-time thread that preempts it just after it took a reply delays that
  reply until the kernel throttles the real-time thread.
- `TransferPool` releases memory in multiples of 4 KiB. With larger pages, `madvise` could clear the start of a slot in
  use. The packages are for x86-64 only.
- The parallel readers could delay a lock request indefinitely. `b6bda1a` removed them for other reasons.

## Changes to existing tests

None weakens a limit, a timing, a workload or a seed.

| Change | Verdict |
|---|---|
| `c7a565c` accepts `kDeadlock` in the simulation | Justified. It requires a second waiter, but not a cycle, so a false `EDEADLK` among two waiters would pass there |
| `replica_test` drops the directory with another member list | Justified: the list is in the log now. A new test covers the refusal of a removed replica |
| `fencing_test` expects 16 + 2 pending calls | Equal: the two are reads of owner records, and exactly 4 writes are still rejected |
| `random_fault_test` and `test_group.h` gain membership changes | Equal for the old seeds, which keep their sizes and loss limit. One new wait of up to 5 s for a leader follows a commit |
| `fault_harness.py` scales the recorders with the mounts | Equal: at 4 mounts the values are the old defaults |
| `random_test`, `invariants_test`, `scrub_test` in `src/metadata` | Stricter or equal: the model gains quotas, and the damage cases grow by four |
| `test_array_changes.py`, `test_mutation_with_a_lost_reply_applies_once` | Stricter: an exact errno, and exact names |
| `test_busy_machine.py` loses two tests | They tested only the removed parallel readers |
| `test_kernel_cache_pauses.py` is skipped without root | Such a mount now sets no timeouts |
| `rpc_benchmark` gains a warm-up | It asserts no speed, but its figures are not comparable with earlier ones |
| The others | New tests, moved helpers and changed signatures |
