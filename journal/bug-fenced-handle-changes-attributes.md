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

**Still open.** A call from outside the daemon's PID namespace passes, as does one through an inherited descriptor if the daemon lacks `CAP_SYS_PTRACE`. In Linux 6.12,
`fuse_do_setattr` (fs/fuse/dir.c) names a handle only with `ATTR_FILE`, which `fchmod`, `fchown` and `futimens` do not set, and such a caller has the ID 0. Its request equals that of a
`chmod` by path. `fenced_descriptor_of_hidden_caller` shows it.

**Failed attempt.** The first version also refused callers that had opened no live handle, and all callers with the ID 0. An independent
test, by a model, showed that this failed `tool > frame` and, with the daemon in a container, every `chmod` by path.

**Set-group-ID.** A write through a fenced descriptor failed, but first cleared that bit, as an independent test of the mounts, by a model, showed. The
handle is now checked before the change.

**Tests.** `fenced_write_clears_set_group_id`, `fenced_handle_changes_attributes`, `fenced_lock_holder_keeps_reading`, `fenced_handle_blocks_new_jobs` and `tests/faults/test_fenced_descriptors.py`.

**Cost.** None without a fenced handle.
