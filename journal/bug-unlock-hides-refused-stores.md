# An unlock succeeds although the stores that it protects were refused

**Found by** an independent test of histories, by a model. Beside a descriptor from before a fence, five increments under a lock were lost, and only `close` failed.

**Cause.** The unlock ignored the result of its writeback.

**Fix.** It releases the lock and returns the error that `fsync` would.

Rejected on paper: accepting writeback beside a fenced handle that has loaded no page. `mmap` sends no request, so that handle can store to the pages of the others.

**Test.** The case `unlock_hides_refused_mapped_stores`.

**Cost.** None.

The first version failed an unlock for every loss since the descriptor's open, so a new job's unlock reported the refused store of a
fenced job, and `history/fenced_mapping_overwrites_confirmed_data` failed. An unlock now reports the losses since its descriptor's first lock.

**Open as N168.** In one of ten runs of a history checker, by a model, a lock holder read wrong bytes twice after its mount's fence and a mapped
store. Only its `fsync` gave EIO. The run used `ARENAFS_BASELINE_KERNEL=1`, and did not repeat. The likely cause is that stores are refused, and their
pages dropped, while a fenced descriptor of the file is open.
