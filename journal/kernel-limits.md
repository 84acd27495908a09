# What FUSE does not let the daemon fix

One section for each open loss or wrong answer at the kernel's interface: why no reply or notification closes it, and what was tried. A model read Debian's Linux 6.1
for this file, and 6.12 for the linked ones. The source of 5.14 was not read. In 6.1, `fuse_notify` (`fs/fuse/dev.c`) lets the daemon wake a poll, invalidate an inode or an entry, and store or retrieve pages.
It cannot make a call wait or fail that sends no request.

## N9

`fuse_sync_fs` (`fs/fuse/inode.c`) returns 0 unless `fc->sync_fs` is set, which before Linux 6.18 only virtiofs does. The marker file covers `write`. `writeback_sb_inodes` drops the error of its SETATTR, so a dead daemon goes unnoticed,
and no request reports a store. [Four other designs and a prototype for stores](bug-syncfs-commits-nothing.md) were tried. The prototype sent SIGIO to holders of file leases.
The daemon's own `syncfs` marks an error as seen, and the kernel does not say whether a program has seen it, which leaves [a window of 10 ms](bug-daemon-consumes-syncfs-error.md) (J15).

## N54

`fuse_file_mmap` (`fs/fuse/file.c`) and `fuse_do_setattr` (`fs/fuse/dir.c`) call `invalidate_inode_pages2`, which detaches pinned pages too. The read that has pinned them goes to another file system or is asynchronous, so this daemon never sees it.
[Three fixes](bug-read-into-mapping.md) made synchronous reads safe, and report most other losses from Linux 6.16 on. Older kernels write back a copy, so a missing page proves nothing there.

## N214

