# Results that the kernel takes from its own inode

## Problem

With zero timeouts the kernel asks for attributes before it uses them, but it then uses its inode and not the reply. It
discards a reply if anything has touched the inode since the request began: another reply, a write or an invalidation. If
that was an older reply, the caller continues with old values. This was known for `lseek(SEEK_END)`. Reading
`fuse_permission` in Linux 6.12 showed that every permission check has the same race.

Four processes looped on `fstat`, while another mount changed the file before each call. Linux 7.3, a shared machine.

| Wrong results in 5,000 calls | Before | After |
|---|--:|--:|
| `lseek(SEEK_END)` after `truncate` | 490 | 0 |
| `access` after `chmod` | 276 | 0 |

## Options

| Option | Verdict |
|---|---|
| `FUSE_NOTIFY_STORE` at the new end | Rejected by reading. Zero bytes change no size, and it cannot shrink a file or change a mode |
| Invalidate before acknowledging a recall | Rejected by reading. A hot inode has no lease, and so no recall |
| Look the inode up under a private name | Rejected by reading. It needs the parent's lock, whose holder can wait for the lock that `lseek` holds |
| Delay the reply until the daemon has verified the kernel's inode | Chosen |

The daemon opens the node with `open_by_handle_at`, and repeats `statx` with `AT_STATX_FORCE_SYNC` and
`AT_STATX_DONT_SYNC` until both agree. **The earlier rejection of a `stat` by the daemon was wrong.** Its request is
either applied or loses to something later, and both make the kernel discard every older reply. Other attribute requests
and direct writes wait meanwhile, so the loop ends. The thread has its own descriptor table, or SIGKILL would leave it
waiting for its own dead process.

A refresh costs a thread and four requests: three for the root's descriptor, and one GETATTR. It runs only if a reply
differs from the last one for that node, in mode, owner or group, or in size for an open file. That needs a record per
node until its FORGET. Ten seconds of `farm` with small frames on four mounts (4,443 mutations) had no refresh, no
repeated owner check and no inspection of a write.

**The first version was incomplete.** The kernel applies a reply to SETATTR or LINK unconditionally. Beside a loop of
`futimens`, 1 of 7,305 checks was wrong, and 1 of 9,193 beside `link`. Such a reply is now read again if it was overtaken,
and a refresh waits until its caller has run: 0 of 5,578 and 0 of 6,611. That alone proves little, so the regression test
makes the caller wake late. Without the fix it failed in 4 of 4 runs.

## The same kind

| Wrong result | Fix |
|---|---|
| A previous owner could `fchmod`, `fchown`, `futimens` and set ACLs | The mutation names the owner that the kernel checked. On a mismatch the daemon checks again. A query first would slow every call, and still race |
| A change of data kept set-user-ID that another mount had set | The commit clears it. This also saves a mutation when the mode is known |
| `RWF_APPEND` overwrote another mount's data, and `RWF_NOAPPEND` appended | If the offset may be the kernel's size, but is not the true one, the daemon reads the call's flags from `/proc` |
| Appends over 1 MiB interleaved | The call's length from `/proc` identifies the last part, and the write lease waits for it. The limit of 2 s keeps the lease from being revoked |
| A loop of `copy_file_range` ended at the old size | The copy that reaches that size refreshes it |
| A mapping raised SIGBUS past the old size, even after a lock | The revalidation of pages refreshes the size |
| `fgetxattr` returned an old ACL for ever | An invalidation before the reply keeps the kernel from caching the ACL of an open inode |

## What remains

A call that sends no request cannot be right while the daemon is paused, whatever it notifies beforehand. That covers
`getcwd`, a refusal by the cached owner, the offset after an append, and a copy that starts at the old size.

`..` is different: the kernel checks the directory's permissions first. In that request the daemon could look up the new
path with the old node ID, which moves the kernel's entry. That was not built. The lookup needs the new parent's lock,
which a `rename` that waits for the same reply can hold, and the kernel refuses the move during any rename across directories.

One race is known only from reading. A writer that wakes after another mount's truncation, and after the refresh for it,
raises the kernel's size again. The next attribute reply corrects that, unless an invalidation overlaps it.
