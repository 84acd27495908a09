# N57: a failed AIO write truncates the file

**Found by** an independent test of the client, by a model: 0 of 2,097,152 closed bytes of another mount remained.

**Cause.** After a failed extending write, `fuse_direct_IO` truncates the file to the kernel's cached size, which can be stale.
That SETATTR equals the one of `ftruncate`.

**Fix.** Only `do_truncate` first asks for `security.capability`. For a file that has had an `O_DIRECT` handle, `TruncationFilter`
refuses a truncation through a handle unless its thread has sent that GETXATTR since its last write. The kernel ignores the error.
`HANDLE_KILLPRIV_V2` would suppress the GETXATTR, so it must stay off.

The first version recorded the GETXATTR only for such files, so a truncation that raced with the first `O_DIRECT` open got EPERM.

Reading `/proc/TID/syscall` was rejected on paper, because it fails for io_uring and for callers in other PID namespaces.

**Tests.** The case `failed_aio_write_truncates`, and `tests/posix/test_asynchronous_writes.py`, which also checks `ftruncate`.

**Cost.** None was seen. Callers outside the daemon's PID namespace share one record, so the `ftruncate` of one can get EPERM if
the write of another fails at that moment.

**Without `O_DIRECT`.** An independent test of mounts, by a model, lost 1,024,000 closed bytes to an io_uring append that exceeded a quota. Linux 7.3 sends every
asynchronous call on a handle that bypasses the page cache through `fuse_direct_IO`. The filter now covers each such writable handle. The case is `failed_io_uring_append_truncates`.

That made the shared record of hidden callers matter in plain use: 157 of 163 truncations beside a failing writer got EPERM (the case `container_truncation_gives_eperm`). Only a truncation to
a size that the kernel can have is suspected now. If the file has that size, it succeeds without a mutation.

**N166.** If another mount also writes the file, the new size can be one that the kernel has had, and the truncation still got EPERM. But a rollback has the handle
and the lock owner of its write, so a failure now affects only such a truncation. The tests are `container_truncation_of_shared_log_gives_eperm` and `container_failed_append_truncates`.

## Callers outside the daemon's PID namespace (N166, N220)

For two threads with one descriptor, `fuse_do_truncate` (fs/fuse/file.c) makes `fuse_do_setattr` (fs/fuse/dir.c) send the same request as `ftruncate`. The two losses were found by a reading of the code, by a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 113 of 119 truncations gave EPERM | The kernel's size was stale, and equal to the requested one | The GETXATTR refreshes that size. A suspected truncation to the size that this request has read succeeds without a mutation, because it can be ordered at that read | `container_truncation_of_shared_descriptor_gives_eperm` |
| 28 of 40 failed appends erased closed bytes | Another process's GETXATTR between the failure and its rollback cleared the record of the failure | The record stays until a later request or a daemon thread has had the inode's lock, which the write holds through its rollback | `container_rollback_beside_getxattr_truncates` |
| An append that gave EFAULT erased closed bytes | No WRITE precedes that rollback, so it consumed the record of any earlier `getxattr` | A hidden caller's truncation to the kernel's size is never applied to a file of another size | `container_faulting_append_truncates`, also with `_to_later_size` |

The first version also refreshed set-ID bits that another mount had just set, which then survived a truncation (`test_set_user_id_needs_a_capability`).
The second skipped that refresh, so `ftruncate` gave EPERM, as an independent test, by a model, showed (`hidden_ftruncate_after_set_id_change`). The GETXATTR now records whether the kernel had the bits before it.

**Cost.** One more read of the attributes for each such GETXATTR, and a refresh after a remote resize. A `fallocate` or `chown` after a failed write holds the lock, and so waits 100 ms.
A truncation can give EPERM if another mount resizes the file during it while the kernel's size is the requested one. Three threads beside a loop of remote truncations got none in 2,313 calls.

An independent test, by a model, found more losses after EFAULT:

| Cause | Fix | Cost (not measured) | Test |
|---|---|---|---|
| A visible thread's rollback consumed the record of its earlier `fchown` or `getxattr` | Each SETATTR ends that record. A truncation to a cached size does not resize the file if `/proc` shows its thread in a write | An inspection for each such truncation | `faulting_append_after_fchown_truncates` |
| Another request recorded a newer size while a hidden caller's rollback was in flight | A replaced size stays suspect until a GETXATTR has passed the inode's lock | After a remote resize, a hidden call that holds the lock during that request waits 100 ms | `faulting_append_beside_getxattr_truncates` |
| A rollback to the current size waited for another mount's write lease, and then erased its commit | The size is compared under the write lease | One more mutation for a hidden `ftruncate` to the current size, which no longer erases another mount's uncommitted append | The same |

From the code, N220 also remains after a `getxattr` by a visible thread that cannot be inspected, and for a rollback that is delayed beyond those 100 ms.

**Left open** until the tokens below, if no refresh reaches the file: EPERM (N166, `container_truncation_of_renamed_log_gives_eperm`), and the loss after EFAULT (N220, `container_faulting_append_truncates_renamed_log`).
Refusing every earlier size there was rejected on paper: a plain `ftruncate` would fail until the next lookup of the file, and also after each refresh by name that times out.

## EPERM without a failed write (N166)

