# A write to another range hides dropped data

Found by an independent test of the clients, by a model.

**Symptom.** Through NFS-Ganesha, a client's WRITE was dropped by a fence or a full array. A second OPEN made Ganesha replace its
descriptor, and ignore the error of the close. The next WRITE, COMMIT and CLOSE succeeded, and the file started with zeros.
Any program that reopens a file and ignores the result of `close` gets the same.

**Cause.** `fsync` of a handle that had written did not look at earlier losses, and any higher write version erased the loss,
whichever range the write had covered.

**Fix.** A `WriteLoss` has the dropped ranges, which a takeover transfers. Each local write and `copy_file_range` removes its range. An unreported
loss ends when no range remains, or at a truncation. Until then, the next `fsync` fails once, and the file gets no new name. A commit clears the store's mark,
so the writer restores it after each one, and its next commit waits for that. After an `O_APPEND` write or a write of another mount, the loss remains only if a dropped range is a hole.

| Alternative, compared by reasoning | Why not |
|---|---|
| Fail the next `fsync` whatever was written, as Linux does | A retry that rewrites the file in place would fail although its file is whole |
| Count every write at the end of the file as an append | A program that patches its header after the whole file was dropped writes at the end, too |
| After an append, keep the ranges below it | A commit in flight at a fence counts as dropped, but can have been applied. Nobody syncs a log, so it could never be rotated |
| The ranges in the store | Exact for the writes of other mounts, but needs a new table and work in each commit |

An independent test of the first version, by a model, found two gaps. It restored the mark only at the release of the lease, so another mount could rename the file while a later
handle was open (`open_writer_lets_damaged_file_replace_frame`). And a writeback counted as a rewrite of its whole page (`mapped_store_hides_dropped_write`); now it repairs nothing,
and its flush, whose result no program may see, does not report the loss.

**Limits.** The store's mark is absent for one round trip after each commit of a later handle. Another mount's write to another range still ends a loss whose range holds older data, or lies beyond the end of the file
(`remote_write_hides_dropped_overwrite`). The store shows that the file was written, but not where, and a retry on another node must repair it. [A later fix](bug-remote-write-hides-dropped-data.md) has closed both.

**Tests.** `later_write_hides_dropped_data` (12 kinds of write, each with 5 kinds of check), `nfs_commit_hides_dropped_writes` and `nfs_commit_hides_enospc`.

**Cost.** One hash lookup for each write, lease and close. A file with an unreported loss has one more mutation for each commit. A retry that rewrites a file in place,
and syncs before it has covered the dropped ranges, gets one error, as does one that writes through a mapping.
