# An unlock succeeds although the stores that it protects were refused

**Found by** an independent test of histories, by a model. Beside a descriptor from before a fence, five increments under a lock were lost, and only `close` failed.

**Cause.** The unlock ignored the result of its writeback.

**Fix.** It releases the lock and returns the error that `fsync` would.

Rejected on paper: accepting writeback beside a fenced handle that has loaded no page. `mmap` sends no request, so that handle can store to the pages of the others.

**Test.** The case `unlock_hides_refused_mapped_stores`.

**Cost.** None.

The first version failed an unlock for every loss since the descriptor's open, so a new job's unlock reported the refused store of a
fenced job, and `mappings/fenced_mapping_overwrites_confirmed_data` failed. An unlock now reports the losses since its descriptor's first lock.

**Open as N168.** In one of ten runs of a history checker, by a model, a lock holder read wrong bytes twice after its mount's fence and a mapped
store. Only its `fsync` gave EIO. The run used `ARENAFS_BASELINE_KERNEL=1`, and did not repeat. The likely cause is that stores are refused, and their
pages dropped, while a fenced descriptor of the file is open.

## Reads, and other descriptors

That cause is confirmed by `test_reads_do_not_miss_a_refused_store`, which failed in both kernel modes. `read`, `sendfile` and `splice` through an `O_RDWR` descriptor now give EIO
after a loss since its open, as its `fsync` does. The cost is that they also fail for a job whose own stores are intact.

**What remains of N168.** A load through the mapping shows the old bytes (`mapping_misses_refused_store`), as does a `sendfile` of a page that is cached again.
Keeping the refused page would show a fenced job's stores to the others. Two prototypes failed the page fault instead, on Linux 7.3:

| SIGBUS for | Result |
|---|---|
| The range of the refused pages, through each `O_RDWR` handle that was open then | Killed the new job of `fenced_mapping_overwrites_confirmed_data`, which had lost no store, and the job of `unlock_hides_refused_mapped_stores`, which had handled the error of its unlock |
| The same, until the handle's next lock request or flush | Both cases passed, and a load after an unreported refusal got SIGBUS. But so did a program that had handled the failure of its `msync`, in 3 of 3 runs |

After a failed writeback, `msync` sends no FSYNC, so the daemon cannot tell that program from one that knows nothing. Neither prototype covers a page that another handle has loaded.
Both were rejected, because they end programs that check every result.

An unlock ignored losses if its descriptor had never locked, or was not `O_RDWR`. Locks are now recorded for every handle, and one without a lock uses those of its
owner. The test is `test_any_unlocking_descriptor_reports_a_refused_store`.
