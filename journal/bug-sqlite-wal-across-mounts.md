# N3: SQLite in WAL mode on two mounts loses commits

**Found by** an independent test of several mounts, by a model.

**Cause.** SQLite uses the mapping of its `-shm` file as shared memory, and reads it partly without locks. Mappings of different
mounts are coherent only at locks. A prototype showed that [merging the stores](bug-page-undoes-write.md) is not enough.

**Fix.** `mmap` sends no request and a refused page fault is SIGBUS, so the locks are refused. A process that holds a shared lock
on part of a page, and releases another lock after its pages were written back, makes its mount the file's owner. That is an
exclusive lock at offset 2^63, held until the mount's last close. On other mounts, a process with such a shared lock then gets
ENOLCK for further locks. SQLite reports a locking or I/O error, and the mount logs the cause.

The first version never released that lock, because a close unlocks only the offsets of programs. The case failed in 3 of 20 runs,
in which the `-shm` file outlived its connections.

| Rejected on paper | Why |
|---|---|
| Refuse every lock on part of a page | Records that are locked one by one work, and would fail |
| Hand the pages over with the write lease | An earlier attempt reached about 6 commits/s, and still needed SIGBUS for a failed unlock |

**Tests.** The case `sqlite_wal_across_mounts`, and `test_sqlite_wal_database_is_used_by_one_mount_at_a_time`.

**Cost.** A lock that is nested in such a shared lock takes one more query, except on the owner. A program with the same pattern
of locks that never reads without one is refused too.
