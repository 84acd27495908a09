# Page leases replace page copies and merges

**Problem.** Several mounts could have pages of one file. A writeback found its stores by comparison with a copy of each page, and a poll
found other mounts' changes. A store that repeated a stale byte was invisible (N56), an evicted copy dropped stores (N317), and the kernel
zeroed pages by stale sizes (N213, N214). Each patch added a guess about the kernel's state.

**Decision.** A lease per file, as `docs/page-leases.md` describes. Kernel functions below are those of Linux 6.12.124.

## Where a shared lease is kept

| Option | Verdict |
|---|---|
| A record lock, as in the prototype | Two log entries per mapped file and mount, and `exec` would need a writable store |
| A key of the cache lease | Each election would drop the pages of all running programs. Not built |
| A recall at each commit, not at the write lease | Readers would never wait for a writer, but each commit needs a check and can be refused. Not built |
| The leader's memory, listed again in each session | Chosen. After an election, a dead mount delays new write leases of old files for one membership lease |

The state machine does not see these leases, yet only it may refuse a mutation. So the leader sets `has_page_conflict` in the proposal.
The exclusive lease stays in the log: its holder keeps dirty pages through a lapse, so only a fence may end it.

A reader must not revoke a stalled writer's lease, which would drop accepted data. The first version let the reader time out
instead, which turned one mount's fault into SIGBUS on healthy ones. Now it revokes after 50 s, shortly before the writer would drop the data itself.

## Liveness

An independent test by a model found no wrong byte, but these hangs:

| Hang | Fix |
|---|---|
| Two mounts copy between two mappings in opposite directions. One instruction needs both leases, and each was dropped 5 ms after its load | Keep a lease while its loader waits for a higher inode. A longer hold time would slow every handover, and only make success likely |
| Each of two mounts writes to its file from a mapping of the other's. The release waited for the inode's lock, whose holder waited for the other lease | A thread that faults inside `write` on that inode holds the lock, which proves as much as passing it. Its kernel stack shows that the fault is inside the write |
| After a fence, the release waited for a hole punch, whose page waited for a new lease, and started one thread per pass | A fence ends the wait, and one thread per file passes the lock |

Two holes in invariant 3 were found by reading, after the case of N213 had failed in 2 of about 6 runs: a size update could start after the recall had waited for them,
and the ID of an exited updater thread exempted the next thread with that ID. With both fixed, 20 of 20 runs passed. Which one had caused the failures is unknown.

## Writable mappings before Linux 6.6

Those kernels map only buffered handles, and a buffered `write` fills pages before any request.

| Option | Verdict |
|---|---|
| Buffer no `O_RDWR` handle | Breaks SQLite's WAL mode, LMDB and `numpy.memmap` |
| Buffer them on one mount, which holds the exclusive lease from the `open` | The first plan. That lease could not be recalled, so one idle descriptor would block other mounts for ever |
| Drop the pages of each `write` before it is applied | Chosen. No valid page remains, so it needs no lease, and every mount can map the file. Written data is not cached |

The write can hold the lock of its last page, for which an invalidation would wait. That page is skipped unless a READ has filled it.
If its invalidation then takes 20 ms, `FUSE_NOTIFY_RETRIEVE` shows whether it is the locked page.

Two wrong guesses, which existing tests found:
- "Only a write that ends inside a page keeps it locked." One that starts inside a page and ends at its end does too. SQLite hung in its first transaction.
- "With leases, `FUSE_AUTO_INVAL_DATA` is not needed." Without its GETATTR, a buffered `read` of a cached page sends no request, so a fenced descriptor kept reading.

## Smaller decisions

| Problem | Choice |
|---|---|
| Before Linux 6.16, a recall must wait for queued copies of pages | An empty `FUSE_NOTIFY_RETRIEVE`, whose answer follows them in the kernel's queue. The first version used a `getxattr`, which needs a thread and fails after a lazy unmount. Spooled WRITEs count too |
| A refresh that has got a size before the first READ can truncate later | The READ waits for it if the file is larger, and changes wait for it otherwise. Taking leases from the `open` on would make each `fstat` of a growing file recall its writer |
| `fuse_do_setattr` blocks writeback during a truncation (N273) | Write back at the GETXATTR that precedes it |
| A refused buffered write reaches a dirty page (N221) | The same writeback, if a handle already refuses writes. Before every write, it would cost a thread each |
| 128 background requests delay RELEASE and other files' writeback (N175, N291) | 65,535. The write budget and 96 readahead permits bound the memory |
| LMDB has mutexes in its lock file, and no kernel wakes another's waiters | Its first lock gives `ENOLCK` on a second mount. The file's magic number identifies it, because a rule on the lock alone would refuse programs that only lock byte 0 |
| Loading a buffered read's pages first, to avoid a short count (N22, N180) | Deleted. It lowered one reader from 233 to 30 MiB/s with calls of 16 KiB, and `filemap_read` gives that count on ext4 too |

## What the kernel does not allow

| Bug | Reason |
|---|---|
| N54 | `invalidate_inode_pages2_range` ignores pins, and `fuse_file_mmap` calls it without a request |
| N154 | The READ of a page fault keeps the page locked, and the other call waits for that lock. A reply with an error raises SIGBUS in `filemap_fault`, which would end every program that runs from the volume after an outage of 6 s |
| N17 | `filemap_fault`, `filemap_splice_read` and `fuse_direct_IO` compare with the cached size first. A commit would have to wait until each mount with an open descriptor has stored the new size |
| N23 | `generic_write_checks` sets the offset, and the reply has only a count |
| N164 | `fuse_write_flags` omits `IOCB_APPEND` |
| The rest of N213 | `fuse_change_attributes` truncates pages after it has set the size, under no lock that the daemon could pass. It was [fixed later](bug-stat-truncates-later-pages.md) |
| The rest of N214 | `filemap_splice_read` takes the page before the size. An unbounded wait for that thread would let any idle reader block all appends |

## Measurements

The machine had a load average of 60 to 190 on 32 cores, with the array on its disk, so these are no speed figures.

| Check | Result |
|---|---|
| 1,200 extending buffered writes beside a mapped store and three readers (N320), with `ARENAFS_BASELINE_KERNEL=1` | The slowest took 0.15 s |
| Peak memory for 2,900 open files, with a task per file for the size poll; with one query at a time | 25 to 38 MiB; 23 to 24 MiB (four runs each) |
| Linux 6.1 under emulation, before the liveness fixes | 39 of 40 mapping tests passed. In the other, the store lost its leader for 20 s; it passed when it ran alone |
| Linux 6.1 and 6.12, one test at a time | 5 of 5 and 7 of 7 passed. Runs through parallel workers at a higher load had failures, and were ended before they printed the causes |

The first test of N271 also passed without page leases, because the old code wrote the page back before its reply. Its replacement stores throughout
the copy, but has not run against the old code.
