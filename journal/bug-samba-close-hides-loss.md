# Through Samba, a close hid dropped writes

**Found by** an independent test of the gateways, by a model.

**How it showed.** After a fence, or on a full array, an SMB CLOSE succeeded although the handle's writes were dropped, if another handle of that workstation had a lock on the file.

**Cause.** With process locks, a `close` would release that lock. So `fd_close_posix` (`source3/locking/posix.c`) defers it, and returns success. The daemon gets no request.

| Option | Verdict |
|---|---|
| Locks of open file descriptions, Samba's default | Rejected. [A shared lock then vanishes](bug-samba-share.md) without any fault |
| `sync always = yes` | Chosen. A write is acknowledged only once it is durable |

**Cost.** Three alternating runs at a load average of 88, with the array on disk:

| | Before | After |
|---|---|---|
| `smbclient put` of 128 MiB, in MiB/s | 287, 432, 312 | 188, 211, 229 |
| One write of 32 KiB at a time, in ms | 0.8, 1.3, 2.2 | 4.6, 4.2, 5.2 |

**Test.** `exports/samba_close_hides_dropped_writes`.

## Open: a shared lock after a fence (G11)

The same tester found that after a fence, a new handle's shared lock holds on no other node if the workstation had locked that range before (`samba_lock_after_fence_is_local`).
`posix_lock_list` omits the ranges that the process has, with either kind of lock, so Samba makes no system call that could fail. The daemon could refuse that process's further opens of the file.
That was not built: it would fail every program that reopens a file before it closes the fenced descriptor, and would miss the handles that are already open.
