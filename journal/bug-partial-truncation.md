# N26: truncation is not atomic above 32,768 slices

Found by an independent test of suspected bugs, by a model.

**Symptom.** While a file of 70,000 slices was truncated to 0, another mount saw the sizes 74464 and 8928. A crash could leave such a size.

**Cause.** One command erases at most 32,768 slices, so that it cannot block the store, and the size followed the erased slices.

**Fix.** The first command sets the size, marks the inode and gives the sender the write lease. Its repetitions erase the slices above the
size, which no read reaches. If the sender dies, the next resize or acquisition of the lease erases them before it takes effect, so a growth
never reveals them. Commands of 0.1.0 replay as before.

**Holes** proceeded in such steps too, from the end. Now the first command enters the rest of the hole in the table `pending_holes`, and reads, copies and
compactions omit its slices. The same commands as above erase them. The table is new in snapshot version 5.

The first version erased that row in the destructor of `FileEditor`, which in a reclaim read the inode after its erasure. An independent review, by a model, found it. The reclaim
now erases the row itself.

**Abandoned steps.** Two independent tests, by models, showed that after the sender's death the slices kept their space and their quota charge until the next write. The
leader now scans the inodes, 4,096 every 25 ms, and erases such slices of a file without a write lease.

**Tests.** `interrupted_truncation_keeps_space`, `truncate_is_not_atomic` and `src/metadata/tests/truncation_test.cc`.

**Cost.** After such a crash, the remaining slices keep their space and count against quotas until the scan reaches the file: at most 10 minutes for 100 million inodes, by its pacing.
