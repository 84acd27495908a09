# The cluster simulation

## Problem

The promises must hold under faults that real processes reach rarely and never twice: a crash between a write
and its flush, a reply that is lost after its commit, a pause between any two statements.

## Design

**Checking linearizability.** A search over orders (as in `tests/history`) is exponential in the calls with
unknown outcomes, and most calls have one during a fault. The simulation can see the log, so it takes the log as
the order of the mutations, and only has to find a version for each read. A read may lag the log, because a cache
lease allows that, but not behind anything that any client has been shown. That check is linear, and it is I8.

**File contents.** Each 8-byte cell holds a write identifier and an offset. A version of a file is a short list
of runs, decoded from the bytes that reached the simulated LUN. So a wrong byte names its origin, and a version per
slice costs little. A client's view of its own pending writes is a version that the log reaches later, which is
why reads are checked at the end of a run.

**Aiming faults.** At first a fault followed a client call. In 1,400 seeds the block servers rejected 17 stale
writes. With faults that also follow a LUN write or an applied command, and one that fences a client behind a
partition, they rejected 294 in 2,100 seeds. A flush that finds a restarted server is still rare (5 in 3,500 seeds).

**Speed.** A seed takes 0.11 s of CPU time on a loaded machine, for about 800 calls and 20 simulated seconds.
The profile is flat: the allocator takes 17%, and no other function more than 3%.

## Bugs that it found

The first run of the assembled cluster passed 19 of 20 seeds. No seed has violated I1 to I6.

| Seen in | Symptom | Cause | Fix |
|---|---|---|---|
| 5 of 650 seeds | A read returned zeros that the file never held | Pending writes were laid over a version that was fetched after a truncation or a handover | A read that a later change overtakes commits the writes and repeats |
| 3 of 1,400 | A read mixed two versions | It began in the 16 slices of the inode's reply and continued in a later page | Fetch one page that covers the range |
| About 1 in 3,000 | `stat` showed a size after another client had truncated the file | The closing commit had released the lease, and its reply was delayed | Wait for that commit |
| 1 of 20 | A client never got another reply | A flipped bit raised a frame's size, which was trusted before the checksum. Later replies counted as progress | The header has its own checksum |
| 1 of 650 | All writers timed out on a nearly full array | A failed upload held the last free space, and its uploader waited for space before it would drop the upload | Wait for one attempt at a time |
| 4 of 650 | A lock wait timed out | Each attempt ended at the lease expiry known at its start, which a short lease puts before the leader's answer | A lapse cancels requests instead |
| 1 of 1,400 | A write lease was revoked with no fault | Its holder lost every race for freed space | The oldest shortage goes first |
| 1 of 2,100 | The same on a full array | The holder waited for a replaced file's grace period, longer than a 1.5 s lease | The handover timer excludes that wait |
| Once | An intact extent was reported as damaged | The network corrupted two consecutive replies | A mismatch must repeat four times |
| Every seed | A run depended on the earlier runs of its process | Each leader probe carried all counters | Only administrators get them |

After these fixes, seeds 1 to 50,000 passed. Before the last one, 350 seeds ran clean under ASan and UBSan.

## Mistakes in the checkers

The I2 checker first compared blocks by CRC-64, and its own test showed that it could not fail. An extent's last
block is data followed by that data's CRC, and the CRC of such a block is a constant. It now uses another hash.

## The first run of 100,000 seeds

It ran at `49a68ea`, and 24 seeds failed. After these changes, all pass.

| Seeds | Cause | Change |
|---|---|---|
| 3047, 20670, 55121 | `SEEK_DATA` fetched the extent map for each step, and mixed two versions | All steps use one version |
| 53674 | The network corrupted four replies in a row, which gave EIO and a false finding. Raising the count from two to four had only made this rarer | The error names the actual checksum. A mismatch counts as damage when it repeats identically, or after 16 attempts |
| 1496 | On a full array, a member stopped committing. A write that waited for memory kept a dropped log alive, and so kept the budget exhausted | A failure frees the log at once |
| 19 others | The workload's blocking locks form real cycles, and `EDEADLK` came after its list of expected errors | The checker accepts it only beside another waiter on the same file |
