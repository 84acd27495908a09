# N83: a fenced descriptor changes attributes, and keeps reading

Found by independent tests of recorded histories and of the client, by models.

**Symptom.** After a fence, `fchmod`, `futimens` and `fsetxattr` changed a file that another mount had rewritten. Before Linux 6.6, a
descriptor whose lock was gone read the new data.

**Cause.** The kernel sends no handle with those changes. A buffered read uses pages that another handle has filled.

**Fix.** The GETATTR before a buffered read checks its handle's generation. While an inode has a fenced handle, `reject_fenced_descriptor`
inspects the caller of each attribute change:

| Call | Refused |
|---|---|
| By path | Never |
| By descriptor | If the inode has no live handle. Otherwise the daemon copies the descriptor with `pidfd_getfd`, and refuses if a GETLK through the copy fails |
| Unknown, or the copy fails | If the caller's process opened a fenced handle of the inode |

The copy came second. Before it, an inherited fenced descriptor passed, and a process with both kinds of handle got EIO through either.
Its first version blocked a thread of the event loop for each copy, so 64 concurrent calls deadlocked the daemon, as an independent test, by a model, showed.

**Callers that the daemon cannot inspect.** `fuse_setattr` (fs/fuse/dir.c, Linux commit 006ff7498fe8) names a handle only with `ATTR_FILE`, which `fchmod`, `fchown` and `futimens`
do not set, so their request equals that of a call by path. But after ESTALE the kernel repeats only a call by path, with a new LOOKUP. If every handle of the inode is fenced, the
daemon answers ESTALE, and accepts the same request for 5 s once such a LOOKUP has followed. The test is `fenced_descriptor_of_hidden_caller`. The cost is ESTALE
for a path without a lookup, such as one in `/proc/self/fd`, until the fenced descriptors are closed.

**Still open.** Beside a live handle the call passes (`fenced_descriptor_beside_live_handle`), because the same test would refuse the live descriptor. It also passes if a
program repeats it after a lookup of the file.

**Failed attempt.** The first version also refused callers that had opened no live handle, and all callers with the ID 0. An independent
test, by a model, showed that this failed `tool > frame` and, with the daemon in a container, every `chmod` by path.

**Set-group-ID.** A write through a fenced descriptor failed, but first cleared that bit, as an independent test of the mounts, by a model, showed. The
handle is now checked before the change.

**Tests.** `fenced_write_clears_set_group_id`, `fenced_handle_changes_attributes`, `fenced_lock_holder_keeps_reading`, `fenced_handle_blocks_new_jobs`, `parallel_fenced_descriptors_deadlock` and `tests/faults/test_fenced_descriptors.py`.

**Cost.** Without a fenced handle, one table entry for each lookup of an open file.

## Calls that the daemon cannot identify (N83)

With the [refusal](mount-privileges.md), every caller has a thread ID, and only the *call* can be unknown: io_uring, a 32-bit program, or a kernel whose `/proc/PID/syscall` blocks.
The daemon now probes each descriptor of the file that the caller's process has, and refuses if one is fenced. That replaces the ESTALE and the record of lookups, which let a repeated call
pass. The kernel's NFS server has no descriptors, so it is never refused. The cost: such a call fails also by path, until its own process has closed the fenced descriptor.

The test found one more cause. On i386, `fchmod` has the number that `lchown` has on x86-64, so it had passed as a call by path.
