# Page leases replace page copies and merges

**Problem.** Several mounts could have pages of one file. A writeback found its stores by comparison with a copy of each page, and a poll
found other mounts' changes. A store that repeated a stale byte was invisible (N56), an evicted copy dropped stores (N317), and the kernel
zeroed pages by stale sizes (N213, N214). Each patch added a guess about the kernel's state.

**Decision.** A lease per file, as `docs/page-leases.md` describes.

## Where a shared lease is kept

| Option | Verdict |
|---|---|
| A record lock, as in the prototype | Two log entries per mapped file and mount, and `exec` would need a writable store |
| A key of the cache lease | Each election would drop the pages of all running programs. Not built |
| A recall at each commit, not at the write lease | Readers would never wait for a writer, but each commit needs a check and can be refused. Not built |
| The leader's memory, listed again in each session | Chosen. After an election, a dead mount delays new write leases of old files for one membership lease |

The state machine does not see these leases, yet only it may refuse a mutation. So the leader sets `has_page_conflict` in the proposal.
The exclusive lease stays in the log: its holder keeps dirty pages through a lapse, so only a fence may end it.

## Writable mappings before Linux 6.6

Those kernels map only buffered handles, and a buffered `write` fills pages before any request.

| Option | Verdict |
|---|---|
| Buffer no `O_RDWR` handle | Breaks SQLite's WAL mode, LMDB and `numpy.memmap` |
| Hold the exclusive lease from the `open` | The first plan. That lease could not be recalled, so one idle descriptor would block other mounts for ever |
| Drop the pages of each `write` before it is applied | Chosen. No valid page remains, so it needs no lease, and every mount can map the file. Written data is not cached |

The write can hold the lock of its last page, for which an invalidation would wait. That page is skipped unless a READ has filled it.
If its invalidation then takes 20 ms, `FUSE_NOTIFY_RETRIEVE` shows whether it is the locked page.

## LMDB

Coherent pages are not enough: its lock file has mutexes, and no kernel wakes another's waiters. Its first lock therefore gives `ENOLCK` on
a second mount. The file's magic number identifies it, because a rule on the lock alone would refuse programs that only lock byte 0.