**Found by** an independent test of the client, by a model. Two hidden threads on A and two threads on B repeat `ftruncate` to 0, 100 or 200 bytes and an append of 100 bytes.
In 24 runs, 30 to 50 of A's 300 truncations gave EPERM. 0.3.0 gives none, so this is a regression of the fixes above. The case is `contended_hidden_ftruncate_gives_eperm`.

**Failed attempt.** Hidden callers share one recorded size, which each GETXATTR replaces. A prototype kept every size that a GETXATTR, a truncation or an append had seen since the start of the
last completed GETXATTR, and ordered a truncation to any of them at that moment. It still gave EPERM for 22 to 35 of 300 calls (5 runs), and was dropped.

**Cause.** A trace of the prototype showed one cause for all 26 errors of a run. The other thread had appended at a stale offset, and the daemon had moved the data to the end of the file.
The kernel then caches its own offset plus the length, which is not the file's size, and the truncation requested that size. The rollback after EFAULT sends the same SETATTR, without a WRITE before it.

| Answer to that SETATTR | Result |
|---|---|
| Apply it, as 0.3.0 does | A rollback erases B's closed data (`faulting_append_beside_getxattr_truncates`) |
| Succeed without a mutation | `ftruncate` reports a size that the file may never have had |
| EPERM | A false error, and the file is unchanged. This answer stays for a SETATTR without the proof below |

## A proof of `ftruncate` (N166, N220)

**Fix.** `TruncationProofs` makes the two calls send different requests. It answers a hidden caller's query for the size of an absent `security.capability` with a positive token.
`cap_inode_need_killpriv` (security/commoncap.c) takes that as an attribute to remove. Under the inode's lock, `notify_change` (fs/attr.c) then repeats the query, and `setattr_prepare` sends a REMOVEXATTR,
which the daemon answers without a mutation. A rollback has no such prefix, and a query that gets a token records no check that a rollback could consume.
The check and the refresh of the kernel's size happen at the REMOVEXATTR instead, when no append can change that size before the SETATTR. A truncation to any size observed since then is ordered at that moment.
If no refresh reaches the file, the prefix alone admits the truncation.

- `getxattr` never returns a token, because `cap_inode_getsecurity` always requests the value too. That request has the token as its capacity, and cancels it.
- `fallocate` and `copy_file_range` send the same prefix and an empty SETATTR, which gets no mutation.
- SIGKILL can end a call between the REMOVEXATTR and the SETATTR. If the proof is unused after 2 ms, a daemon thread passes the inode's lock, which ends it.

**Failed attempt.** The first version applied every SETATTR with that prefix. An append that already waited for the lock then took a killed call's proof, and its rollback erased closed records
in 12 of 12 runs of `faulting_append_after_killed_call_truncates`. That case now passes 20 of 20.

**Tests.** `contended_hidden_ftruncate_gives_eperm`, `container_truncation_of_renamed_log_gives_eperm` and `container_faulting_append_truncates_renamed_log` passed 20 of 20 runs.
`tests/posix/test_truncation_proofs.py` checks the other calls, and `faulting_append_beside_buffered_handle_truncates` the earlier mechanism.

**Cost.** A hidden `ftruncate` sends two more requests, and `fallocate` and `copy_file_range` three. In three alternating runs at a load average of about 80 on 32 cores, the medians of 300 calls were:

| Call | 0.3.1 | With tokens |
|---|---|---|
| `ftruncate` | 6.0 to 7.1 ms | 5.4 to 7.1 ms |
| `fallocate` | 2.5 to 3.4 ms | 5.7 to 6.9 ms |
| `copy_file_range` | 2.1 to 2.7 ms | 2.7 to 3.5 ms |

From the code, a hidden `removexattr` of the absent attribute gives 0 instead of ENODATA while another call holds a token, and `chown(-1, -1)` then keeps the change time.

**Regressions.** An independent test of the tokens, by a model, found these. The first two cases now pass 20 of 20 runs.

| Case | Cause | Fix |
|---|---|---|
| `faulting_append_after_short_read_truncates`, `faulting_append_after_failed_ftruncate_truncates` | A truncation that its proof admitted left its check to a later rollback | Each truncation consumes its check |
| `hidden_ftruncate_stalls_after_remote_chmod` (110 ms per call, and a false ESTALE) | A refresh under the caller's lock cannot pass that lock, so it never confirmed new permissions | Open as N321. A refresh at the query passed this case, but made `ftruncate` keep a new set-user-ID bit (`test_set_user_id_needs_a_capability`) |

**Still open.** Without a token, the earlier mechanism decides.

| Case | Reason | Test |
|---|---|---|
| Before Linux 6.6, a file with a handle whose writes use the page cache (N166) | Each such write sends the same query. Its empty SETATTR would change the kernel's size after an append has chosen its offset | `contended_ftruncate_of_buffered_file_gives_eperm` |
| A file that has `security.capability` (N220) | The reply must have the real size | `container_faulting_append_truncates_file_with_capability` |
| A rollback after EFAULT that follows a killed call's REMOVEXATTR, if no refresh reaches the file (N220) | No request reports the end of that call, and the daemon cannot pass that file's lock. 0.3.1 lost the data too, also without a signal, but not after a delay of 5 s | `killed_call_leaves_permanent_proof` |
