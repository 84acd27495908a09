# Page faults kept a recalled lease for ever (N340)

## Problem

On Linux 6.12 under emulation, `test_read_into_mapping_is_kept[current-write_remotely]` did not end within 5 minutes.

**Wrong guess:** only slowness. In the first rerun the guest got 11% of one CPU, and its store had no leader, which hid the cause. With four CPUs of its own, the counters showed it:
one lease was acquired, and its pages were dropped 331 times in 60 s, while the other mount's first `write` waited.

## Cause

Before Linux 6.16, a holder passes the inode's lock after it has dropped its pages. The lock's holder can be waiting for a page, so after 5 ms the mount serves waiting READs again,
drops the pages again, and needs a new pass. A pass starts a thread and makes a request. If that always takes over 5 ms, and a program keeps faulting, the lease is never released.
Each round commits, so the other mount sees progress and never times out. That needs no emulation, only a busy machine.

## Changes

| Change | Why |
|---|---|
| The wait for the pass is 1/16 of the time that the recall has taken, from 5 ms to 3 s | Ends the livelock |
| A holder keeps the lease as long as its previous drop took, up to 0.5 s | Under emulation, a round gave the program 5 ms of every 200 |
| A store of `MappedReads` that fails without progress is halved | `process_vm_writev` pins all pages before it copies, so a recall during those faults loses the first ones in every attempt |

They were measured only together, and with a wait that doubled in each round: that test then took 29 s in the guest, with its cluster's start.

**Doubling was wrong.** An append often holds the lock while it waits for the page of a READ, and each such round wastes the whole timeout. With the features of Linux 5.14, one mount appended, changed the mode and
read through an `O_RDWR` descriptor, while another appended and truncated. The longest call of the second mount, in one run of 25 s each beside 0.6.0, at a load average of 260 to 490:

| First mount's threads | 0.6.0, which also returned zeros | Doubling | 1/16 |
|---|--:|--:|--:|
| Normal priority | 0.3 s, 0.5 s | 2.8 s | 0.8 s |
| Nice 19, beside two busy loops | 1.3 s, 0.8 s | 8.3 s | 5.4 s |

The last row includes [the wait for those threads](bug-sendfile-zeros-under-load.md).

`test_page_faults_do_not_keep_the_lease_of_a_slow_mount` delays each pass by 30 ms. Without the changes, its baseline variant had made 51,744 rounds when it was ended after 10 minutes.
In another run both variants ended by chance within 54 s, so the test also bounds the number of rounds.

## Open

With the final wait, that read test passes on 6.1.176 and 6.12.124, but takes minutes beside a second worker at a host load of about 100. `test_control[appends/sendfile_returns_zeros_for_remote_append]`
makes 200 appends beside page faults. It passed on 6.1 after about 5 minutes, and failed on 6.12 after about 7, which is its timeout of 400 s. That guest was stopped before it printed the traceback.
The probable cause is that each recall starts again at 5 ms. The next step is to start from the duration of the file's last uncontended pass.

Of the 63 mapping tests without the baseline variants, 54 passed on each kernel and 9 were skipped, with the doubling wait. The 6.12 guest's kernel panicked once, with a double fault
in `kmalloc` of a kernel worker and no FUSE function on the stack. The test that this interrupted passed in the next guest.
