# A low-priority process blocked a directory, and unknown stacks counted as progress (N95, N21)

N95 was found by an independent test of names, and N21 by a reading of the code, both by models. A process at nice 19 polled an
absent name and then computed on a busy CPU. After another mount created the name, every walk through that directory took 6 to 8 s.

## Cause

The kernel starts an entry's timeout when the caller wakes. The daemon's only proofs of that were another request, or two samples
with more user time, which take such a process seconds.

## Fix

- The timeout of an absent name starts under the directory's lock. After 50 ms, a daemon thread takes that lock (`LockBarrier`), which
  proves the start. The samples continue, because the waiting caller can hold the lock.
- The kernel revalidates an existing entry without a lock. A thread with `SCHED_IDLE`, or a nice value 10 or more above the daemon's,
  therefore gets no timeout for one. It still uses the timeouts of other threads.
- N21: a stack with an unresolved frame proves nothing, and the mount sets no timeouts unless `/proc/kallsyms` has the three
  functions by which it recognizes a lookup.

## What remains

A thread that a cgroup starves, or whose priority is lowered after its lookup of a directory, can still delay a change of that entry
(`names/low_priority_process_blocks_directory_entry`).
`kernel_cache = "all"` is still stale for up to 250 ms after a pause of the machine: no request reaches the daemon.

## Tests and cost

`names/low_priority_process_blocks_directory` and `timeout_tracker_test.cc`. On a node that runs only low-priority jobs, the kernel
caches no entries of directories. That cost was not measured.
