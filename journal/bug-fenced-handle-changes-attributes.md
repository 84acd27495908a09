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
| By descriptor | If the caller's process opened a fenced handle of the inode, or the inode has no live handle |
| Unknown | If the caller's process opened a fenced handle of the inode |

**Limits.** A process that has both kinds of handle gets EIO through either. A call passes through an inherited fenced descriptor if it
cannot be inspected, or if the inode also has a live handle. So does every call from outside the daemon's PID namespace.

**Failed attempt.** The first version also refused callers that had opened no live handle, and all callers with the ID 0. An independent
test, by a model, showed that this failed `tool > frame` and, with the daemon in a container, every `chmod` by path.

**Tests.** `fenced_handle_changes_attributes`, `fenced_lock_holder_keeps_reading`, `fenced_handle_blocks_new_jobs` and `tests/faults/test_fenced_descriptors.py`.

**Cost.** None without a fenced handle.