`filemap_splice_read` and `filemap_read` (`mm/filemap.c`) take a reference to a cached page and then read the size, without a lock or a request. The daemon waits for every thread that it knows.
[Waiting for the page's references](bug-sendfile-zeros-under-load.md#what-remains-of-n214) was built and failed. No case can exist, because a test cannot stop a thread between those two steps.

## N322 and J17

A load or a store on a present page runs no code of the kernel, and `sendfile` of a cached page none of FUSE. Only the daemon's notification removes a page, and pages have no timeout.

| Option (reasoned) | Why it fails |
|---|---|
| A second process drops the pages when the lease expires | It covers SIGSTOP of the daemon alone, and not a paused machine or control group. Its invalidation also waits for dirty pages, which only the daemon can write |
| The store waits for a paused mount | One node would block the file for ever |
| Refuse shared mappings | `shared_mmap = false` does that before Linux 6.6. Private mappings and `sendfile` still use pages |
| After a refused store, fail the next page fault (J17) | Its only error is SIGBUS, and all mappings share the page. It would end programs that have stored nothing, or have handled the error of `msync` |

`sendfile` through a descriptor whose writes were dropped (J18) has the same cause. In both, the bytes are the committed ones, and the next `msync`, `fsync`, `read` or `close` fails.

## N154

The READ of a page fault keeps the page locked, and the other call waits for that lock in `mm/filemap.c` without a request. An error in the reply unlocks it, but makes `filemap_fault` raise SIGBUS.
That would end every program that runs from the volume after an outage of 6 s. [The other calls were fixed](bug-calls-outlast-lease.md).

## N17

`filemap_fault` and `fuse_direct_IO` compare with the cached size, and `setattr_prepare` (`fs/attr.c`) with the cached owner and group, before any request. The latter also drops set-group-ID by the old group (J36).
The leader [pushes both](remote-size-and-owner.md) to every mount that has a cache lease. To wait for the others, it would have to wait for a paused mount without a bound.

`fuse_change_attributes` (`fs/fuse/inode.c`) discards a reply that overlaps another. The daemon corrects that by a call of its own, for which a lazily unmounted mount can lack a path (J30).

## N18

`getcwd` and `follow_dotdot` call no file system, and only a lookup moves an entry. [The source and the attempts](kernel-source-check.md#n18-a-directory-that-another-mount-renames-no-fix-exists).
That lookup needs a path too, so nothing moves after a lazy unmount (J30).

## N23

`generic_write_checks` sets the offset from the cached size before any request, and the reply has only a count. [The source](kernel-source-check.md), and [three alternatives](bug-append-flags.md).
Pushing each committed size removed the error for appends that were committed before the call.

## N164

`fuse_write_flags` (`fs/fuse/file.c`) omits `IOCB_APPEND`, so a write at a stale end of the file has two meanings. The daemon reads the flag from the caller, and gives an error if it cannot (J20 too).
[Two replies that should make the kernel repeat the write](bug-append-flags.md) were tried, and failed.

## N318

`fuse_dentry_revalidate` (`fs/fuse/dir.c`) passes on only ENOMEM and EINTR. [Each of the four possible replies](kernel-source-check.md#n318-enomem-in-an-outage-no-fix-exists) is wrong, and ENOMEM does the least harm.

## J21

`fuse_direct_io` (`fs/fuse/file.c`) ends with `res > 0 ? res : err`, and `filemap_read` with `already_read ? already_read : error`. So only the first request can fail a call, and a fence or a crash after that one cannot.
For damage, the daemon would have to verify the whole range first. [That was built twice](bug-short-buffered-read.md). It lowered buffered reads of 16 KiB from 233 to 30 MiB/s, and halved large direct reads.
The call's length is known only from `/proc`, so asynchronous reads kept the short count even then. No byte of a damaged block is returned, and the next read gives EIO.

## J23

`retry_estale` (`include/linux/namei.h`) and `do_filp_open` (`fs/namei.c`) repeat a call once. `fuse_lookup_init` does not send `LOOKUP_REVAL`, so the daemon recognizes the repetition only by its thread.

| Reply to the second loss | Why it fails |
|---|---|
| Remove or replace the directory that has the name now | `vfs_rmdir` and `vfs_rename` then set `S_DEAD` on the one that they looked up, and detach its mounts. It is alive under another name |
| Open the target of the new symbolic link | `fuse_create_open` accepts only a regular file of this mount. The daemon has neither the caller's root directory nor its mounts |
| ECHILD, for a third attempt | Only `do_filp_open` has one, and only after its first. An exposed ECHILD is no better |
| Hold the name's cache lease from the second lookup on | A recall delays only the other mutation's reply. The store has applied it by then |
| Reserve the name in the store (not built) | Other mounts would wait for a thread that can be stopped. With a timeout, the race returns |
| Repeat the mutation until the name matches again | [Built](estale-races.md), for 1 s. It fails only if the second change is the last |

The call has no effect. An audit saw it once in 738,206 operations.

## Differences that break no promise

These stay in `docs/posix.md`. The promises cover `fsync` and `close`, changes of names, fences and corrupt bytes.

| Id | Behaviour | Why no promise is broken | Cause |
|---|---|---|---|
| J9 | An unlock without a lease, or SIGKILL of the daemon, drops dirty pages | They were not synced, and `msync` and `close` fail | The next holder of the lock must not be overwritten |
| J16 | A refused buffered write can be committed with a dirty page | The bytes are the caller's, and its call fails | [`fuse_fill_write_pages` unlocks the page first](bug-refused-write-stays-cached.md) |
| J19 | Very large or uninspectable appends can interleave | No byte is lost | `fuse_direct_io` splits a call, and sends neither its length nor its flags |
| J22 | An `O_PATH` descriptor of a removed file gives ESTALE | It is an error, after an acknowledged delete | [No eviction by node before Linux 6.18](estale-races.md) |
| J24 | Locks on directories, ETXTBSY and futexes are local | None is a change of metadata | `fuse_dir_operations` has no `flock` |
| J25 | A page fault beside a local `fallocate` gets zeros, and other loads EINTR | That range is becoming zeros | `FUSE_I_SIZE_UNSTABLE` |
| J26 | `munmap` returns before the commit | `msync` and `close` wait | `fuse_vma_close` waits only for the copy of each page |
| J27 | EEXIST from `RENAME_NOREPLACE` | [It is linearizable](kernel-source-check.md) | `do_renameat2` decides by its lookups |
| J29 | ESTALE through NFS or an overlay, and NFS drops set-group-ID more often | The call has no effect, or grants less | A request has one group and no capability |
| J35 | A snapshot keeps its old permissions | A snapshot never changes. A `chmod` of an ancestor revokes access | By design |

J28 ended with the library's write log and [its missing events](bug-library-keeps-state-after-jump.md), except that a read can change its buffer beyond the count. J33 [was fixed](bug-library-exposes-state.md).
