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
- A thread whose priority dropped after its lookup of a directory still delayed a change of that entry. `/proc` also has the stack of a thread that
  waits for a CPU. A complete one without a FUSE function now counts as progress. The delay in
  `names/low_priority_process_blocks_directory_entry`, whose limit is 2 s, was then 0.13 s.

## What remains

- A thread that gets no CPU between the reply and the start of the timeout delays a change until it runs (N95). `fuse_lookup` and `fuse_dentry_revalidate`
  (`fs/fuse/dir.c`, Linux commit 006ff7498fe8) set the timeout in that thread, and `fuse_time_to_jiffies` counts from then. A reply has no absolute expiry, so until
  the thread has run, the alternatives to the wait are a stale entry or a reply without a timeout, which is `kernel_cache = "none"`.
  `names/low_priority_process_blocks_directory_after_reply` showed that in 20 of 20 runs. It pauses the daemon at each request of the thread, and gives the thread `SCHED_IDLE` on a busy CPU before the reply to its LOOKUP.
- `kernel_cache = "all"`, which is not the default, is stale for up to 250 ms after a pause of the machine (`leases/cache_of_all_outlasts_suspend`).
  `fuse_dentry_revalidate` and `fuse_update_get_attr` in `fs/fuse/dir.c` compare with `jiffies` and send no request, so no error is possible either.
  The mode promises a cached `stat` without a request, and only a request can check the lease. A prototype applied the default mode's origins to it, which adds one per walk.
  The script then passed, but a repeated `stat` took 22 to 27 µs instead of 3.0 to 3.1, and `fstat` of an `O_PATH` descriptor, which has no walk, was still stale.
  Without cached attributes of files, the mode is nearly the default, which is right. It therefore stays an option.
- A guest whose clocks were all stopped cannot tell that without a message. `CLOCK_BOOTTIME` has stopped too, and a renewal tells only after the
  calls that precede it. Only a round trip to a majority in every call would close that. A prototype that asked the leader in each GETATTR of the root raised a repeated
  `stat` from about 55 µs to 86 to 136 µs on loopback, and made each one a query of the store. It was not landed, and not run with a stopped clock.

These times are the medians of three runs each, on a busy 32-core machine. One of the default runs took 177 µs.

## Tests and cost

`names/low_priority_process_blocks_directory` and `timeout_tracker_test.cc`. On a node that runs only low-priority jobs, the kernel
caches no entries of directories. That cost was not measured.

## Independent test of the fix

A test by a model, with one run, used `SCHED_BATCH` at nice 9 beside 12 busy processes, and renamed a directory to the absent name.
The fix of N95 held, with a wait of 0.27 s.

## Failed attempt: only the daemon's threads receive a timeout

The caller got no timeout, and a thread of the daemon then looked the name up itself. The return of its `statx` proves that the timeout has started.
The commit "Try entry timeouts for the daemon's threads only" has the code. The case of N95 passed with it, in one run, and so did the tests of the kernel cache.

But `job-start` fell from 49 to 56 jobs/s to 3.0 to 3.8, in four alternating runs of 6 s with 2 mounts of 2 threads, the array on disk, and a load average of about 100 on 32 cores.
In one pair, a job needed 93 timeouts before and 990 after, each of them now with a thread of its own. The likely causes, which were not separated: a timeout of 100 ms is used only a few times,
and the reply to a concurrent caller resets it to zero.

Timeouts of an hour would avoid the first cause, but then a changed entry must be expired by force. An earlier prototype did that with an ESTALE that makes the kernel look the name up again.
It could not cache absent names, held replies for 2 ms against the second cause, and gave ESTALE after 5 s if a waiting caller had the directory's lock. That trades a rare delay for an error, so N95 stays.
