# Fence methods for a LUN

A new owner may reuse the old owner's arenas only once no write of it can land. Nothing here was timed.

| Problem | Rejected | Chosen |
|---|---|---|
| Which process to signal | The process id and start time alone: a copy of a cluster would end the original's server | Also a lock on a random byte of the LUN, which shows an exit in another PID namespace too |
| The old key is absent | Success: a key disappears at the start of an abort, while its writes are pending | A later key of that server proves the drain. Otherwise SCSI resets the logical unit, and NVMe fails |
| A path is down during registration | Ignoring it: it keeps the earlier key, and could write after a fence | Preempt the server's earlier keys, and probe each new path |
| A second process starts beside a paused one | Letting it register: the paused one could write again | One lock per host and device |
| The writer ran in an earlier boot of this machine | Success: a paused clone of a virtual machine looks the same | Success only on a local file or a physical machine |
| Many LUNs fence one host | One agent run per LUN | One per boot of that host |

## What failed

All of these showed only on Linux's real targets (`tests/lun_fence/guest_reservations.py`).

**The guest hung in the first SCSI test.** The first guess was the write of zero blocks, and was wrong. The blocked stack showed that `tcm_loop` runs PREEMPT AND ABORT in the
target's submission work item, which the abort then flushes. iSCSI has no such cycle, and a proxy can also hold its writes.

**PREEMPT AND ABORT returned while a write was pending.** The prototype had always fenced the holder of the reservation. Under Registrants Only, the LUN's owner often is not the holder.
The test passed in its first variant and failed in the second, by which time the reservation had changed hands. LIO tags each command with the holder's key
(`target_scsi3_pr_reservation_check`), so an abort of another key matches nothing. Linux's NVMe target waits in both cases.

| Option | Verdict |
|---|---|
| Keep the owner the holder | Standbys write records too, and each release would need a transfer |
| Reset only on LIO | Appliances change the vendor string, and a miss loses data |
| Reset only if the key is not the holder's | Halves the resets, but an array that refuses them would fail only every other fence |
| **Always reset the logical unit after the preemption** | Waited in all four variants on 6.1 and 7.3, also during another host's abort. It also aborts the survivors' commands |

**A write of zero blocks does not probe a path.** LIO accepted it from an unregistered path. REGISTER with the same old and new key conflicts there, and cannot undo a fence.
It can make the array store its registrations, so it runs only for a path that is new, or when READ KEYS lists fewer keys than there are paths.

**A host's own earlier keys were preempted without an abort,** on the reasoning that its writes had returned. After a crash they have not, so that preemption now waits too.

**An owner that lost only its storage was never fenced** (`guest_failover.py`). Its LUN moved, but it still sent heartbeats, so the leader waited for a drain that could not end.
A reservation now fences a writer whose path has been unusable for 2 s. `process` and `agent` still wait, because they would end the server's other LUNs too.
As a control, the fence was made to succeed without effect: the paused server's held write then changed an arena, and the NVMe test failed.

The test first waited for `/sys/block/dm-N/inflight` to show the delayed write, and timed out on 7.3. It now reads the counters of `dm-delay`.
